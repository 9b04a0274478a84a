package host

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/cell"
)

const (
	// A shard that has nothing in hand ticks only for heartbeats.
	tickInterval     = 10 * time.Millisecond
	idleTickInterval = timing.Heartbeat
	// turnTime is when a turn, or a run on another goroutine, leaves calls and applying for the
	// next, which first takes all other events. So a flood of either delays no heartbeat.
	turnTime = time.Millisecond
)

// A turn is what a host keeps to run only the shards that have something to do.
type turn struct {
	runnable  []*shard // have work now
	watched   []*shard // want ticks
	proposing []*shard // have records for the next round
	hedging   []*shard // have entries that are yet to be committed
	behind    []*shard // follow, and have entries to apply
	urgency   cell.Urgency
	restless  bool // some shard wants every tick
	wrote     bool // in this turn

	grid               grid
	tickAt, idleTickAt time.Duration
	turnEnd            time.Duration
}

// Advance does the work that events and the passing of time have caused. It
// returns when it next wants to be called, which may be at once.
func (h *Host) Advance() (next time.Duration) {
	steady := h.watchClock()
	now := h.env.Now()
	if !steady {
		return now + tickInterval // but the shards that are away will be back sooner
	}
	h.noteLateness(now)
	h.runExclusive()
	h.dueAt = max(now, h.advance(now))
	return h.dueAt
}

func (h *Host) advance(now time.Duration) (next time.Duration) {
	if h.turnEnd = now + turnTime; now >= h.tickAt {
		h.tick(now)
	}
	h.beginRound(now)
	h.work(forMessages, now)
	if h.wrote {
		h.wrote = false
		h.round.charge(now)
	}
	h.round.pass(now, now+h.grid.ahead)
	// Frames go first: the neighbours' syncs are waiting for them. Followers apply while they sync.
	h.outbox.flush()
	h.sync(now)
	h.catchUp(now)
	next = min(h.hedge(now), h.sync(now), h.round.proposeAt(h.urgency, now))

	switch {
	case len(h.runnable)+len(h.behind) > 0:
		return now
	case h.round.busy(now):
		return min(next, h.round.beatAt) // which is soon enough for a tick too
	case h.restless:
		return min(next, h.tickAt)
	}
	return min(next, h.idleTickAt)
}

// Gathering reports whether a write submitted now would wait for the next call
// of Advance anyway, and so need not cause one.
func (h *Host) Gathering() bool { return h.round.busy(h.env.Now()) }

func (h *Host) tick(now time.Duration) {
	h.tickClock(now)
	if len(h.cells) > 0 {
		h.health.Tick(now)
	}
	all := now >= h.idleTickAt
	if all {
		h.grid.follow(h.clock, now)
		h.idleTickAt = h.grid.next(idleTickInterval, now)
	}
	h.tickAt = h.grid.next(tickInterval, now)
	h.watched = slices.DeleteFunc(h.watched, func(s *shard) bool {
		resting := s.resting(now)
		if s.watched = s.cell != nil || !resting; s.watched && (all || !resting) {
			s.tickDue = true
			s.summon()
		}
		return !s.watched
	})
	h.restless = h.health.Starved()
	if h.founding.Tick(); h.founded() {
		h.tickDirectory(now)
		h.tickTurns(now)
		if h.hasDisk() && h.log.upkeepDue(now) {
			h.exclusively(func() { h.log.upkeep(h.cells) })
		}
	}
}

// beginRound stirs the shards whose records are due to be proposed. Between beats, a busy node
// proposes only those that another region waits for.
func (h *Host) beginRound(now time.Duration) {
	least, beat := h.round.proposeFrom(now), now >= h.round.beatAt
	if beat {
		for _, s := range h.away { // which may come back with some
			s.beatDue = s.orders.kind != forApplying
		}
	}
	if h.urgency < least {
		return
	}
	h.urgency = cell.None
	h.proposing = slices.DeleteFunc(h.proposing, func(s *shard) bool {
		if urgency := s.report.urgency; urgency >= least {
			s.proposing = false
			s.stir()
		} else {
			s.proposing, h.urgency = urgency != cell.None, max(h.urgency, urgency)
		}
		return !s.proposing
	})
}

// catchUp has the followers that have nothing else to do apply their entries.
func (h *Host) catchUp(now time.Duration) {
	if len(h.behind) == 0 {
		return
	}
	pressed := h.runnable
	h.runnable = h.spare
	for _, s := range h.behind {
		s.behind = false
		s.stir()
	}
	h.behind = h.behind[:0]
	h.work(forApplying, now)
	h.runnable, h.spare = append(pressed, h.runnable...), h.runnable[:0]
	h.outbox.flush()
}

// hedge runs the shards whose commits are overdue, and returns when the next will be.
func (h *Host) hedge(now time.Duration) (next time.Duration) {
	next = never
	h.hedging = slices.DeleteFunc(h.hedging, func(s *shard) bool {
		at := s.report.hedgeAt
		if s.hedging = at > now; s.hedging {
			next = min(next, at)
		} else if at != 0 {
			s.stir()
		}
		return !s.hedging
	})
	return next
}

// sync starts a sync if it is due, or else returns when it will be.
func (h *Host) sync(now time.Duration) (next time.Duration) {
	if !h.log.wantsSync() {
		return never
	}
	proposing := slices.ContainsFunc(h.away, func(s *shard) bool { return s.orders.proposeFrom == cell.Leisurely && s.orders.kind != forApplying })
	if at := h.round.syncAt(proposing, now); at > now {
		return at
	}
	h.round.syncing(now)
	h.log.sync()
	return never
}

func (h *Host) watch(s *shard) {
	if !s.watched {
		s.watched, h.watched = true, append(h.watched, s)
	}
}

// stirAll gives every shard that is watched a run, for something that they share has changed.
func (h *Host) stirAll() {
	for _, s := range h.watched {
		s.post(Task(func() {}))
	}
}
