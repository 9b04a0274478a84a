package admission

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// withShards gives a plant many windows, in a process that has room for so many seats.
func (p *plant) withShards(shards, seats int) *plant {
	process := &ProcessWindow{Room: func() int64 { return int64(seats) * seatMemoryBytes }}
	p.shards = make([]Window, shards)
	for i := range p.shards {
		p.shards[i].Process = process
	}
	return p
}

const ample = 1 << 18

func TestAStrainedProcessKeepsItsQueueShortWithAnyNumberOfShards(t *testing.T) {
	for _, shards := range []int{1, 12, 128, 1024} {
		p, s := newPlant(4, 60*ms).withShards(shards, ample), &source{rate: 8}
		p.strain = call.MaxStrain
		p.run(3*time.Second, s)
		p.run(5*time.Second, s)
		if s.expect(t, 4900*4, 60*ms+strainedQueueTime+strainedSlack*ms/4+4*tickTime); shards > 1 && s.refused[Processors] == 0 {
			t.Errorf("with %d shards, the refusals were %v", shards, s.refused)
		}

		s.rate = 2
		p.run(time.Second, s)
		p.run(time.Second, s)
		s.expect(t, s.offered, 60*ms)
	}
}

func TestNothingIsRefusedThatCouldBeServedInTime(t *testing.T) {
	for name, trouble := range map[string]func(p *plant, s *source){
		"every answer is 250 ms late": func(p *plant, _ *source) { p.lag = 250 * ms },
		"the rate trebles on a slow machine": func(p *plant, s *source) {
			p.lag = 100 * ms
			p.run(2*time.Second, s)
			s.rate *= 3
		},
		"the machine stalls": func(p *plant, s *source) {
			capacity := p.capacity
			p.capacity = 0
			if p.run(200*ms, s); s.refused != [Backlog]int{} {
				t.Errorf("in a stall, the refusals were %v", s.refused)
			}
			p.capacity = capacity
		},
	} {
		p, s := newPlant(200, 60*ms).withShards(4, ample), &source{rate: 30}
		p.run(time.Second, s)
		trouble(p, s)
		if p.run(5*time.Second, s); s.refused != [Backlog]int{} {
			t.Errorf("%s: the refusals were %v", name, s.refused)
		}
	}
}

func TestTheProcessWindowClosesAsMemoryRunsShort(t *testing.T) {
	for _, seats := range []int{0, 1000, 4000} {
		p, s := newPlant(1000, 100*ms).withShards(12, seats), &source{rate: 100}
		p.run(2*time.Second, s)
		if underWay := p.shards[0].Process.underWay; underWay > max(seats, trickle) || s.answered < 18*max(seats, trickle) || s.refused[Memory] == 0 {
			t.Errorf("with room for %d, %d are under way and %d answered, and the refusals were %v", seats, underWay, s.answered, s.refused)
		}
	}
}

func TestABulkLoadLeavesOthersMemory(t *testing.T) {
	p, load, others := newPlant(1000, 100*ms).withShards(12, 4000), &source{rate: 100, bulk: true}, &source{rate: 5}
	if p.run(2*time.Second, load, others); others.refused != [Backlog]int{} || load.refused[Memory] == 0 {
		t.Errorf("the others' refusals were %v, and the load's %v", others.refused, load.refused)
	}
}

func TestADeadShardShutsNoOtherOut(t *testing.T) {
	p, healthy, stuck := newPlant(50, 60*ms).withShards(12, ample), &source{rate: 20}, &source{rate: 20, stuck: true, oneUser: true}
	p.strain = call.MaxStrain
	p.run(2*time.Second, healthy)
	p.run(5*time.Second, healthy, stuck)
	healthy.expect(t, healthy.offered, 60*ms)
}

func TestAnAnswerInAnyShardWakesThoseWhoWaitForTheProcess(t *testing.T) {
	p := newPlant(0, 0).withShards(2, trickle)
	var woken counter
	var seats []Seat
	for slot := range topology.Slot(trickle) {
		seat, _ := p.shards[0].Enter(Applicant{Slot: slot}, 0)
		seats = append(seats, seat)
	}
	if _, full := p.shards[1].Enter(Applicant{Waiter: &woken}, 0); full != Memory {
		t.Fatalf("the call met limit %d", full)
	}
	if p.shards[0].Leave(seats[0], ms, Answer{}); woken != 1 || p.shards[1].AnsweredAt() != ms {
		t.Errorf("%d were woken, and the last answer was at %v", woken, p.shards[1].AnsweredAt())
	}
}
