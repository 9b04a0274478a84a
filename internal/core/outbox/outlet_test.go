package outbox

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/redis/event"
)

type notUpgraded struct{ Replica }

func (notUpgraded) FormatVersion() wire.Version { return event.Since }

// A stream takes an entry again unless the end of its batch covers it.
func TestABatchEndsAfterItsEntriesIfItsOutletJoinsAFollowerThatIsBehind(t *testing.T) {
	o := &outlet{pump: &pump{Relay: &Relay{replica: notUpgraded{}}}, follower: new(follower)}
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
