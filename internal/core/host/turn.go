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
	// turnTime is when a turn leaves calls for the next, which first takes all other
	// events. So a flood of calls delays no heartbeat.
	turnTime = time.Millisecond
)

// A turn is what a host keeps to run only the shards that have something to do.
type turn struct {
	stirred   []*shard // have work now
	watched   []*shard // want ticks
	proposing []*shard // have records for the next round
	hedging   []*shard // have entries that are yet to be committed
	urgency   cell.Urgency
	restless  bool // some shard wants every tick

	grid               grid
	tickAt, idleTickAt time.Duration
	turnEnd            time.Duration

	running  []*shard
	runShard func(i int) // bound once
}

// Advance does the work that events and the passing of time have caused. It
// returns when it next wants to be called, which may be at once.
func (h *Host) Advance() (next time.Duration) {
	h.watchClock()
	now := h.env.Now()
	if h.dueAt != 0 {
		h.health.Turned(now - h.dueAt)
	}
	h.dueAt = max(now, h.advance(now))
	return h.dueAt
}

func (h *Host) advance(now time.Duration) (next time.Duration) {
	h.turnEnd = now + turnTime
	if h.work(now); now >= h.tickAt {
		h.tick(now)
	}
	if now >= h.round.proposeAt(h.urgency, now) {
		h.propose(now)
	}
	h.round.pass(now, now+h.grid.ahead)
	hedgeAt := h.hedge(now)
	// Frames go first: the neighbours' syncs are waiting for them.
	h.outbox.flush()
	next = min(hedgeAt, h.sync(now), h.round.proposeAt(h.urgency, now))

	switch {
	case len(h.stirred) > 0:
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

// tick takes the shards one at a time, as that is when they ask for turns at what they share.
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
			s.tick()
		}
		return !s.watched
	})
	h.restless = false
	if h.founding.Tick(); h.founded() {
		h.tickDirectory(now)
		h.tickTurns(now)
		h.log.note(h.cells, now)
		h.log.trim(h.cells, now)
	}
	h.work(now)
}

// propose has the cells put what they have gathered into their logs. Between beats, only
// those do that another region waits for.
func (h *Host) propose(now time.Duration) {
	all, writes, commitTime := h.round.takesWrites(now), false, time.Duration(0)
	h.urgency = cell.None
	h.proposing = slices.DeleteFunc(h.proposing, func(s *shard) bool {
		if !all && s.urgency != cell.Awaited {
			h.urgency = max(h.urgency, s.urgency)
			return false
		}
		s.proposing, s.proposeDue, s.withWrites, s.proposedAt = false, true, all, now
		writes, commitTime = writes || all && s.cell.HasWrites(), max(commitTime, s.cell.Group().CommitTime())
		s.stir()
		return true
	})
	if h.work(now); writes {
		h.round.charge(now)
	}
	h.round.proposed(h.cfg.Self.ID, commitTime, h.env.Now())
}

// hedge runs the shards whose commits are overdue, and returns when the next will be.
func (h *Host) hedge(now time.Duration) (next time.Duration) {
	next = never
	h.hedging = slices.DeleteFunc(h.hedging, func(s *shard) bool {
		if s.hedging = s.hedgeAt > now; s.hedging {
			next = min(next, s.hedgeAt)
		} else if s.hedgeAt != 0 {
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
	if at := h.round.syncAt(now); at > now {
		return at
	}
	h.round.syncing(now)
	h.log.sync()
	return never
}

// work runs the shards that are stirred, side by side, and then joins what they have left.
func (h *Host) work(now time.Duration) {
	h.running, h.stirred = h.stirred, h.running[:0]
	h.env.Parallel(len(h.running), h.runShard)
	for _, s := range h.running {
		s.stirred = false
	}
	for _, s := range h.running {
		h.join(s, now)
	}
}

func (h *Host) run(i int) { h.running[i].run(h.turnEnd, turnTime/time.Duration(len(h.running))) }

func (h *Host) join(s *shard, now time.Duration) {
	h.outbox.post(s.id, &s.spool)
	if s.wantsSync {
		s.wantsSync = false
		s.unsynced.Push(nil)
		h.log.afterSync(s.synced)
	}
	if s.scouts {
		s.scouts = false
		h.health.Scout(now)
	}
	if h.urgency = max(h.urgency, s.urgency); s.urgency != cell.None && !s.proposing {
		s.proposing, h.proposing = true, append(h.proposing, s)
	}
	if s.hedgeAt != 0 && !s.hedging {
		s.hedging, h.hedging = true, append(h.hedging, s)
	}
	if !s.resting(now) {
		h.restless = true
		h.watch(s)
	}
	if s.more || len(s.inbox)+s.calls.Len() > 0 {
		s.stir()
	}
	for _, c := range s.ended {
		c.Done(c)
	}
	clear(s.ended)
	s.ended = s.ended[:0]
}

func (h *Host) watch(s *shard) {
	if !s.watched {
		s.watched, h.watched = true, append(h.watched, s)
	}
}

// stirAll gives every shard that is watched a run, for something that they share has changed.
func (h *Host) stirAll() {
	for _, s := range h.watched {
		s.stir()
	}
}
