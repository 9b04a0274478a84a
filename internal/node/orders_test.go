package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAnOrderSaysWhichShardsTookIt(t *testing.T) {
	taken, unneeded := call.OrderResult(true), call.OrderResult(false)
	refused := call.Result{Outcome: call.Refused, Reply: []byte("it has lost data")}
	for _, c := range []struct {
		results []call.Result
		fails   bool
		says    []string
	}{
		{[]call.Result{taken, unneeded, taken}, false, []string{"took the order: 0, 2."}},
		{[]call.Result{unneeded, unneeded}, true, []string{"nothing has changed"}},
		{[]call.Result{refused, taken, refused}, true, []string{"took the order: 1.", "0, 2 (it has lost data)"}},
	} {
		reply, err := reportOrder(c.results, "took the order")
		for _, part := range c.says {
			if said := fmt.Sprint(string(reply), err); (err != nil) != c.fails || !strings.Contains(said, part) {
				t.Errorf("want %q and failure %v, got %s", part, c.fails, said)
			}
		}
	}
}
