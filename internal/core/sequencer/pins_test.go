package sequencer

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/restores"
)

func TestAMoveCanKeepAPin(t *testing.T) {
	r := newRig(t)
	move := func(to topology.Region, pin, keepPin bool) {
		m := r.request(call.Move, "HS.MOVE here/k")
		m.Request.Region, m.Request.Pin, m.Request.KeepPin = to, pin, keepPin
		r.run(m)
	}
	move(here, true, false)
	move(here, false, true)
	move(there, false, true)
	if r.expect("+OK", "+OK", "-PINNED the partition is pinned in another region"); len(r.confirm().Handoffs) > 0 {
		t.Error("the pinned partition has moved")
	}
	move(here, false, false)
	move(there, false, true)
	if r.expect("+OK", "+OK"); len(r.confirm().Handoffs) != 1 {
		t.Error("the partition has not moved, though it has no pin")
	}
}

func TestARestoresMoveRunsOnlyBehindTheFence(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		fence event.Fence
		reply string
		moves int
	}{{event.Lifted, "-" + restores.LoadLifted, 0}, {event.Raised, "+OK", 1}} {
		r.s.learnFeeds()
		r.s.setFeeds(&event.Catalog{Fence: c.fence})
		m := r.request(call.Move, "HS.MOVE here/k")
		m.Request.Region, m.Request.Fenced = there, true
		r.run(m)
		if r.expect(c.reply); len(r.confirm().Handoffs) != c.moves {
			t.Errorf("with the fence %v, there should be %d handoffs", c.fence, c.moves)
		}
	}
}
