// Package apportion shares jobs among as few workers as can carry them.
//
// The jobs stand in a line, and each worker gets a stretch of it. So jobs that are listed
// together stay together, and a change of load moves only those near the ends of stretches. Only if
// no such cut is good enough do single jobs go wherever there is room.
//
// The jobs at the head of the line cost more apart than together. The first worker keeps them all if it can.
// If not, those of them that are linked go to the other end of the line, where the last worker keeps them if it can.
package apportion

import "slices"

// A load is a share of one worker's time. The journal has the trials, in reactors.md and flat-profile.md.
const (
	// A worker with more than high is relieved, if that takes at least gain off it.
	high, gain = 0.88, 0.08
	// Then as many are used as leaves each with up to aim.
	aim = 0.7
	// Fewer are used if, on average over calmUpdates, they would have had up to calm. That is near to high,
	// as jobs cost less once they are together.
	calm, calmUpdates = 0.82, 40
	// A trifle is not worth a worker, even to relieve one that has a large job.
	trifle = 0.02
)

// A Balancer says which worker is to do each job. Worker 0 always has job 0, and at first all others.
type Balancer struct {
	head, most    int
	loads         []float64 // smoothed
	linked        []bool    // by job of the head
	owners        []int
	trial         []int
	means         []float64 // since the last change or review
	sums, largest []float64 // by worker: see weigh
	updates       int       // likewise
}

// New returns a balancer for some jobs, of which so many are the line's head, and up to some workers.
func New(jobs, head, workers int) *Balancer {
	return &Balancer{
		head: head, most: workers, loads: make([]float64, jobs), owners: make([]int, jobs), trial: make([]int, jobs), means: make([]float64, jobs),
		linked: make([]bool, head), sums: make([]float64, workers), largest: make([]float64, workers),
	}
}

// Link says whether a job of the head, other than the first, is one of those that cost most apart.
func (b *Balancer) Link(job int, linked bool) { b.linked[job] = linked }

// Owners returns each job's worker. It holds until the next Update.
func (b *Balancer) Owners() []int { return b.owners }

// Workers returns how many have jobs.
func (b *Balancer) Workers() int { return count(b.owners) }

func count(owners []int) int { return slices.Max(owners) + 1 }

// Update takes each job's load since the last call, and reports whether any is to move.
func (b *Balancer) Update(loads []float64) (changed bool) {
	b.updates++
	for job, load := range loads {
		b.loads[job] += (load - b.loads[job]) / 3
		b.means[job] += (load - b.means[job]) / float64(b.updates)
	}
	if changed = b.relieve() || b.updates >= calmUpdates && b.merge(); changed {
		copy(b.owners, b.trial)
	}
	if changed || b.updates >= calmUpdates {
		b.updates = 0
	}
	return changed
}

// relieve and merge report whether they have made a trial that is worth adopting.
func (b *Balancer) relieve() bool {
	peak := b.peak(b.owners)
	if peak <= high {
		return false
	}
	b.divide(b.loads, min(max(b.Workers(), b.fill(b.loads, aim)), b.most))
	for moves := 0; moves < len(b.trial) && b.peak(b.trial) > aim+gain && b.level(); {
		moves++
	}
	return b.peak(b.trial) <= peak-gain
}

func (b *Balancer) merge() bool {
	needed, parted := b.fill(b.means, calm), count(b.owners[:b.kept(b.means)]) > 1 || b.linksParted()
	if needed > b.Workers() || needed == b.Workers() && !parted {
		return false
	}
	b.divide(b.means, needed)
	return b.peak(b.trial) <= high
}

// kept returns how many jobs the first worker is to have, however that loads it.
func (b *Balancer) kept(loads []float64) int {
	var sum float64
	for _, load := range loads[:b.head] {
		sum += load
	}
	if sum > aim+gain {
		return 1
	}
	return b.head
}

// block returns the load of the linked jobs, or zero if they are not to stay together at the end of the line.
func (b *Balancer) block(loads []float64) (sum float64) {
	for job, linked := range b.linked {
		if linked {
			sum += loads[job]
		}
	}
	if sum > aim+gain || b.kept(loads) == b.head {
		return 0
	}
	return sum
}

func (b *Balancer) linksParted() bool {
	first := slices.Index(b.linked, true)
	for job, linked := range b.linked {
		if linked && b.owners[job] != b.owners[first] {
			return b.block(b.means) > 0
		}
	}
	return false
}

func (b *Balancer) isLinked(job int) bool { return job < b.head && b.linked[job] }

func (b *Balancer) peak(owners []int) float64 {
	_, load := b.weigh(owners)
	return load
}

// weigh sums each worker's loads. It returns the busiest, apart from those that nothing can be taken from.
func (b *Balancer) weigh(owners []int) (busiest int, load float64) {
	clear(b.sums)
	clear(b.largest)
	for job, worker := range owners {
		b.sums[worker], b.largest[worker] = b.sums[worker]+b.loads[job], max(b.largest[worker], b.loads[job])
	}
	for worker, sum := range b.sums {
		if sum > max(load, b.largest[worker]+trifle) {
			busiest, load = worker, sum
		}
	}
	return busiest, load
}

// level gives the trial's idlest worker the job that brings it nearest to the busiest, and reports whether any did.
func (b *Balancer) level() bool {
	busiest, load := b.weigh(b.trial)
	idlest := slices.Index(b.sums, slices.Min(b.sums[:min(count(b.trial)+1, b.most)]))
	chosen, relief, block := 0, 0.0, b.block(b.loads)
	for job := b.kept(b.loads); job < len(b.trial); job++ {
		if r := min(b.loads[job], load-b.sums[idlest]-b.loads[job]); b.trial[job] == busiest && r > relief && (block == 0 || !b.isLinked(job)) {
			chosen, relief = job, r
		}
	}
	if chosen > 0 {
		b.trial[chosen] = idlest
	}
	return chosen > 0
}

// divide makes the trial as even as it can be, with up to some workers.
func (b *Balancer) divide(loads []float64, workers int) {
	least, enough := 0.0, trifle
	for _, load := range loads {
		enough += load
	}
	for enough-least > trifle/4 {
		if middle := (least + enough) / 2; b.fill(loads, middle) <= workers {
			enough = middle
		} else {
			least = middle
		}
	}
	b.fill(loads, enough)
}

// fill makes a trial in which each worker takes jobs up to a load, and returns how many that takes.
func (b *Balancer) fill(loads []float64, capacity float64) (workers int) {
	var worker int
	var sum, largest float64
	take := func(load float64, mayCut bool) {
		if sum, largest = sum+load, max(largest, load); mayCut && sum > max(capacity, largest+trifle) {
			worker, sum, largest = worker+1, load, load
		}
	}
	kept, block := b.kept(loads), b.block(loads)
	for job, load := range loads {
		if job < kept || !b.isLinked(job) {
			take(load, job >= kept)
			b.trial[job] = worker
		}
	}
	take(block, block > 0)
	for job := kept; job < b.head; job++ {
		if b.linked[job] {
			if block == 0 {
				take(loads[job], true)
			}
			b.trial[job] = worker
		}
	}
	return count(b.trial)
}
