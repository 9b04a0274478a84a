package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/wire"
)

const (
	// LargeBytes is the size from which an entry may take a noticeable time to cross a link.
	LargeBytes = 256 << 10
	// CarryTime is the most that one may be expected to take. Meanwhile the other regions'
	// copies of its lane grow old, so this leaves room within Staleness for a beacon's
	// interval and a round trip.
	CarryTime = 750 * time.Millisecond
)

// A Tail says where the owner's log ends. It travels behind the batches, so what has not
// arrived before it is lost, or was never sent. A beacon cannot show that, as it overtakes them.
type Tail struct {
	Lane ID
	Last Point
}

// Code implements wire.Value.
func (m *Tail) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	m.Last.Code(c)
}

// sendTails goes with each beacon, to a cell that is not known to have all entries.
func (e *Envoy) sendTails(p *peer, now time.Duration) {
	for _, t := range e.lanes {
		if last := t.log.Last(); t.tenure != nil && p.live(now) && p.beacon.Lanes[t.id].Final.Before(last) {
			e.env.Send(p.region, &Tail{Lane: t.id, Last: last})
		}
	}
}

// onTail leaves it to the next one if a large batch is on its way into the log, since a
// fetch starts from what is final, and would bring that again.
func (e *Envoy) onTail(t *track, _ *peer, m *Tail) {
	if in := &t.intake; m.Last.Epoch >= t.log.Promised && !in.reached(t.log, m.Last) && in.proposedBytes < LargeBytes {
		in.wanted, in.wantedAt = m.Last, e.env.Now()
	}
}
