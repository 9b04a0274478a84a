package market

import "testing"

func TestASubscriberMustHearARunOfWhatWasWritten(t *testing.T) {
	all := []int{1, 3, 2, 5, 6}
	for name, c := range map[string]struct {
		Subscription
		behind, wrong bool
	}{
		"all":                   {Subscription: Subscription{all, 1}},
		"some from just before": {Subscription: Subscription{all[1:], 5}},
		"closed early":          {Subscription: Subscription{all[:2], 1}, behind: true},
		"nothing yet":           {Subscription: Subscription{nil, 6}, behind: true},
		"nothing due":           {Subscription: Subscription{nil, 7}},
		"a late start":          {Subscription: Subscription{all[2:], 2}, wrong: true},
		"a gap":                 {Subscription: Subscription{[]int{1, 3, 5}, 1}, wrong: true},
		"another order":         {Subscription: Subscription{[]int{1, 2, 3}, 1}, wrong: true},
		"a repeat":              {Subscription: Subscription{[]int{5, 6, 6}, 5}, wrong: true},
		"an aborted one":        {Subscription: Subscription{[]int{4}, 7}, wrong: true},
	} {
		if behind, err := c.Check(all); behind != c.behind || (err != nil) != c.wrong {
			t.Errorf("%s: behind is %v, and the error %v", name, behind, err)
		}
	}
}
