package apportion

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// nodeHead is the peers and the shards.
const nodeHead = 7

// node returns the loads of peers, two leaders among four followers, and 64 groups of clients, which add up to a total.
func node(total float64) []float64 {
	loads := append([]float64{0.1, 0.2, 0.05, 0.05, 0.2, 0.05, 0.05}, slices.Repeat([]float64{0.3 / 64}, 64)...)
	for job := range loads {
		loads[job] *= total
	}
	return loads
}

// steady gives a balancer the same loads for some updates, and returns how many moved a job.
func steady(b *Balancer, loads []float64, updates int) (changes int) {
	for range updates {
		if b.Update(loads) {
			changes++
		}
	}
	return changes
}

func TestWorkersFollowTheLoadUpAtOnceAndDownSlowly(t *testing.T) {
	b := New(len(node(0)), nodeHead, 32)
	if steady(b, node(0.65), 100) > 0 {
		t.Fatal("jobs moved under a load that one worker can carry")
	}
	if steady(b, node(2), 3); b.peak(b.owners) > high || b.Workers() > 5 {
		t.Fatalf("in a burst, the busiest of %d workers has %.2f", b.Workers(), b.peak(b.owners))
	}
	if steady(b, node(0.3), calmUpdates/2); b.Workers() == 1 {
		t.Fatal("a short lull took the workers away")
	}
	if steady(b, node(0.3), 2*calmUpdates); b.Workers() != 1 {
		t.Errorf("%d workers stay", b.Workers())
	}
}

func TestAJobThatFillsAWorkerGetsOneToItselfAndCallsForNoMore(t *testing.T) {
	loads := node(0.3)
	loads[1] = 0.95
	b := New(len(loads), nodeHead, 32)
	steady(b, loads, 10)
	if owners := b.Owners(); owners[0] == owners[1] || owners[3] == owners[1] || b.Workers() > 3 || steady(b, loads, 200) > 0 {
		t.Errorf("the workers are %v, or they keep changing", owners)
	}
}

// No cut of the line leaves the clients more than two workers.
func TestSmallJobsFillTheRoomBesideLargeOnes(t *testing.T) {
	loads := slices.Concat([]float64{0.2}, slices.Repeat([]float64{0.55, 0.05}, 6), slices.Repeat([]float64{2.2 / 64}, 64))
	b := New(len(loads), 13, 8)
	steady(b, loads, 3*calmUpdates)
	if peak := b.peak(b.owners); peak > 0.88 || steady(b, loads, 200) > 0 {
		t.Errorf("the busiest worker has %.2f, or the jobs keep moving", peak)
	}
}

func TestAnySteadyLoadSettlesOnTheWorkersThatThereAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		loads, most, scale := make([]float64, 1+random.IntN(80)), 1+random.IntN(8), random.Float64()
		var total float64
		for job := range loads {
			loads[job] = float64(random.IntN(2)) * scale * random.Float64() * random.Float64()
			total += loads[job]
		}
		b := New(len(loads), 1+random.IntN(len(loads)), most)
		for job := 1; job < b.head; job++ {
			b.Link(job, random.IntN(3) == 0)
		}
		steady(b, loads, 3*calmUpdates)
		if changes := steady(b, loads, 2*calmUpdates); changes > 0 || b.Workers() > most || b.owners[0] != 0 {
			t.Fatalf("with %d workers for %.2f there were %d more changes, to %v", most, loads, changes, b.owners)
		}
		if peak := b.peak(b.owners); peak > max(high, total/float64(most)+slices.Max(loads)+gain) {
			t.Fatalf("with %d workers for %.2f the busiest has %.2f", most, loads, peak)
		}
	}
}

func TestTheHeadIsPartedOnlyWhileItIsTooMuchForOneWorker(t *testing.T) {
	b := New(len(node(0)), nodeHead, 2)
	for _, step := range []struct {
		total  float64
		parted bool
	}{{1, false}, {1.6, true}, {1, false}} {
		steady(b, node(step.total), 3*calmUpdates)
		if head := b.Owners()[:nodeHead]; b.Workers() != 2 || count(head) > 1 != step.parted {
			t.Errorf("at a load of %v, there are %d workers, and the head's are %v", step.total, b.Workers(), head)
		}
	}
}

func TestLinkedJobsLeaveTheHeadTogether(t *testing.T) {
	b, loads := New(len(node(0)), nodeHead, 8), node(1.6)
	for _, leaders := range [][2]int{{1, 4}, {2, 4}} {
		for job := range nodeHead {
			b.Link(job, slices.Contains(leaders[:], job))
		}
		loads[1], loads[leaders[0]] = loads[leaders[0]], loads[1]
		steady(b, loads, 3*calmUpdates)
		for job, worker := range b.Owners()[:nodeHead] {
			if want := b.Workers() - 1; b.linked[job] && worker != want || !b.linked[job] && worker != 0 {
				t.Fatalf("with jobs %v linked, the head's workers are %v, of %d", leaders, b.Owners()[:nodeHead], b.Workers())
			}
		}
	}
}
