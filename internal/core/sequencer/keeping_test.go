package sequencer

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
)

func TestDraftsThatWaitAreChargedForAndBounded(t *testing.T) {
	const users, size = 24, 2 << 20
	start := func() *rig {
		r := newRig(t)
		r.links = flow.NotYet
		for i := range users {
			r.write(fmt.Sprintf("SETRANGE here/u%d %d x", i, size-1))
		}
		r.write(expensivePush) // which is small, and does not wait for them
		r.work()
		r.expect(":6000")
		held := 0
		for _, q := range r.s.parked.queues {
			if d := q.tasks.Front().draft; d != nil {
				_, bytes := d.writes.Size()
				held += bytes
			}
		}
		if charged := int(r.s.Budget.Used()); held > keptBytes+2*size || charged < held-size {
			t.Fatalf("drafts hold %d bytes, of which %d are charged", held, charged)
		}
		return r
	}

	r := start()
	r.links = flow.InTime
	for range users {
		r.pass(tick)
		r.work()
		r.confirm()
	}
	if r.parked() > 0 || r.last.Outcome != call.Answered || len(r.results) != users || r.s.Budget.Used() != 0 {
		t.Errorf("got %q, and %d bytes are still charged", r.results, r.s.Budget.Used())
	}

	r = start()
	if r.s.Close(); r.s.Budget.Used() != 0 {
		t.Errorf("%d bytes are charged after the tenure", r.s.Budget.Used())
	}
}

func TestOneDraftIsKeptThoughOthersHaveSpentTheBudget(t *testing.T) {
	r := newRig(t)
	new(budget.Account).Settle(r.s.Budget, 1<<30)
	if !r.s.Budget.Exhausted() {
		t.Fatal("the budget has room")
	}
	r.write("SETRANGE here/u 399999 x")
	r.work()
	r.confirm()
	r.expect(":400000")
}
