package market

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// Announce returns the commands of a transaction that publishes a number, and appends it to the list that is named after
// the channel. So that list is what every subscriber must hear a run of. Numbers rise in the order of the attempts.
func Announce(publish, channel string, number int, abort bool) [][]string {
	n, condition := strconv.Itoa(number), "EXISTS"
	if abort {
		condition = "MISSING"
	}
	return [][]string{{publish, channel, n}, {"RPUSH", channel, n}, {"HS.REQUIRE", channel, condition}}
}

// Announced decodes all of such a list.
func Announced(list resp.Value) (all []int) {
	for v := range list.Elements() {
		n, _ := strconv.Atoi(string(v.Bytes))
		all = append(all, n)
	}
	return all
}

// A Subscription is what one subscriber has had of a channel.
type Subscription struct {
	Heard []int
	// First, unless zero, is a number from which all were attempted after the subscription was confirmed.
	First int
}

// Check returns an error if it has heard a message twice, out of order or without its write, or has gone on after
// missing one. Otherwise it says whether any are due that it has yet to hear.
func (s *Subscription) Check(all []int) (behind bool, _ error) {
	due := slices.IndexFunc(all, func(n int) bool { return s.First > 0 && n >= s.First })
	if len(s.Heard) == 0 {
		return due >= 0, nil
	}
	from := slices.Index(all, s.Heard[0])
	if from < 0 {
		return false, fmt.Errorf("heard %d, which was never written", s.Heard[0])
	} else if 0 <= due && due < from {
		return false, fmt.Errorf("subscribed before %d, but first heard %d", all[due], s.Heard[0])
	}
	for i, n := range s.Heard {
		if from+i == len(all) || all[from+i] != n {
			return false, fmt.Errorf("heard %v, where the order was %v", s.Heard[max(i-3, 0):i+1], all[from+max(i-3, 0):min(from+i+3, len(all))])
		}
	}
	return from+len(s.Heard) < len(all), nil
}
