package forward

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

var opening = lane.Point{Term: 2, Position: 4}

// openEarly has every partition changed by the entry at some position.
func openEarly(t *testing.T, changedAt lane.Position) *rig {
	r := newRig(t, here)
	r.lanes[here].Open = false
	r.lanes[here].Early = r.OpenEarly(here, opening, func(uint64, topology.Slot) lane.Position { return changedAt })
	return r
}

func TestAnEarlyWriteStandsOnlyBehindItsOwnOpening(t *testing.T) {
	for name, applied := range map[string]lane.Point{"its own": opening, "a rival": {Term: 3, Position: 4}, "an earlier": {Term: 3, Position: 3}} {
		r := openEarly(t, 0)
		r.submit(call.Write, 1, name)
		r.Ran(response(r.expectSent(name)[0], 5, 0))
		r.Applied(here, 2, nil)
		r.Serve(nil)
		r.Opened(here, applied)
		if r.Applied(here, 5, nil); applied == opening {
			r.expectEnded(name)
		} else {
			r.expectEnded(name + " returned")
		}
	}
}

func TestAnEarlyWriteWaitsForTheLastEntryThatChangesItsPartition(t *testing.T) {
	r := openEarly(t, 3)
	r.submit(call.Write, 1, "a")
	for position := lane.Position(2); position <= 3; position++ {
		r.expectSent()
		r.Applied(here, position, nil)
		r.lanes[here].Applied = position
		r.Advance()
	}
	r.expectSent("a")
}

func TestOnlyWritesGoEarly(t *testing.T) {
	for _, kind := range []call.Kind{call.StrongRead, call.Move} {
		r := openEarly(t, 0)
		r.submit(kind, 1, "a")
		r.expectSent()
		r.Opened(here, opening)
		r.lanes[here].Open, r.lanes[here].Early = true, false
		r.expectSent("a")
	}
}

func TestNoWriteGoesEarlyWithoutTheLease(t *testing.T) {
	r := openEarly(t, 0)
	r.lanes[here].Leased = false
	r.submit(call.Write, 1, "a")
	r.expectSent()
}

func TestNoChannelOpensEarlyWhileTheLastHasCalls(t *testing.T) {
	r := newRig(t, here)
	r.submit(call.Write, 1, "a")
	if r.expectSent("a"); r.OpenEarly(here, opening, nil) {
		t.Error("the call's result would be lost")
	}
}
