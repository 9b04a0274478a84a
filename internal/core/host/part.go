package host

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/health"
)

// MaxParts is the most that a host can be divided into.
const MaxParts = 64

// A Part is some of a host's shards, with their ticks, their beats and their frames. Each part takes its
// turns on a goroutine of its own, and waits for no other. They share the log, the directory and the clock.
//
// The first part's turns are the host's own: see Host.Advance. It starts with all the shards.
type Part struct {
	host   *Host
	number int

	turn
	round   round
	outbox  outbox
	fitness health.Fitness // the host's
	strain  *health.StrainGauge
	dueAt   time.Duration // when Advance asked to be called, or zero

	// summoned says that a turn is coming, and gathering that one is due at the next beat.
	summoned, gathering atomic.Bool

	mu     sync.Mutex
	mailed []*shard // have had mail since the last turn began
}

func (h *Host) openParts() {
	h.parts = make([]Part, min(max(h.cfg.Processors, 1), MaxParts))
	for number := range h.parts {
		p := &h.parts[number]
		p.host, p.number, p.round = h, number, newRound(h.cfg.Cluster, h.cfg.Self.Region)
		p.strain = new(health.StrainGauge)
		p.outbox = h.newOutbox()
	}
	h.first, h.outbox, h.log.muster.width = &h.parts[0], &h.parts[0].outbox, h.parts[0].round.width
}

// Part returns one of the host's parts, other than the first.
func (h *Host) Part(number int) *Part { return &h.parts[number] }

// Advance is Host.Advance for the part's shards.
func (p *Part) Advance() (next time.Duration) {
	h := p.host
	if !h.barrier.enter(p) {
		return h.env.Now() + barrierPatience
	}
	defer h.barrier.leave(p)
	now, steady := h.clock.In(h.clock.Era())
	if !steady { // the host has to void all leases first
		h.env.Wake(0)
		return now + tickInterval
	}
	h.vitals.exchange(p, now)
	if next = p.advance(now); next == never {
		h.vitals.forget(p)
	}
	return next
}

// summon asks for a turn, as soon as can be. Any goroutine may call it.
func (p *Part) summon() {
	if !p.summoned.Load() && !p.summoned.Swap(true) {
		p.host.env.Wake(p.number)
	}
}

// summonAtFlush is summon, put off until the caller has left all that it has. Patient mail waits for a beat that is coming.
func (p *Part) summonAtFlush(patient bool) {
	if wanted, bit := &p.host.unflushed, uint64(1)<<p.number; (!patient || !p.gathering.Load()) && wanted.Load()&bit == 0 {
		wanted.Or(bit)
	}
}

// Flush must follow a run of Submits. Any goroutine may call it.
func (h *Host) Flush() {
	if h.unflushed.Load() == 0 {
		return
	}
	for wanted := h.unflushed.Swap(0); wanted != 0; wanted &= wanted - 1 {
		h.parts[bits.TrailingZeros64(wanted)].summon()
	}
}

// collectMail makes the shards that have mail runnable.
func (p *Part) collectMail() {
	p.summoned.Store(false)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.mailed {
		s.stir()
	}
	p.mailed = p.mailed[:0]
}

// gather says whether writes are to wait for the next beat, and reports whether some are left waiting in vain.
func (p *Part) gather(gathering bool) (stranded bool) {
	if p.gathering.Load() == gathering {
		return false
	}
	p.gathering.Store(gathering)
	p.mu.Lock()
	defer p.mu.Unlock()
	return !gathering && len(p.mailed) > 0
}

// KeepsBeats reports whether so many writes are ordered here that they wait for beats. Any goroutine may call it.
func (h *Host) KeepsBeats() bool {
	for i := range h.parts {
		if h.parts[i].gathering.Load() {
			return true
		}
	}
	return false
}

// NextBeat returns the one that the first part's writes wait for, or zero if they wait for none. It is for that part's goroutine.
func (h *Host) NextBeat() time.Duration {
	if !h.first.gathering.Load() {
		return 0
	}
	return h.first.round.beatAt
}

// Move gives a shard to a part. It is for an Exclusive task.
func (h *Host) Move(id topology.Shard, part int) {
	s, to := &h.shards[id], &h.parts[part]
	from := s.part
	if from == to {
		return
	}
	from.outbox.flush(cell.PastBeat) // or the shard's next messages would overtake
	s.mu.Lock()
	from.mu.Lock()
	for _, list := range []*[]*shard{&from.mailed, &from.runnable, &from.watched, &from.proposing, &from.hedging, &from.behind} {
		*list = slices.DeleteFunc(*list, func(other *shard) bool { return other == s })
	}
	from.mu.Unlock()
	s.part, s.listing = to, listing{}
	s.mu.Unlock()
	to.round.owedUntil = max(to.round.owedUntil, from.round.owedUntil)
	if from.strain.Level() > to.strain.Level() { // which the shard may have caused
		h.vitals.swap(from, to, h.cfg.Env.Now())
	}
	to.watch(s)
	s.stir() // which puts it on the other lists
}

// Leads reports whether the node led a shard's cell, as of its last run. Any goroutine may call it.
func (h *Host) Leads(id topology.Shard) bool { return h.shards[id].lastReport().leads }

// Spent returns the time that a shard's runs have taken. Any goroutine may call it.
func (h *Host) Spent(id topology.Shard) time.Duration {
	return time.Duration(h.shards[id].spent.Load())
}
