package sim

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/host"
)

// maxBusyTurns in a row, each asking for the next at once, mean that a host spins.
const maxBusyTurns = 10_000

// A reactor gives turns to a host, or to one of its other parts. Those of a process fall anywhere among each other.
type reactor struct {
	of      *life
	advance func() (next time.Duration)

	turnAt    time.Duration // zero if no turn is scheduled
	busyTurns int
	busyUntil time.Duration // before which a slow machine takes no turn
}

func (l *life) startReactors(parts int) {
	l.reactor = &reactor{of: l, advance: l.advanceHost}
	l.reactors = []*reactor{l.reactor}
	for part := 1; part < parts; part++ {
		l.reactors = append(l.reactors, &reactor{of: l, advance: func() time.Duration { return l.host.Part(part).Advance() }})
	}
}

// shuffleShards moves a shard to another part now and then, for as long as the process lives.
func (l *life) shuffleShards() {
	if len(l.reactors) == 1 {
		return
	}
	shard, part := topology.Shard(l.random.IntN(l.shape.MaxShards())), l.random.IntN(len(l.reactors))
	l.deliver(host.Exclusive(func() { l.host.Move(shard, part) }))
	l.after(l.between(0, 500*millisecond), func() { l.do(l.shuffleShards) })
}

// Wake implements host.Env.
func (l *life) Wake(part int) { l.reactors[part].wake(l.between(microsecond, 60*microsecond)) }

// wake schedules a turn, unless one comes sooner.
func (r *reactor) wake(delay time.Duration) {
	l := r.of
	at := max(l.now+delay+1, r.busyUntil)
	if r.turnAt != 0 && r.turnAt <= at {
		return
	}
	r.turnAt = at
	l.queue.push(at, func() {
		if r.turnAt == at {
			r.turnAt = 0
			l.do(r.turn)
		}
	})
}

func (l *life) advanceHost() (next time.Duration) {
	events := l.inbox
	l.inbox = nil
	for _, e := range events {
		l.host.Handle(e)
	}
	return l.host.Advance()
}

func (r *reactor) turn() {
	l := r.of
	wait := min(r.advance()-l.Now(), time.Hour)
	l.observe()
	if r.busyTurns++; wait > 0 {
		r.busyTurns = 0
	} else if r.busyTurns > maxBusyTurns {
		l.failf("%s spins", l.node.Name)
	}
	work := l.sluggish(l.slowness.work)
	r.busyUntil, l.worked = l.toil.busyUntil(l)+work+l.sluggish(l.slowness.turn), l.worked+work
	if wait < time.Hour {
		r.wake(time.Duration(float64(max(0, wait))/l.rate) + microsecond)
	}
}
