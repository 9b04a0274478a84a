package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// A rented machine has a speed of its own, and loses time in spells: to its host, and to its node's compactions.
type rented struct {
	*process
	speed             float64
	theft, compaction spells
}

// spells come at random, and last for a half to one and a half of their mean length.
type spells struct {
	length, gap  time.Duration
	begins, ends time.Duration
}

func (s *spells) during(random *rand.Rand, now time.Duration, value float64) float64 {
	if now >= s.ends {
		s.begins = now + time.Duration(random.ExpFloat64()*float64(s.gap))
		s.ends = s.begins + time.Duration((0.5+random.Float64())*float64(s.length))
	}
	if now < s.begins {
		return 0
	}
	return value
}

// demand is the share of its capacity that a machine needs for so many leads. Four take as much as following eight does.
func (m *rented) demand(load float64, leads int) float64 {
	return load * float64(4+leads) / 8 / m.speed
}

// A rentalReport has the share of the calls that a region's nodes had no time for, and the same had no lead moved.
type rentalReport struct {
	refused, refusedIfFixed float64
	handovers, mostLeads    int
}

// rent runs a region of four leads a node on such machines. At a load of 1, one of speed 1 has no time to spare.
func (w *world) rent(region topology.Region, span time.Duration, load float64, speeds ...float64) (r rentalReport) {
	const step = 20 * millisecond
	var machines []*rented
	for i, p := range w.nodesIn(region) {
		machines = append(machines, &rented{p, speeds[i], spells{length: 10 * second, gap: 50 * second}, spells{length: 5 * second, gap: 25 * second}})
	}
	users, random := map[topology.Shard]string{}, newRandom(uint64(100*load))
	for shard := range topology.Shard(w.shards) {
		users[shard] = w.userIn(region, shard)
	}
	clear(w.coverage)
	for now := time.Duration(0); now < span; now += step {
		for _, m := range machines {
			led, stolen, upkeep := m.led(), m.theft.during(random, now, 0.35), m.compaction.during(random, now, 0.2)/m.speed
			refused := func(leads int) float64 {
				return max(0, 1-(1-stolen-upkeep)/m.demand(load, leads)) * float64(leads) / float64(w.shards) / float64(span/step)
			}
			r.refused, r.refusedIfFixed, r.mostLeads = r.refused+refused(len(led)), r.refusedIfFixed+refused(4), max(r.mostLeads, len(led))
			// A node can use half of its machine, and the network's software then takes a further 30%.
			used := min(m.demand(load, len(led))+upkeep, 1-stolen)
			m.life.supply = health.Supply{Withheld: stolen, Taken: stolen + 0.8*used, Strained: refused(len(led)) > 0}
			m.life.worked += time.Duration(used / 2 * float64(step) * float64(len(m.life.reactors)))
			if stalls := random.IntN(40) == 0; stalls && stolen > 0 && !m.silent() {
				w.after(140*millisecond, w.pause(m.process))
			}
			for _, shard := range led {
				w.read(m.process, users[shard], history.Bounded)
			}
		}
		w.run(step)
	}
	r.handovers = w.coverage[handover]
	return r
}

// All nodes are saturated by turns, so moves gain little or nothing unless some machines are slower.
func TestLeadsMoveOnlyWhereThatHelpsARegionAtItsLimit(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it simulates minutes")
	}
	for name, c := range map[string]struct {
		load, refusals float64 // as a share of those if no lead moved
		speeds         []float64
		handovers      int
	}{
		"equal machines":   {1.05, 1.05, slices.Repeat([]float64{1}, 6), 16},
		"unequal machines": {0.8, 0.8, []float64{1, 0.7, 1.4, 1, 0.8, 1.3}, 60},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := wideLayout(6, 24)
			l.regions = 2
			playOn(t, l, 1, func(w *world) {
				w.run(10 * second)
				r := w.rent(usEast, 150*second, c.load, c.speeds...)
				t.Logf("%+v", r)
				w.expect(r.handovers <= c.handovers && r.refused <= c.refusals*r.refusedIfFixed, "%+v", r)
				w.toilFor(30*second, usEast, 0, func(*process) health.Supply { return health.Supply{} })
				w.expect(slices.Max(w.leads(usEast)) == 4, "without the load, the leads are %v", w.leads(usEast))
			})
		})
	}
}

func TestLeadsFleeOnlyTheFirstOfSomeBriefSpells(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(3, 6), 1, func(w *world) {
		w.run(10 * second)
		victim := w.nodesIn(usEast)[0]
		starve := func(span time.Duration, share float64) {
			w.toilFor(span, usEast, 0.02, func(p *process) (s health.Supply) {
				if p == victim {
					s.Withheld = share
				}
				return s
			})
		}
		clear(w.coverage)
		for range 3 {
			starve(8*second, 0.5)
			starve(14*second, 0)
			w.expect(w.coverage[handover] == 4 && len(victim.led()) == 2, "after %d handovers the leads are %v", w.coverage[handover], w.leads(usEast))
		}
		starve(26*second, 0.5)
		w.expect(len(victim.led()) == 0, "in a long spell the leads are %v", w.leads(usEast))
	})
}

// Every node uses as much of its processors, but the slow machine has none left. One lead fewer is within its means.
func TestASlowMachineThatCannotKeepUpGivesALeadAway(t *testing.T) {
	t.Parallel()
	playOn(t, wideLayout(3, 12), 1, func(w *world) {
		w.run(10 * second)
		slow := w.nodesIn(usEast)[0]
		clear(w.coverage)
		w.toilFor(20*second, usEast, 0.1, func(p *process) health.Supply {
			if p == slow && len(p.led()) > 3 {
				return health.Supply{Taken: 0.85, Strained: true}
			}
			return health.Supply{Taken: 0.7}
		})
		w.expect(len(slow.led()) == 3 && w.coverage[handover] == 1, "after %d handovers the leads are %v", w.coverage[handover], w.leads(usEast))
	})
}

// The region has one lead more than it can carry, and that costs its whole share wherever it goes.
func TestALeadThatFitsNowhereIsNotPassedRound(t *testing.T) {
	t.Parallel()
	l := wideLayout(3, 12)
	l.regions = 2
	playBug(t, "a-lead-that-fits-nowhere", l, "passed round", func(w *world) {
		w.run(10 * second)
		slow := w.nodesIn(usEast)[0]
		clear(w.coverage)
		const span, step = 60 * second, 10 * millisecond
		for range span / step {
			for _, p := range w.nodesIn(usEast) {
				led := p.led()
				excess := len(led) - 4
				if p == slow {
					excess++
				}
				p.life.supply = health.Supply{Taken: 0.78 + 0.1*float64(excess), Strained: excess > 0}
				p.life.worked += step / 10 * time.Duration(len(led)*len(p.life.reactors))
				for _, shard := range led {
					w.read(p, w.userIn(usEast, shard), history.Bounded)
				}
			}
			w.run(step)
		}
		handovers := w.coverage[handover]
		w.expect(handovers <= int(span/(2*second)), "%d handovers did not wait for the last to show", handovers)
		w.expect(handovers <= 6, "leads were passed round %d times", handovers)
	})
}
