package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// LargeBytes is the size from which an entry may take a noticeable time to cross a link.
	LargeBytes = 256 << 10
	// CarryTime is the most that one may be expected to take. Meanwhile the other regions'
	// copies of its lane grow old, so this leaves room within Staleness for a beacon's
	// interval and a round trip.
	CarryTime = 750 * time.Millisecond
)

// A LogEnd says how far the owner has committed its log. It travels behind the batches, so what has not
// arrived before it is lost, or was never sent. A beacon cannot show that, as it overtakes them.
type LogEnd struct {
	Lane ID
	Last Point
}

// Code implements wire.Value.
func (m *LogEnd) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	m.Last.Code(c)
}

// sendLogEnds goes with each beacon, to a cell that is not known to have all entries.
func (e *Replicator) sendLogEnds(p *peer, now time.Duration) {
	for _, t := range e.lanes {
		if last := t.log.Last(); t.tenure != nil && p.confirms && p.live(now) && p.beacon.Lanes[t.id].Final.Before(last) {
			e.env.Send(p.region, &LogEnd{Lane: t.id, Last: last})
		}
	}
}

// onLogEnd leaves it to the next one if a large batch is on its way into the log, since a
// fetch starts from what is final, and would bring that again.
func (e *Replicator) onLogEnd(t *track, _ *peer, m *LogEnd) {
	in := &t.intake
	if in.early.told.Before(m.Last) {
		in.early.told = m.Last
	}
	if e.confirmEarly(t); m.Last.Epoch >= t.log.Promised && !in.reached(t.log, m.Last) && in.proposedBytes < LargeBytes {
		in.wanted, in.wantedAt = m.Last, e.env.Now()
	}
}

const (
	// slowestRate is the least that a link is taken to give a fetched batch, in bytes a second.
	slowestRate = 256 << 10
	// maxTransit is the longest that one is waited for.
	maxTransit = 10 * time.Second
)

// A BatchNotice overtakes a large answer to a Fetch, and says that it is on its way. To ask again
// at the usual time would fill a slow link with repeats, none of which came in time.
type BatchNotice struct {
	Lane    ID
	Request uint64
	Bytes   int
}

// Code implements wire.Value.
func (m *BatchNotice) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Request)
	wire.Int(c, &m.Bytes)
}

// BatchNotice returns what must go ahead of a fetched batch, or nil if it is small.
func (b *Batch) BatchNotice() *BatchNotice {
	if b.weight() < LargeBytes {
		return nil
	}
	return &BatchNotice{Lane: b.Lane, Request: b.Request, Bytes: b.weight()}
}

// transit is the last fetch whose answer had a batch notice.
type transit struct {
	fetch  *fetch
	sender uint64 // its replicator
	until  time.Duration
}

func (e *Replicator) onBatchNotice(t *track, p *peer, m *BatchNotice) {
	if f := t.intake.fetch; f != nil && f.nonce == m.Request {
		crossing := min(time.Duration(m.Bytes)*time.Second/slowestRate, maxTransit)
		t.transit = transit{f, p.beacon.Sent.Replicator, e.env.Now() + crossing}
	}
}

// tickTransit puts off all that would give up on a batch that is on its way, for as long
// as its sender is still heard.
func (e *Replicator) tickTransit(t *track, now time.Duration) {
	f := t.transit.fetch
	if f == nil || f != t.intake.fetch || now >= t.transit.until || !f.from.live(now) || f.from.beacon.Sent.Replicator != t.transit.sender {
		return
	}
	e.prolong(t, now+gapTimeout, now)
}

// prolong keeps a lane's fetch alive until some time, and with it any takeover or recovery.
func (e *Replicator) prolong(t *track, until, now time.Duration) {
	t.intake.fetch.deadline = max(t.intake.fetch.deadline, until)
	if o := t.takeover; o != nil && o.phase == adopting {
		o.deadline = max(o.deadline, now+phaseTimeout)
	}
	if e.recovery != nil {
		e.recovery.progress(now)
	}
}
