// Package stages times the parts of a write's wait.
package stages

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/tally"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A Stage is a part of a write's wait that one node's clock can time.
type Stage int

// The stages. The last two are within Abroad, but timed by the partner.
const (
	HomeBeat      Stage = iota // from a write's arrival to its proposal
	HomeCommit                 // from there until the home has committed it
	Abroad                     // from its shipping until the home has applied it, less the round trip
	PartnerBeat                // from its arrival at the partner to its proposal there
	PartnerCommit              // from there until the partner has committed it
	stageCount
)

func (s Stage) String() string {
	return [stageCount]string{"home_beat", "home_commit", "abroad", "partner_beat", "partner_commit"}[s]
}

// Times are shared by a node's cells.
type Times struct {
	// In Stages, HomeBeat counts a sample of the writes, and the others count entries.
	Stages [stageCount]tally.Histogram
	Trace  Trace
}

// sampledWrites is how many writes there are for each one whose beat is timed.
const sampledWrites = 8

// A Stopwatch follows writes through one leader.
type Stopwatch struct {
	Times  *Times
	Shard  topology.Shard
	Region topology.Region

	writes    uint
	arrivals  []arrival     // of the sampled writes that are yet to be proposed
	awaitedAt time.Duration // since when another region's entries are, or zero
	shipments [topology.MaxRegions]ring.Queue[shipment]
}

type arrival struct {
	lane lane.ID
	at   time.Duration
}

// A shipment is a lane's entries up to a position, which a partner is to confirm.
type shipment struct {
	end   lane.Position
	dueAt time.Duration // a round trip after they left
}

// Ordered notes a write that has been run at its home.
func (w *Stopwatch) Ordered(id lane.ID, arrivedAt time.Duration) {
	if w.writes++; w.writes%sampledWrites == 1 {
		w.arrivals = append(w.arrivals, arrival{id, arrivedAt})
	}
}

// Awaited notes entries that another region's writes wait for.
func (w *Stopwatch) Awaited(b *lane.Batch, now time.Duration) {
	w.trace(Received, b, now)
	if w.awaitedAt == 0 {
		w.awaitedAt = now
	}
}

// Proposed notes a proposal, with or without the cell's own writes.
func (w *Stopwatch) Proposed(records []wire.Value, withWrites bool, now time.Duration) {
	if w.Times.Trace.on.Load() {
		w.traceProposal(records, withWrites, now)
	}
	if w.awaitedAt != 0 {
		w.Times.Stages[PartnerBeat].Observe(now - w.awaitedAt)
		w.awaitedAt = 0
	}
	if withWrites {
		for _, a := range w.arrivals {
			w.Times.Stages[HomeBeat].Observe(now - a.at)
		}
		w.arrivals = w.arrivals[:0]
	}
}

// traceProposal takes a sampled write to be in the last of its lane's entries.
func (w *Stopwatch) traceProposal(records []wire.Value, withWrites bool, now time.Duration) {
	var last [topology.MaxRegions]*lane.Batch
	for _, record := range records {
		switch b := w.waitedFor(record); {
		case b == nil:
		case b.Urgent:
			w.trace(PartnerProposed, b, now)
		default:
			w.trace(Proposed, b, now)
			last[b.Lane] = b
		}
	}
	for _, a := range w.arrivals {
		if withWrites && last[a.lane] != nil {
			w.trace(Arrived, last[a.lane], a.at)
		}
	}
}

// waitedFor returns the record if writes wait for it, here or in another region.
func (w *Stopwatch) waitedFor(record wire.Value) *lane.Batch {
	if b, ok := record.(*lane.Batch); ok && len(b.Entries) > 0 && b.Request == 0 && (b.Urgent || b.Epoch.Owner() == w.Region) {
		return b
	}
	return nil
}

func (w *Stopwatch) trace(step Step, b *lane.Batch, at time.Duration) {
	if w.Times.Trace.on.Load() && len(b.Entries) > 0 {
		w.Times.Trace.add(Event{at, b.End().Position, w.Shard, b.Lane, w.Region, step})
	}
}

// Committed notes how long a record took from its proposal.
func (w *Stopwatch) Committed(record wire.Value, proposedAt, now time.Duration) {
	switch b := w.waitedFor(record); {
	case b == nil:
	case b.Urgent:
		w.Times.Stages[PartnerCommit].Observe(now - proposedAt)
		w.trace(PartnerCommitted, b, now)
	default:
		w.Times.Stages[HomeCommit].Observe(now - proposedAt)
		w.trace(HomeCommitted, b, now)
	}
}

// Sent times only the first of an entry's shipments.
func (w *Stopwatch) Sent(b *lane.Batch, dueAt time.Duration) {
	q, end := &w.shipments[b.Lane], b.End().Position
	if last := q.Back(); b.Urgent && len(b.Entries) > 0 && (last == nil || last.end < end) {
		q.Push(shipment{end, dueAt})
	}
}

// Applied takes a clock, since most entries are not waited for here.
func (w *Stopwatch) Applied(id lane.ID, position lane.Position, clock interface{ Now() time.Duration }) {
	q := &w.shipments[id]
	if q.Len() > 0 && w.Times.Trace.on.Load() {
		w.Times.Trace.add(Event{clock.Now(), position, w.Shard, id, w.Region, Applied})
	}
	for q.Len() > 0 && q.Front().end <= position {
		if s := q.Pop(); s.end == position {
			w.Times.Stages[Abroad].Observe(max(0, clock.Now()-s.dueAt))
		}
	}
}
