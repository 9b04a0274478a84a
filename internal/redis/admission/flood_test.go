package admission

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

// newProcess returns a plant whose capacity is that of its processors, after some time at 60% of that.
func newProcess(capacity int, lag time.Duration) (*plant, *source) {
	p, s := newPlant(capacity, 60*ms).withShards(4, ample), &source{rate: capacity * 6 / 10}
	p.lag, p.shards[0].Process.Full = lag, func() bool { return p.busy > 0.88 }
	p.run(3*time.Second, s)
	return p, s
}

func TestWhatAFloodLetsInIsQuick(t *testing.T) {
	for _, capacity := range []int{5, 20, 200} {
		p, s := newProcess(capacity, 0)
		s.rate = 2 * capacity
		if p.run(1500*ms, s); !p.shards[0].Flooded() {
			t.Error("calls may still wait for a seat")
		}
		p.run(2*time.Second, s)
		p.run(10*time.Second, s)
		s.expect(t, 9900*capacity, 100*ms)
		s.rate = capacity * 95 / 100
		p.run(time.Second, s)
		p.run(time.Second, s)
		if s.expect(t, s.offered, p.trip); p.shards[0].Flooded() {
			t.Error("the flood outlasts its load")
		}
	}
}

// Machines that add more than floodDelay to every answer must not be left idle, in a flood or after it.
func TestAFloodOnSlowMachinesCostsLittleThroughput(t *testing.T) {
	for _, c := range []struct{ rate, least int }{{21, 20}, {25, 19}, {60, 19}} {
		p, s := newProcess(20, 120*ms)
		s.rate = c.rate
		p.run(4*time.Second, s)
		p.run(30*time.Second, s)
		s.expect(t, 29_500*c.least, time.Second)
		s.rate = 19
		p.run(2*time.Second, s)
		p.run(time.Second, s)
		s.expect(t, s.offered, time.Second)
	}
}

// crowd makes the processors full for good, and every answer later than the pace aims for.
func (p *plant) crowd() {
	p.shards[0].Process.Full, p.lag = func() bool { return true }, 80*ms
}

func TestRetriesKeepNoFloodGoing(t *testing.T) {
	p, s := newProcess(40, 0)
	p.crowd()
	s.rate, s.retries = 80, 40
	if p.run(3*time.Second, s); !p.shards[0].Flooded() {
		t.Fatal("there is no flood")
	}
	s.rate = 34
	p.run(6*time.Second, s)
	if p.run(time.Second, s); s.refused != [Backlog]int{} {
		t.Errorf("the refusals at 85%% of capacity were %v", s.refused)
	}
}

// Its load doubles, and half of that is stuck until it has taken the lanes over. It is slow for 3.5 s.
func TestAStandInThatCanCarryItsLoadIsNotPaced(t *testing.T) {
	p, own := newProcess(40, 0)
	own.rate, own.retries = 18, 20
	p.run(20*time.Second, own)
	p.crowd()
	guests := &source{rate: 18, retries: 20, stuck: true}
	for i := range 100 {
		if guests.stuck, p.capacity = i < 15, 40; i < 35 {
			p.capacity = 20
		}
		if p.run(100*ms, own, guests); p.shards[0].Flooded() {
			t.Fatalf("there is a flood after %d ms", 100*i)
		}
	}
}

func TestCallersThatWaitForTheirAnswersAreNoFlood(t *testing.T) {
	p, s := newProcess(20, 0)
	s.rate, s.window = 100, 5000
	if p.run(10*time.Second, s); s.refused != [Backlog]int{} {
		t.Errorf("the refusals were %v", s.refused)
	}
}

func TestAStallOnFullProcessorsIsNoFlood(t *testing.T) {
	p, s := newProcess(20, 0)
	p.shards[0].Process.Full, p.capacity = func() bool { return true }, 0
	if p.run(400*ms, s); p.shards[0].Flooded() {
		t.Error("it is one as the stall ends")
	}
	p.capacity = 20
	if p.run(3*time.Second, s); s.refused[Processors] > 0 {
		t.Errorf("the refusals were %v", s.refused)
	}
}

// Its capacity is what it was, but each answer is later than a strained process allows.
func TestARobbedMachineKeepsItsThroughput(t *testing.T) {
	for _, rate := range []int{19, 26, 40} {
		p, s := newProcess(20, 0)
		s.rate, s.retries = 19, 20
		p.run(3*time.Second, s)
		p.crowd()
		s.rate, p.lag, p.strain = rate, 170*ms, call.MaxStrain
		p.run(20*time.Second, s)
		p.run(4*time.Second, s)
		s.expect(t, 3900*19, 500*ms)
	}
}

// The least pace leaves a delay that no pace can shorten. Only if that is short is the rest of the queue worth cutting.
func TestAPaceDoesNotStayAtItsLeastInVain(t *testing.T) {
	for lag, longest := range map[time.Duration]time.Duration{80 * ms: 200 * ms, 200 * ms: time.Second} {
		p, s := newProcess(20, 0)
		p.crowd()
		s.rate, p.lag = 40, lag
		p.run(5*time.Second, s)
		p.run(30*time.Second, s)
		s.expect(t, 29_500*20, longest)
	}
}
