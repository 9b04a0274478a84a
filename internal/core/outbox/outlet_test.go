package outbox

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
)

// A stream takes an entry again unless the end of its batch covers it.
func TestABatchEndsAfterItsEntriesIfItsOutletJoinsAFollowerThatIsBehind(t *testing.T) {
	o := &outlet{pump: &pump{Relay: &Relay{knowledge: new(knowledge)}}, follower: new(follower)}
	read := func(id lane.ID, position lane.Position) {
		o.add(&stream.Entry{Lane: id, Point: lane.Point{Position: position}}, &event.Event{Kind: event.Changed})
		o.follower.cursor[id].Position = position
	}
	read(0, 1)
	read(0, 2)
	o.join(new(follower))
	read(1, 1)
	if end := o.batches[0].End; end[0].Position != 2 || end[1].Position != 1 {
		t.Errorf("it ends at %v", end[:2])
	}
}

func TestABatchHasTheDateOnlyOfAnOrderThatItsStreamHasStored(t *testing.T) {
	for _, stamp := range []lane.Date{0, 7} {
		r := &Relay{knowledge: &knowledge{progress: event.Progress{Rollback: 7, Stamp: stamp}}}
		if b := (&outlet{pump: &pump{Relay: r}}).begin(stream.Cursor{}, 0); b.Rollback != stamp {
			t.Errorf("it has the date %d, and its stream %d", b.Rollback, stamp)
		}
	}
}
