package admission

import (
	"testing"
	"time"
)

// newProcess returns a plant whose capacity is that of its processors, after some time at 60% of that.
func newProcess(capacity int, lag time.Duration) (*plant, *source) {
	p, s := newPlant(capacity, 60*ms).withShards(4, ample), &source{rate: capacity * 6 / 10}
	p.lag, p.shards[0].Process.Full = lag, func() bool { return p.busy > 0.88 }
	p.run(15*time.Second, s)
	return p, s
}

func TestWhatAFloodLetsInIsQuick(t *testing.T) {
	for _, capacity := range []int{5, 20, 100} {
		p, s := newProcess(capacity, 0)
		s.rate = 2 * capacity
		if p.run(600*ms, s); !p.shards[0].Flooded() {
			t.Error("calls may still wait for a seat")
		}
		p.run(2*time.Second, s)
		p.run(10*time.Second, s)
		s.expect(t, 9500*capacity, 100*ms)
		s.rate = capacity * 8 / 10
		p.run(time.Second, s)
		p.run(time.Second, s)
		if s.expect(t, s.offered, p.trip); p.shards[0].Flooded() {
			t.Error("the flood outlasts its load")
		}
	}
}

// Machines that add more than floodDelay to every answer must not be left idle, in a flood or after it.
func TestAFloodOnSlowMachinesCostsLittleThroughput(t *testing.T) {
	for _, c := range []struct{ rate, least int }{{21, 19}, {25, 19}, {60, 19}} {
		p, s := newProcess(20, 120*ms)
		s.rate = c.rate
		p.run(4*time.Second, s)
		p.run(30*time.Second, s)
		s.expect(t, 29_500*c.least, time.Second)
	}
}

func TestRetriesKeepNoFloodGoing(t *testing.T) {
	for _, lag := range []time.Duration{0, 40 * ms, 120 * ms} {
		p, s := newProcess(40, lag)
		s.rate, s.retries = 80, 15
		p.run(3*time.Second, s)
		s.rate = 37
		p.run(10*time.Second, s)
		if p.run(time.Second, s); s.refused != [Backlog]int{} {
			t.Errorf("with answers %v late, the refusals just under capacity were %v", lag, s.refused)
		}
	}
}

func TestAFloodGivesUpOnProcessorsThatOthersFill(t *testing.T) {
	p, s := newProcess(40, 0)
	p.shards[0].Process.Full, p.lag = func() bool { return true }, 120*ms
	s.rate, s.retries = 80, 15
	p.run(time.Second, s)
	s.rate = 32
	p.run(8*time.Second, s)
	if p.run(time.Second, s); s.refused != [Backlog]int{} {
		t.Errorf("the refusals at 80%% of capacity were %v", s.refused)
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
