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
}

// Code implements wire.Value.
func (m *Proofs) Code(c *wire.Codec) {
	wire.Slice(c, &m.Lanes, topology.MaxRegions, func(p *Proof, c *wire.Codec) {
		p.Final.Code(c)
		wire.Int(c, &p.AsOf)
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
		m.Lanes = append(m.Lanes, Proof{t.log.PointAt(t.log.Final), translate(min(t.fresh.asOf, latest))})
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
	}
	for _, p := range e.peers {
		p.hearsUsAt = m.HeardAt[p.region]
	}
	e.steadySince, e.predecessor.waitsUntil = m.SteadySince, e.started+silenceTime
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
