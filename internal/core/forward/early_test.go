package forward

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

var opening = lane.Point{Term: 2, Position: 3}

func openEarly(t *testing.T, written map[topology.Slot]bool) *rig {
	r := newRig(t, here)
	r.lanes[here].Open, r.lanes[here].Early = false, r.OpenEarly(here, opening, written)
	return r
}

func TestAnEarlyWriteStandsOnlyBehindItsOwnOpening(t *testing.T) {
	for name, apply := range map[string]func(*rig){
		"its own":               func(r *rig) { r.Opened(here, opening) },
		"another":               func(r *rig) { r.Opened(here, lane.Point{Term: 3, Position: 3}) },
		"a predecessor's entry": func(r *rig) { r.Applied(here, 3, nil) },
	} {
		r := openEarly(t, nil)
		r.submit(call.Write, 1, name)
		r.Ran(response(r.expectSent(name)[0], 4, 0))
		r.Applied(here, 2, nil)
		r.Serve(nil)
		apply(r)
		if r.Applied(here, 4, nil); name == "its own" {
			r.expectEnded(name)
		} else {
			r.expectEnded(name + " returned")
		}
	}
}

func TestWhatEarlierEntriesMayChangeWaitsForTheOpening(t *testing.T) {
	for kind, written := range map[call.Kind]map[topology.Slot]bool{call.Write: {0: true}, call.StrongRead: nil, call.Move: nil} {
		r := openEarly(t, written)
		r.submit(kind, 1, "a")
		r.expectSent()
		r.Opened(here, opening)
		r.lanes[here].Open, r.lanes[here].Early = true, false
		r.expectSent("a")
	}
}
