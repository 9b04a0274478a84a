package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/wal"
)

// Relay returns what carries the replica's sends and changes on.
func (c *Cell) Relay() *outbox.Relay { return c.relay }

func (m machine) NeedsLog(version uint64) bool { return m.relay.HoldsUp(version) }

// relayed presents a Cell to that.
type relayed struct{ streamed }

func (r relayed) Store() *store.Bank       { return r.store() }
func (r relayed) OldestData() wire.Version { return founding.ID(r.env.Founding()).OldestData() }
func (r relayed) Date() (clock.Date, bool) { return r.clock.Date(r.env.Now()) }

func (r relayed) Owns(id lane.ID) bool {
	return r.leader != nil && r.leader.serving && r.leader.sequencer(id) != nil
}

func (r relayed) ClosedEverywhere(from topology.Slot) bool {
	return r.leader != nil && r.leader.replicator.ClosedEverywhere(from)
}

// ClosedFrom counts only closes that no read can pass any more.
func (l *leader) ClosedFrom() topology.Slot {
	if v := l.view.Load(); v != nil && l.cluster.Room > 0 {
		if first := l.relay.ClosedFrom(); v.end <= first && first < topology.Slots {
			return first
		}
	}
	return 0
}

func (s *sequencing) Feeds() (*event.Catalog, bool)     { return s.relay.Feeds(s.lane) }
func (s *sequencing) RefusesSends(events []byte) string { return s.relay.RefusesSends(events) }
func (s *sequencing) NewestFeed() event.FeedID          { return s.relay.NewestFeed() }

// SetLogBudget says how many full segments the node keeps at most, and how to measure them.
func (c *Cell) SetLogBudget(segments uint32, ruler wal.Ruler) {
	c.relay.SetLogBudget(segments)
	c.saving.ruler = ruler
}

func (s *sequencing) FeedsLag(bulk bool) bool {
	first, segments := s.relay.Allowance(bulk)
	return segments > 0 && s.log.Spans(group.Index(first), segments, s.saving.ruler)
}
