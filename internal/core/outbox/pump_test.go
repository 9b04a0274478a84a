package outbox

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
)

func TestOneOfTwoPumpsGoesOnIfEachIsAheadInALane(t *testing.T) {
	a := &pump{Relay: &Relay{duty: 2}, front: &follower{more: true}, offered: stream.Cursor{{Position: 5}, {Position: 1}}}
	b := &pump{Relay: &Relay{duty: 2}, front: &follower{more: true}, offered: stream.Cursor{{Position: 2}, {Position: 3}}}
	for _, progress := range []event.Cursor{event.Cursor(a.offered), event.Cursor(b.offered)} {
		a.hear(progress)
		b.hear(progress)
	}
	if !a.standsIn() || b.standsIn() {
		t.Errorf("the first goes on: %v, and the second: %v", a.standsIn(), b.standsIn())
	}
}

// Its first progress, however little, has made every other replica wait again.
func TestAPumpThatStandsInStoresWhatItHasDelivered(t *testing.T) {
	p := &pump{Relay: new(Relay), front: &follower{cursor: stream.Cursor{{Position: 9}}}, saved: stream.Cursor{{Position: 1}}, urgent: true}
	if !p.standsIn() {
		t.Error("it stops with its progress unsaved")
	}
	if p.saved, p.urgent = p.front.cursor, false; p.standsIn() {
		t.Error("it goes on with nothing to do")
	}
}
