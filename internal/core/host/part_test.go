package host

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/router"
)

// newDivided returns a host whose second part has shard 1.
func newDivided(t *testing.T) *lonely {
	l := newLonely(t)
	l.move(1, 1)
	l.run(time.Millisecond)
	clear(l.woken[:])
	return l
}

func (l *lonely) move(shard topology.Shard, part int) {
	l.host.Handle(Exclusive(func() { l.host.Move(shard, part) }))
}

// amidATurn does something while the second part is in the middle of one.
func (l *lonely) amidATurn(t *testing.T, meanwhile func()) {
	done := false
	l.submit(1, func(*call.Call) {
		meanwhile()
		clear(l.woken[:])
		done = true
	})
	for end := l.now + 2*call.Timeout; !done; {
		l.now += tickInterval
		if l.host.Advance(); l.now > end {
			t.Fatal("the call never ended")
		}
		l.host.Part(1).Advance()
	}
}

func TestAPartThatTakesNoTurnHoldsUpOnlyItsOwnShards(t *testing.T) {
	l, own, others := newDivided(t), 0, 0
	if l.submit(1, func(*call.Call) { own++ }); l.woken != [...]bool{false, true, false} {
		t.Fatalf("a call for the second part woke %v", l.woken)
	}
	l.submit(2, func(*call.Call) { others++ })
	for end := l.now + 2*call.Timeout; l.now < end; {
		l.now = l.host.Advance()
	}
	if own != 0 || others != 1 {
		t.Fatalf("%d of its calls have ended, and %d of another part's", own, others)
	}
	if l.run(tickInterval); own != 1 {
		t.Errorf("%d of its calls ended once it took a turn", own)
	}
}

func TestAShardTakesItsMailAndItsTimersAlong(t *testing.T) {
	l := newDivided(t)
	var ended []int
	for i := range 4 {
		l.submit(1, func(*call.Call) { ended = append(ended, i) })
		if i == 1 {
			l.host.Advance()
		}
		clear(l.woken[:])
		if l.move(1, i%2); i%2 == 1 && !l.woken[1] {
			t.Fatal("its new part was not woken")
		}
	}
	for end := l.now + 2*call.Timeout; l.now < end; {
		l.now = min(l.host.Part(1).Advance(), end)
	}
	if !slices.Equal(ended, []int{0, 1, 2, 3}) {
		t.Errorf("calls %v ended", ended)
	}
}

func TestAPartWithNoShardWantsNoTurn(t *testing.T) {
	l := newDivided(t)
	l.submit(1, func(*call.Call) {})
	l.run(tickInterval)
	l.move(1, 0)
	if l.run(2 * tickInterval); l.host.Part(1).Advance() != never {
		t.Error("it does")
	}
}

func TestAWriteWaitsOnlyForARoundThatIsGathering(t *testing.T) {
	l := newDivided(t)
	p := l.host.Part(1)
	p.round.owedUntil = l.now + time.Second
	for _, c := range []struct {
		kind         call.Kind
		leads, waits bool
	}{{call.Write, true, true}, {call.Write, false, false}, {call.Read, true, false}} {
		request := call.Request{Kind: c.kind, Slot: l.host.cfg.Cluster.SlotsOf(1).First}
		for _, arrive := range []func(){
			func() { l.host.Submit(l.host.Prepare(&call.Call{Request: request})) },
			func() {
				l.host.Route([]Event{{from: 1, shard: 1, message: &router.Dispatch{Call: call.Call{Request: request}}}})
			},
		} {
			if beat := p.Advance(); beat > l.now+maxWidth {
				t.Fatalf("the part wants no turn for %v", beat-l.now)
			}
			l.host.shards[1].report.leads, l.woken[1] = c.leads, false
			arrive()
			if l.host.Flush(); l.woken[1] == c.waits || l.woken[0] || len(l.host.shards[1].mail) != 1 {
				t.Errorf("%+v woke %v, or is not in its mailbox", c, l.woken)
			}
		}
	}
}

func TestAWriteThatComesAsTheBeatsEndIsNotLeftWaiting(t *testing.T) {
	l := newDivided(t)
	p := l.host.Part(1)
	p.gathering.Store(true)
	l.host.shards[1].report.leads = true
	l.host.shards[1].post(Task(func() { l.submit(1, func(*call.Call) {}) }))
	if next := p.Advance(); next > l.now {
		t.Errorf("it waits %v", next-l.now)
	}
}

func TestExclusiveWorkWaitsForTurnsAndLetsNoMoreBegin(t *testing.T) {
	l, done := newDivided(t), false
	l.amidATurn(t, func() {
		l.host.Handle(Exclusive(func() { done = true }))
		l.host.Advance()
	})
	if done || !l.woken[0] {
		t.Fatal("it ran beside a turn, or the host was not woken for it")
	}
	spent := l.host.Spent(1)
	l.host.shards[1].post(Task(func() {}))
	if l.host.Part(1).Advance(); l.host.Spent(1) != spent {
		t.Fatal("another turn began")
	}
	clear(l.woken[:])
	if l.host.Advance(); !done || !l.woken[1] {
		t.Error("it has yet to run, or the part that was turned away was not woken")
	}
}

// The log's upkeep is exclusive, and comes more often than a lease lasts.
func TestALongTurnDoesNotStopOtherPartsWhileExclusiveWorkWaitsForIt(t *testing.T) {
	l, done, ran := newDivided(t), false, 0
	l.move(2, 2)
	third := l.host.Part(2)
	l.amidATurn(t, func() {
		l.host.Handle(Exclusive(func() { done = true }))
		l.host.shards[2].post(Task(func() { ran++ }))
		for end := l.now + idleTickInterval/2; l.now < end; {
			l.now = max(min(l.host.Advance(), third.Advance(), end), l.now)
		}
	})
	if done || ran != 1 {
		t.Fatal("the work ran beside a turn, or the third part took none")
	}
	l.host.shards[2].post(Task(func() { ran++ }))
	third.Advance()
	if l.host.Advance(); !done || ran != 1 {
		t.Error("once the long turn had ended, the work did not come first")
	}
}

func TestNoShardRunsBetweenALeapAndTheNextEra(t *testing.T) {
	l, ran := newDivided(t), 0
	era := l.host.clock.Era()
	l.amidATurn(t, func() {
		l.slept = time.Minute
		l.host.shards[1].post(Task(func() { ran++ }))
		l.host.shards[2].post(Task(func() { ran++ }))
		l.host.Advance()
	})
	if l.host.Part(1).Advance(); ran > 0 || l.host.clock.Era() != era {
		t.Fatalf("%d shards ran, or an era began amid a turn", ran)
	}
	if l.run(time.Millisecond); ran != 2 || l.host.clock.Era() == era {
		t.Errorf("after the turn, %d shards ran, or no era began", ran)
	}
}

func TestAPartThatIsFirstToSeeALeapLeavesItToTheHost(t *testing.T) {
	l := newDivided(t)
	l.slept = time.Minute
	l.host.shards[1].post(Task(func() { t.Error("its shard ran") }))
	if l.host.Part(1).Advance(); !l.woken[0] {
		t.Error("the host was not woken")
	}
}

func TestAnyPartsLatenessStrainsTheHost(t *testing.T) {
	l := newDivided(t)
	l.submit(1, func(*call.Call) {})
	for range 10 {
		l.host.Part(1).Advance()
		for end := l.now + 2*idleTickInterval; l.now < end; {
			l.now = l.host.Advance()
		}
	}
	if strain := l.host.Strain(); strain < call.MaxStrain/2 {
		t.Errorf("its strain is %d", strain)
	}
}

// It may be a write that has lain in a socket past its deadline, on a clock that stood still.
func TestMailFromAfterALeapWaitsForTheNextEra(t *testing.T) {
	l, ran := newDivided(t), 0
	l.move(2, 1)
	l.run(time.Millisecond)
	era := l.host.clock.Era()
	l.host.shards[1].post(Task(func() {
		l.slept = time.Minute
		l.host.shards[2].post(Task(func() {
			if ran++; l.host.clock.Era() == era {
				t.Error("a turn that began before the leap has taken it")
			}
		}))
	}))
	l.host.shards[2].post(Task(func() {}))
	if l.run(2 * tickInterval); ran != 1 {
		t.Errorf("it was taken %d times", ran)
	}
}
