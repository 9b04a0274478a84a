package host

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/health"
)

// sendAway gives shard 1 a call, and returns the run that the driver takes for it.
func (l *lonely) sendAway(t *testing.T, done func(*call.Call)) (work, comeBack func()) {
	l.taker = func(w, d func()) { work, comeBack, l.taker = w, func() { l.host.Handle(Task(d)) }, nil }
	l.submit(1, done)
	if l.host.Advance(); work == nil {
		t.Fatal("no run was offered")
	}
	return work, comeBack
}

func TestAShardThatIsAwayHoldsUpOnlyItsOwnMail(t *testing.T) {
	l, own, others := newLonely(t), 0, 0
	work, comeBack := l.sendAway(t, func(*call.Call) { own++ })
	l.submit(1, func(*call.Call) { own++ })
	l.submit(2, func(*call.Call) { others++ })
	if l.run(2 * call.Timeout); own != 0 || others != 1 {
		t.Fatalf("%d of its calls have ended, and %d of another shard's", own, others)
	}
	work()
	comeBack()
	if l.run(call.Timeout); own != 2 {
		t.Errorf("%d of its calls ended once it was back", own)
	}
}

func TestExclusiveWorkWaitsForShardsAndLetsNoMoreLeave(t *testing.T) {
	l, done := newLonely(t), false
	work, comeBack := l.sendAway(t, func(*call.Call) {})
	l.host.Handle(Exclusive(func() { done = true }))
	l.taker = func(_, _ func()) { t.Fatal("another shard left") }
	l.submit(2, func(*call.Call) {})
	if l.run(time.Second); done {
		t.Fatal("it ran beside a shard")
	}
	l.taker = nil
	work()
	comeBack()
	if l.host.Advance(); !done {
		t.Error("it has yet to run")
	}
}

func TestNoShardRunsBetweenALeapAndTheNextEra(t *testing.T) {
	l := newLonely(t)
	work, comeBack := l.sendAway(t, func(*call.Call) {})
	era := l.host.clock.Era()
	l.slept = time.Minute
	l.submit(2, func(*call.Call) {})
	if ran := l.run(time.Second); len(ran) > 0 || l.host.clock.Era() != era {
		t.Fatalf("shards %v ran, or an era began while one was away", ran)
	}
	if work(); l.host.shards[1].calls.Len() != 1 {
		t.Fatal("the shard that was away took its call")
	}
	comeBack()
	if ran := l.run(time.Second); len(ran) != 2 || l.host.clock.Era() == era {
		t.Errorf("once it was back, shards %v ran, or no era began", ran)
	}
}

// A shard that is away sends no heartbeat.
func TestAStrainedHostKeepsItsShardsForALeaseAfterOneCameBackLate(t *testing.T) {
	for _, strained := range []bool{true, false} {
		l := newLonely(t)
		work, comeBack := l.sendAway(t, func(*call.Call) {})
		l.run(2 * idleTickInterval)
		l.host.strain = health.StrainGauge{}
		for at := l.now - time.Second; strained && at < l.now; at += idleTickInterval {
			l.host.strain.Turned(idleTickInterval, at)
		}
		work()
		comeBack()
		l.host.Advance()
		leaves := func(shard topology.Shard) (left bool) {
			l.taker = func(_, _ func()) { left, l.taker = true, nil }
			l.submit(shard, func(*call.Call) {})
			l.host.Advance()
			l.taker = nil
			return left
		}
		if leaves(2) == strained {
			t.Errorf("strained is %v, and so is whether a shard left", strained)
		}
		if l.run(2 * timing.LeaderLease); !leaves(3) {
			t.Errorf("with strained %v, no shard leaves any more", strained)
		}
	}
}
