package host

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/quiescence"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/transport"
)

const (
	// A replica may quiesce once it has had no work for quiesceDelay, which outlasts any call.
	quiesceDelay = timing.Call + 3*timing.Beacon
	// It is then ticked only every quiescentTickInterval, for its slow timers and to compare loads.
	quiescentTickInterval = time.Second
	// Once it has had none for dormancyDelay, which outlasts those timers, it skips all but one in dormantTicks of them, unless
	// its node may have to give leads away.
	dormancyDelay, dormantTicks = 10 * time.Second, 8
)

// A rest is a shard's quiescence. The shard's lock guards the contacts while it is quiescent, as the host's
// goroutine takes repeats for all parts.
type rest struct {
	quiescent bool // which its own part reads without the lock
	contacts  quiescence.State
	tickedAt  time.Duration
	workedAt  time.Duration
}

// mayQuiesce follows a run, and gathers the contacts.
func (s *shard) mayQuiesce(now time.Duration) (ok bool) {
	if r := &s.left; r.worked || r.proposed || !r.idle {
		s.workedAt = now
	}
	if now-s.workedAt < quiesceDelay || s.cell == nil || s.left.more || s.wantsSync || !s.host.diskAtEase() {
		return false
	}
	s.contacts, ok = s.cell.Quiesce(s.contacts[:0])
	return ok && s.contacts.Current(now)
}

// diskAtEase reports whether replicas have nothing to tell others about the disk.
func (h *Host) diskAtEase() bool { return !h.log.stalled() && h.env.Headroom() < headroom.Tight }

// wake brings a quiescent replica up to date.
func (s *shard) wake() {
	if !s.quiescent {
		return
	}
	s.mu.Lock()
	s.quiescent = false
	s.mu.Unlock()
	s.cell.Resume(s.contacts, s.tickedAt)
}

// Quiescent counts the replicas that are. It brings them up to date, so that a simulation can look at them without waking them.
func (h *Host) Quiescent() (replicas int) {
	for _, c := range h.cells {
		if s := &h.shards[c.Shard()]; s.quiescent {
			c.Resume(s.contacts, s.tickedAt)
			replicas++
		}
	}
	return replicas
}

// wakeAll comes before exclusive work that may change the replicas.
func (h *Host) wakeAll() {
	for _, c := range h.cells {
		if s := &h.shards[c.Shard()]; s.quiescent {
			s.wake()
			s.tickDue = true // before it is quiescent again
		}
	}
}

// repeats are a part's work for its quiescent replicas.
type repeats struct {
	beaconAt, wakeAt, wakeAllAt time.Duration
	beacons, waking             bool // in this tick
	wakingAll                   bool // even those that are dormant
	batches                     []repeatBatch
}

type repeatBatch struct {
	to      topology.NodeID
	repeats quiescence.Repeats
}

// beginRepeats comes with each tick of idle shards.
func (p *Part) beginRepeats(now time.Duration) {
	r, soon := &p.repeats, now+idleTickInterval/2 // as the grid may have shifted
	if r.beacons = soon >= r.beaconAt; r.beacons {
		r.beaconAt = p.grid.next(timing.Beacon, soon)
	}
	if r.waking = soon >= r.wakeAt; r.waking {
		r.wakeAt = p.grid.next(quiescentTickInterval, soon)
	}
	if r.wakingAll = soon >= r.wakeAllAt; r.wakingAll {
		r.wakeAllAt = p.grid.next(dormantTicks*quiescentTickInterval, soon)
	}
	mayGiveLeads := r.waking && (p.fitness.Suspect() || !p.host.leads.AtRest())
	r.wakingAll = r.wakingAll || mayGiveLeads || len(p.host.cells) > 0 && !p.host.diskAtEase()
}

// repeat stands in for a quiescent shard's tick, and reports whether it could.
func (p *Part) repeat(s *shard) bool {
	if r := &p.repeats; r.wakingAll || r.waking && s.tickedAt-s.workedAt < dormancyDelay {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, steady := p.host.clock.In(p.host.clock.Era())
	if !steady || !s.contacts.Current(now) {
		return false
	}
	s.tickedAt = now
	s.contacts.Repeat(s.id, p.repeats.beacons, now, p.repeats.add)
	return true
}

func (r *repeats) add(to topology.NodeID, repeat quiescence.Repeat) {
	i := slices.IndexFunc(r.batches, func(b repeatBatch) bool { return b.to == to })
	if i < 0 {
		i, r.batches = len(r.batches), append(r.batches, repeatBatch{to: to})
	}
	r.batches[i].repeats = append(r.batches[i].repeats, repeat)
}

func (p *Part) sendRepeats() {
	batches := p.repeats.batches
	for i := range batches {
		if b := &batches[i]; len(b.repeats) > 0 {
			p.outbox.add(b.to, transport.Control, 0, &b.repeats)
			b.repeats = b.repeats[:0]
		}
	}
}

// hearRepeats takes those for quiescent replicas, and answers for them. The others go to their shards.
func (h *Host) hearRepeats(from topology.NodeID, m quiescence.Repeats) {
	now, steady := h.clock.In(h.clock.Era())
	able, answers := steady && h.hasDisk() && !h.log.stalled(), h.answers[:0]
	for i := range m {
		r := &m[i]
		if int(r.Shard) >= len(h.shards) || h.byShard[r.Shard].Load() == nil {
			continue
		}
		s := &h.shards[r.Shard]
		s.mu.Lock()
		heard := able && s.quiescent && s.contacts.Hear(from, r, now)
		s.mu.Unlock()
		if !heard {
			s.post(Event{from: from, shard: r.Shard, message: r})
		} else if r.Kind == quiescence.Heartbeat {
			answers = append(answers, r.Answer(now))
		}
	}
	if h.answers = answers; len(answers) > 0 {
		h.outbox.add(from, transport.Control, 0, &h.answers)
	}
}
