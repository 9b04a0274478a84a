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
	// turnTime is when a turn leaves calls and applying for the
	// next, which first takes all other events. So a flood of either delays no heartbeat.
	turnTime = time.Millisecond
	// Shards that are behind apply for as long as the rest of their turn took, but at least for leastApplyTime. Peers and clients wait meanwhile.
	leastApplyTime = turnTime / 5
)

// A turn is what a part keeps to run only the shards that have something to do.
type turn struct {
	runnable       []*shard // have work now
	watched        []*shard // want ticks
	proposing      []*shard // have records for the next round
	hedging        []*shard // have entries that are yet to be committed
	behind         []*shard // have entries to apply, which no commit waits for
	running, spare []*shard
	urgency        cell.Urgency
	restless       bool // some shard wants every tick
	wrote          bool // in this turn

	repeats            repeats
	grid               grid
	tickAt, idleTickAt time.Duration
	turnEnd            time.Duration
}

// Advance does the work that events and the passing of time have caused, for the host itself and for its
// first part. It returns when it next wants to be called, which may be at once.
func (h *Host) Advance() (next time.Duration) {
	h.runExclusive()
	steady := h.watchClock()
	now := h.env.Now()
	if !steady {
		return now + tickInterval // but the other parts' turns will end sooner
	}
	if h.noteLateness(now); h.first.ticksFirst(now) {
		h.tick(now)
	}
	if !h.founded() {
		h.unfounded.Store(h.founding.Unfounded())
	}
	h.shareFitness(now)
	return min(h.first.advance(now), h.expireBatches(now))
}

func (h *Host) tick(now time.Duration) {
	h.tickClock(now)
	if len(h.cells) > 0 {
		h.health.Tick(now)
	}
	if h.founding.Tick(); h.founded() {
		h.tickDirectory(now)
		h.tickTurns(now)
		if h.hasDisk() && h.log.upkeepDue(now) {
			h.exclusively(func() { h.log.upkeep(h.cells) })
		}
	}
}

func (p *Part) advance(now time.Duration) (next time.Duration) {
	p.collectMail()
	if p.turnEnd = now + turnTime; p.ticksFirst(now) {
		p.tick(now)
	}
	p.beginRound(now)
	p.work(false, turnTime, now)
	if p.wrote {
		p.wrote = false
		p.round.charge(now)
	}
	patience := p.round.ends(now)
	p.round.pass(now, now+p.grid.ahead)
	next, mustering := p.dispatch(patience, now)
	if now >= p.tickAt && !mustering {
		if p == p.host.first {
			p.host.tick(now)
		}
		p.tick(now)
		p.work(false, turnTime, now)
		next, mustering = p.dispatch(p.round.ends(now), now)
	}
	if len(p.behind) > 0 && !mustering {
		p.catchUp(now)
		next, mustering = p.dispatch(p.round.ends(now), now)
	}
	next = min(next, p.hedge(now), p.round.proposeAt(p.urgency, now))

	switch busy := p.round.busy(now); {
	case p.gather(busy) || len(p.runnable) > 0 || len(p.behind) > 0 && !mustering:
		next = now
	case busy:
		next = min(next, p.round.beatAt) // which is soon enough for a tick too
	case p.restless:
		next = min(next, p.tickAt)
	case len(p.watched) > 0 || p == p.host.first:
		next = min(next, p.idleTickAt)
	}
	p.dueAt = max(now, next)
	return p.dueAt
}

// dispatch sends the frames that the neighbours' syncs are waiting for, starts the node's own if that is due, and
// then sends the rest. It answers as syncIfDue does. Ticks and applying wait for that sync to begin.
func (p *Part) dispatch(patience cell.Patience, now time.Duration) (next time.Duration, mustering bool) {
	if p.round.busy(now) {
		p.outbox.flush(cell.Prompt)
	} else { // the rest is too little to delay a sync
		p.outbox.flush(patience)
	}
	next, mustering = p.host.log.syncIfDue(now)
	p.outbox.flush(patience)
	return next, mustering
}

// ticksFirst reports whether a turn begins with a tick. A busy node's would hold up a round, and with its beacons and
// their batches for as long as a sync takes. So it comes after the turn's frames, unless it is long overdue.
func (p *Part) ticksFirst(now time.Duration) bool {
	return now >= p.tickAt && (!p.round.busy(now) || now >= p.tickAt+minWidth)
}

func (p *Part) tick(now time.Duration) {
	all := now >= p.idleTickAt
	if all {
		p.grid.follow(p.host.clock, now)
		p.idleTickAt = p.grid.next(idleTickInterval, now)
		p.beginRepeats(now)
		defer p.sendRepeats()
	}
	p.tickAt, p.restless = p.grid.next(tickInterval, now), p == p.host.first && p.host.health.Starved()
	p.watched = slices.DeleteFunc(p.watched, func(s *shard) bool {
		if s.quiescent && (!all || p.repeat(s)) {
			return false
		}
		resting := s.resting(now)
		if s.watched = s.cell != nil || !resting; s.watched && (all || !resting) {
			s.tickDue = true
			s.stir()
		}
		return !s.watched
	})
}

// beginRound stirs the shards whose records are due to be proposed. Between beats, a busy node
// proposes only those that another region waits for.
func (p *Part) beginRound(now time.Duration) {
	least := p.round.proposeFrom(now)
	if p.urgency < least {
		return
	}
	p.urgency = cell.None
	p.proposing = slices.DeleteFunc(p.proposing, func(s *shard) bool {
		if urgency := s.report.urgency; urgency >= least {
			s.proposing = false
			s.stir()
		} else {
			s.proposing, p.urgency = urgency != cell.None, max(p.urgency, urgency)
		}
		return !s.proposing
	})
}

// work runs the shards that are runnable, for about so long in all.
func (p *Part) work(yielding bool, allowance, now time.Duration) {
	if len(p.runnable) == 0 {
		return
	}
	o := orders{yielding: yielding, proposeFrom: p.round.proposeFrom(now), withWrites: p.round.takesWrites(now), fitness: p.fitness, grid: p.grid}
	p.running, p.runnable = p.runnable, p.running[:0]
	now = p.host.env.Now()
	for i, s := range p.running {
		// The mail may have lain in a socket through a suspension, since this turn began. Its
		// deadlines are on a clock that stood still, so it has to wait for the next era.
		if s.takeMail(); !p.host.steady() {
			p.running, p.runnable = p.running[:i], append(p.runnable, p.running[i:]...)
			break
		}
		// Each gets its share of the turn, even if the others have used that up.
		began := now
		s.brief(o)
		s.run(max(p.turnEnd, began+allowance/time.Duration(len(p.running))))
		now = p.host.env.Now()
		s.spent.Add(int64(now - began))
	}
	for _, s := range p.running {
		p.join(s, now)
	}
}

// join takes what a run has left.
func (p *Part) join(s *shard, now time.Duration) {
	quiescent := s.mayQuiesce(now)
	s.mu.Lock()
	s.runnable, s.report, s.quiescent = false, s.left, quiescent
	s.mu.Unlock()
	h, r := p.host, &s.report
	if s.wantsSync {
		s.wantsSync = false
		s.unsynced.Push(nil)
		h.log.afterSync(s.synced)
	}
	if r.heardFrom != 0 {
		h.log.heard(origin{r.heardFrom, p.number}, musterTime, now)
	}
	if r.proposed {
		s.proposedAt, p.wrote, p.round.commitTime = now, p.wrote || r.proposedWrites, r.commitTime
		h.log.heard(origin{h.cfg.Self.ID, p.number}, ownPatience(r.commitTime), now)
	}
	if s.scouts {
		s.scouts = false
		h.env.Post(func() { h.health.Scout(h.env.Now()) })
	}
	if p.urgency = max(p.urgency, r.urgency); r.urgency != cell.None && !s.proposing {
		s.proposing, p.proposing = true, append(p.proposing, s)
	}
	if r.hedgeAt != 0 && !s.hedging {
		s.hedging, p.hedging = true, append(p.hedging, s)
	}
	if r.behind && !s.behind {
		s.behind, p.behind = true, append(p.behind, s)
	}
	if !s.resting(now) {
		p.restless = true
		p.watch(s)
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

// catchUp has the shards that are behind, and have nothing else to do, apply their entries.
func (p *Part) catchUp(now time.Duration) {
	if len(p.behind) == 0 {
		return
	}
	pressed := p.runnable
	p.runnable = p.spare
	for _, s := range p.behind {
		s.behind = false
		s.stir()
	}
	p.behind = p.behind[:0]
	p.turnEnd = now
	p.work(true, min(max(p.host.env.Now()-now, leastApplyTime), turnTime), now)
	p.runnable, p.spare = append(pressed, p.runnable...), p.runnable[:0]
}

// hedge runs the shards whose commits are overdue, and returns when the next will be.
func (p *Part) hedge(now time.Duration) (next time.Duration) {
	next = never
	p.hedging = slices.DeleteFunc(p.hedging, func(s *shard) bool {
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

func (p *Part) watch(s *shard) {
	if !s.watched {
		s.watched, p.watched = true, append(p.watched, s)
	}
}

// stirAll gives every replica a run, for something that they share has changed.
func (h *Host) stirAll() {
	for _, c := range h.cells {
		h.shards[c.Shard()].post(Task(func() {}))
	}
}
