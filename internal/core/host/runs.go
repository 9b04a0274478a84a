package host

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/health"
)

// runs are the shards that are running. The driver takes those that would hold the turn up to
// other goroutines, and the host never waits for one: it joins each whenever that comes back.
type runs struct {
	running, spare []*shard // in this turn
	away           []*shard
	// exclusive is work that reaches into cells. No more shards leave until it is done.
	exclusive []func()

	dueAt time.Duration // when Advance asked to be called
	// absence is the longest of a shard that is back for this turn, and lateAt the last turn to
	// have reported a wait, which no absence counts again.
	absence, lateAt time.Duration
	// starved says that this turn came a heartbeat late. A shard that left would wait as long to be joined, and its
	// heartbeats with it. Under strain that lasts for a lease from starvedAt, and a shard's absence counts too.
	starvedAt time.Duration
	starved   bool
	strain    health.StrainGauge
}

// work runs the shards that are runnable, or has them run.
func (h *Host) work(kind runKind, now time.Duration) {
	if len(h.runnable) == 0 {
		return
	}
	o := orders{kind: kind, proposeFrom: h.round.proposeFrom(now), withWrites: h.round.takesWrites(now), fitness: h.fitness(now), grid: h.grid}
	h.running, h.runnable = h.runnable, h.running[:0]
	h.running = slices.DeleteFunc(h.running, func(s *shard) bool {
		s.brief(o)
		if s.away = len(h.exclusive) == 0 && !h.starved && h.env.Delegate(s.costs[s.orders.kind], s.work, s.returned); s.away {
			s.leftAt, h.away = now, append(h.away, s)
		}
		return s.away
	})
	for _, s := range h.running {
		// Each gets its share of the turn, even if the others have used that up.
		began := h.env.Now()
		s.run(began, max(h.turnEnd, began+turnTime/time.Duration(len(h.running))))
	}
	now = h.env.Now()
	for _, s := range h.running {
		h.join(s, now)
	}
}

// welcome takes back a shard that was away.
func (h *Host) welcome(s *shard) {
	now := h.env.Now()
	s.away, h.away = false, slices.DeleteFunc(h.away, func(other *shard) bool { return other == s })
	h.absence = max(h.absence, now-max(s.leftAt, h.lateAt)-turnTime)
	h.join(s, now)
}

// join takes what a run has left.
func (h *Host) join(s *shard, now time.Duration) {
	s.runnable, s.report = false, s.left
	r := &s.report
	s.noteCost()
	h.outbox.post(s.id, &s.spool)
	if s.wantsSync {
		s.wantsSync = false
		s.unsynced.Push(nil)
		h.log.afterSync(s.synced)
	}
	if r.heardFrom != 0 {
		h.round.heard(r.heardFrom, musterTime, now)
	}
	if r.proposed {
		s.proposedAt, h.wrote = now, h.wrote || r.proposedWrites
		h.round.proposed(h.cfg.Self.ID, r.commitTime, now)
	}
	if s.scouts {
		s.scouts = false
		h.health.Scout(now)
	}
	if h.urgency = max(h.urgency, r.urgency); r.urgency != cell.None && !s.proposing {
		s.proposing, h.proposing = true, append(h.proposing, s)
	}
	if r.hedgeAt != 0 && !s.hedging {
		s.hedging, h.hedging = true, append(h.hedging, s)
	}
	if r.behind && !s.behind {
		s.behind, h.behind = true, append(h.behind, s)
	}
	if !s.resting(now) {
		h.restless = true
		h.watch(s)
	}
	if s.hasWork() {
		s.stir()
	}
	for _, c := range s.ended {
		c.Done(c)
	}
	clear(s.ended)
	s.ended = s.ended[:0]
}

// exclusively does work that reaches into cells, as soon as no shard is away.
func (h *Host) exclusively(work func()) {
	if len(h.away)+len(h.exclusive) == 0 {
		work()
		return
	}
	h.exclusive = append(h.exclusive, work)
	for _, s := range h.away {
		s.summon()
	}
}

func (h *Host) runExclusive() {
	if len(h.away) == 0 {
		for i := 0; i < len(h.exclusive); i++ { // which may grow
			h.exclusive[i]()
		}
		h.exclusive = nil
	}
}

// noteLateness tells the monitor how long an event might have waited, for this turn or for a shard.
func (h *Host) noteLateness(now time.Duration) {
	if h.dueAt == 0 {
		return
	}
	late := max(now-h.dueAt, h.absence)
	if late > idleTickInterval && h.Strain() > call.MaxStrain/2 {
		h.starvedAt = now
	}
	h.starved = now-h.dueAt > idleTickInterval || h.starvedAt != 0 && now-h.starvedAt < timing.LeaderLease
	if h.absence = 0; late > turnTime {
		h.lateAt = now
	}
	h.health.Turned(late)
	h.strain.Turned(late, now)
}
