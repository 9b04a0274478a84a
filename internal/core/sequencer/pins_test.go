package sequencer

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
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
