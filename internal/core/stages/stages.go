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

// Times are shared by a node's cells. HomeBeat counts a sample of the writes, and the
// other stages count entries.
type Times [stageCount]tally.Histogram

// sampledWrites is how many writes there are for each one whose beat is timed.
const sampledWrites = 8

// A Stopwatch follows writes through one leader.
type Stopwatch struct {
	Times     *Times
	writes    uint
	arrivals  []time.Duration // of the sampled writes that are yet to be proposed
	awaitedAt time.Duration   // since when another region's entries are, or zero
	shipments [topology.MaxRegions]ring.Queue[shipment]
}

// A shipment is a lane's entries up to a position, which a partner is to confirm.
type shipment struct {
	end   lane.Position
	dueAt time.Duration // a round trip after they left
}

// Ordered notes a write that has been run at its home.
func (w *Stopwatch) Ordered(arrivedAt time.Duration) {
	if w.writes++; w.writes%sampledWrites == 1 {
		w.arrivals = append(w.arrivals, arrivedAt)
	}
}

// Awaited notes entries that another region's writes wait for.
func (w *Stopwatch) Awaited(now time.Duration) {
	if w.awaitedAt == 0 {
		w.awaitedAt = now
	}
}

// Proposed notes a proposal, with or without the cell's own writes.
func (w *Stopwatch) Proposed(withWrites bool, now time.Duration) {
	if w.awaitedAt != 0 {
		w.Times[PartnerBeat].Observe(now - w.awaitedAt)
		w.awaitedAt = 0
	}
	if withWrites {
		for _, at := range w.arrivals {
			w.Times[HomeBeat].Observe(now - at)
		}
		w.arrivals = w.arrivals[:0]
	}
}

// Committed notes how long a record took from its proposal.
func (w *Stopwatch) Committed(record wire.Value, self topology.Region, took time.Duration) {
	switch b, ok := record.(*lane.Batch); {
	case !ok || len(b.Entries) == 0 || b.Request != 0:
	case b.Urgent:
		w.Times[PartnerCommit].Observe(took)
	case b.Epoch.Owner() == self:
		w.Times[HomeCommit].Observe(took)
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
	for q := &w.shipments[id]; q.Len() > 0 && q.Front().end <= position; {
		if s := q.Pop(); s.end == position {
			w.Times[Abroad].Observe(max(0, clock.Now()-s.dueAt))
		}
	}
}
