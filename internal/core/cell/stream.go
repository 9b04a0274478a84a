package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// Stream returns the server of the replica's snapshots and final entries.
func (c *Cell) Stream() *stream.Server { return c.stream }

// streamed presents a Cell to that.
type streamed struct{ *Cell }

func (s streamed) Snapshot(within topology.SlotRange) snapshot.Source {
	return s.store().SnapshotWithin(within)
}
func (s streamed) Splits() *split.State    { return &s.relay.Splits }
func (s streamed) Leader() topology.NodeID { return s.group.Leader() }

func (s streamed) Unfit() string {
	if s.group.Retired() || s.group.Presuming() || s.dispute.Silenced() {
		return "its place in its cell"
	} else if s.env.Membership().Merge(s.lanes.Membership).Stage(s.self.Region) == membership.Removed {
		return "an operator to stop it, as its region has been removed"
	}
	return s.waiting(nil)
}

func (s streamed) Doubted() bool { return s.dispute.Silenced() || s.store().Misfit() }

func (s streamed) ReadBack(sources []lane.Source, maxBytes int, done func(lane.Archive)) {
	s.readBack(sources, maxBytes, done)
}

func (s streamed) Staleness() (staleness time.Duration, known bool) {
	l := s.leader
	if l == nil || !l.Leads() {
		return 0, false
	}
	now := s.env.Now()
	for id := range l.replicator.Membership().Homes().All {
		until := l.replicator.FreshUntil(lane.ID(id))
		if until <= now {
			return 0, false
		}
		staleness = max(staleness, now-(until-timing.Staleness))
	}
	return staleness, true
}

func (s streamed) Date() (earliest, latest stream.Date) {
	date, known := s.clock.Date(s.env.Now())
	if known {
		date = s.relay.Widen(date)
	}
	return stream.Date(date.Earliest), stream.Date(date.Latest)
}

// readBack reads some of the cell's log in the background.
func (c *Cell) readBack(sources []lane.Source, maxBytes int, done func(lane.Archive)) {
	indexes := func(yield func(group.Index) bool) {
		for _, source := range sources {
			if !yield(group.Index(source)) {
				return
			}
		}
	}
	c.group.ReadBack(indexes, maxBytes, func(data map[group.Index][]byte) {
		done(func(source lane.Source) []wire.Value { return c.decodeRecords(data[group.Index(source)]) })
	})
}
