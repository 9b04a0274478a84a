package lane

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Proofs are what a replicator has learnt from the other regions, and its successor would wait a round
// trip to learn again. Times are on the successor's clock, and err early. Zero is none.
type Proofs struct {
	Lanes []Proof
	// HeardAt has, by region, when the last beacon was sent that it has echoed. Like SteadySince, it is advice.
	HeardAt     []time.Duration
	SteadySince time.Duration
}

// A Proof says that a copy of a lane is fresh as of some time, once it is applied up to Final. That covers all
// that the former leader has shown to callers, or will show without the cell's log saying that it is final.
type Proof struct {
	Final Point
	AsOf  time.Duration
	// If the former leader owned the lane, Head is the last entry that it ever appended, and LeaseEnd that of its lease.
	// The other regions have promised that to the cell's epoch, whoever leads.
	Head     Point
	LeaseEnd time.Duration
}

// Code implements wire.Value.
func (m *Proofs) Code(c *wire.Codec) {
	wire.Slice(c, &m.Lanes, topology.MaxRegions, func(p *Proof, c *wire.Codec) {
		p.Final.Code(c)
		if wire.Int(c, &p.AsOf); c.Since(8) {
			p.Head.Code(c)
			wire.Int(c, &p.LeaseEnd)
		}
	})
	wire.Ints(c, &m.HeardAt, topology.MaxRegions)
	wire.Int(c, &m.SteadySince)
}

// Proofs returns the replicator's, which must be its last act. Translate gives a time on the successor's clock.
func (e *Replicator) Proofs(translate func(time.Duration) time.Duration) Proofs {
	m := Proofs{HeardAt: make([]time.Duration, len(e.lanes)), SteadySince: translate(e.steadySince)}
	// No proof outlasts the moment at which this leader would have found itself isolated, and stopped its reads.
	latest := e.isolatedAt() - timing.Staleness
	for _, t := range e.lanes {
		p := Proof{Final: t.log.PointAt(t.log.Final), AsOf: translate(min(t.fresh.asOf, latest))}
		if own := t.tenure; own != nil {
			p.Head, p.LeaseEnd = own.head, translate(own.leaseEnd)
		}
		m.Lanes = append(m.Lanes, p)
	}
	for _, p := range e.peers {
		m.HeardAt[p.region] = translate(p.hearsUsAt)
	}
	return m
}

// Inherit gives a new replicator the proofs of the one just before it.
func (e *Replicator) Inherit(m *Proofs) {
	m.Lanes, m.HeardAt = fit(m.Lanes, len(e.lanes)), fit(m.HeardAt, len(e.lanes))
	if !e.active() || len(m.Lanes) == 0 || len(m.HeardAt) == 0 {
		return
	}
	for _, t := range e.lanes {
		p := m.Lanes[t.id]
		t.log.finalize(p.Final)
		t.fresh.expect(p.AsOf, p.Final)
		if own := t.tenure; own != nil && own.epoch == p.Head.Epoch && own.opening == p.Head.Position+1 && t.log.Holds(p.Head) {
			own.leaseEnd, own.succeeds = p.LeaseEnd, true
		}
	}
	for _, p := range e.peers {
		p.hearsUsAt = m.HeardAt[p.region]
	}
	e.steadySince, e.predecessor.waitsUntil = m.SteadySince, e.started+silenceTime
}

// Succession returns the opening of this leader's tenure, if that follows the very last entry of its predecessor's, whose own
// opening, at some position, has been applied. Only an opening can then ever take the place of this one, or come before it.
func (e *Replicator) Succession(id ID, former Position) (opening Point, ok bool) {
	t := e.lanes[id]
	if own := t.tenure; own != nil && own.succeeds && t.log.Tenure == former {
		return own.head.At(own.opening), true
	}
	return Point{}, false
}

// Opening is Tenure, whether or not the entry has been applied.
func (e *Replicator) Opening(id ID) Position {
	if own := e.lanes[id].tenure; own != nil {
		return own.opening
	}
	return 0
}

// predecessor is a leader that has just handed over. It answers its last callers once the cell's log says that their writes are final.
type predecessor struct {
	waitsUntil time.Duration
	told       Vector
}

func (e *Replicator) recordForPredecessor(now time.Duration) {
	if now >= e.predecessor.waitsUntil {
		return
	}
	var final Vector
	for _, t := range e.lanes {
		final[t.id] = t.log.Final
	}
	if final != e.predecessor.told {
		e.predecessor.told = final
		e.recordFinals()
	}
}
