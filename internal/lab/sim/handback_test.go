package sim

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// onReturn owns a request, and acts in the instant that it is handed back, as another thread may.
type onReturn func()

func (onReturn) Finished(*forward.Request)   {}
func (f onReturn) Returned(*forward.Request) { f() }

// A drained region falls behind in its own lane, and leaves its calls to the stand-in. Other lanes are still fresh.
func TestNoReadIsServedWhileCallsAreHandedBack(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		w.insist(usWest, call.Drain, 0)
		w.until("a stand-in", func() bool { return w.coverage[takeover] > 0 })
		w.run(2 * second)
		leader := w.leader(usWest)
		c := leader.cells()[0]
		reads := func() bool {
			read := w.callFor(&request{Op: history.Op{Kind: history.Read, Level: history.Session, Partition: w.homed(euWest, "user")}})
			return c.TryRead(read, partition.Hash(read.Partition), nil)
		}
		w.expect(reads(), "the cell serves no reads")

		returned, passed := false, false
		w.after(700*millisecond, func() {
			held := w.callFor(&request{Op: history.Op{Kind: history.Route, Partition: w.homed(usWest, "user")}})
			held.After[usWest] = 1 << 30
			now := leader.life.Now()
			c.Submit(c.Announcement().ServingTerm, &forward.Request{
				Call: held, Hash: partition.Hash(held.Partition), Deadline: now + time.Minute,
				Owner: onReturn(func() { returned, passed = true, reads() }),
			}, now)
		})
		feed := w.starve(usWest, usWest)
		w.until("the call's return", func() bool { return returned })
		w.expect(!passed, "a read was served as a call was handed back")
		feed()
		w.insist(usWest, call.Undrain, 0)
	})
}
