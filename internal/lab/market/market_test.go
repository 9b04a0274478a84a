package market

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
)

func TestTheBooksShowEachFlaw(t *testing.T) {
	const one, two = "r/m-0 r/m-1 1", "r/m-0 r/m-1 2"
	for flaw, test := range map[string]struct {
		received           []string
		balance, confirmed string
	}{
		"none":              {[]string{one, two}, "5", two},
		"dropped":           {[]string{one}, "5", two},
		"repeated":          {[]string{one, two, two}, "5", two},
		"reordered":         {[]string{two, one}, "5", two},
		"paid twice":        {[]string{one, two}, "7", two},
		"lost at its payer": {[]string{one, two}, "5", "r/m-0 r/m-1 3"},
	} {
		m := New("m", []string{"r"}, 2, 1)
		m.Confirmed = []string{test.confirmed}
		stored := map[string][]byte{
			"sent:{r/m-0}": resp.AppendCommand(nil, one, two), "received:{r/m-1}": resp.AppendCommand(nil, test.received...),
			"balance:{r/m-0}": resp.AppendBulkString(nil, "-5"), "balance:{r/m-1}": resp.AppendBulkString(nil, test.balance),
		}
		books, _ := m.Read(func(words ...string) (resp.Value, error) {
			reply, _, err := resp.ParseReply(stored[words[1]])
			return reply, err
		})
		if err := books.CheckSends(); (err == nil) != (flaw == "none") {
			t.Errorf("%s: got %v", flaw, err)
		} else if books.CheckFeed(m.Consumers()) == nil {
			t.Error("an empty copy passes for the store")
		}
	}
}

func TestAConsumerNoticesAChangeThatALaterOneWouldHide(t *testing.T) {
	c := &Consumer{Copy: Copy{}}
	for _, count := range []string{"1", "2", "2", "4"} {
		if err := c.Apply(strings.Fields("key count:{a} op set type string value " + count)); (err != nil) != (count == "4") {
			t.Errorf("count %s: got %v", count, err)
		}
	}
}
