// Package apportion shares jobs among as few workers as can carry them.
//
// The jobs stand in a line, and each worker gets a stretch of it. So jobs that are listed
// together stay together, and a change of load moves only those near the ends of stretches.
package apportion

// A load is a share of one worker's time. The journal has the trials, in reactors.md.
const (
	// A worker with more than high is relieved, if that takes at least gain off it.
	high, gain = 0.8, 0.08
	// Then as many are used as leaves each with up to aim.
	aim = 0.65
	// Fewer are used if, on average over calmUpdates, they would have had up to calm. That is near to high,
	// as jobs cost less once they are together.
	calm, calmUpdates = 0.72, 40
	// A trifle is not worth a worker, even to relieve one that has a large job.
	trifle = 0.02
)

// A Balancer says which worker is to do each job. Worker 0 always has job 0, and at first all others.
type Balancer struct {
	most    int
	loads   []float64 // smoothed
	owners  []int
	trial   []int
	means   []float64 // since the last change or review
	updates int       // likewise
}

// New returns a balancer for some jobs, and up to some workers.
func New(jobs, workers int) *Balancer {
	return &Balancer{most: workers, loads: make([]float64, jobs), owners: make([]int, jobs), trial: make([]int, jobs), means: make([]float64, jobs)}
}

// Owners returns each job's worker. It holds until the next Update.
func (b *Balancer) Owners() []int { return b.owners }

// Workers returns how many have jobs.
func (b *Balancer) Workers() int { return count(b.owners) }

func count(owners []int) int { return owners[len(owners)-1] + 1 }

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
	return b.peak(b.trial) <= peak-gain
}

func (b *Balancer) merge() bool {
	needed := b.fill(b.means, calm)
	if needed >= b.Workers() {
		return false
	}
	b.divide(b.means, needed)
	return b.peak(b.trial) <= high
}

// peak returns the most that any worker has, apart from those that nothing can be taken from.
func (b *Balancer) peak(owners []int) (peak float64) {
	var sum, largest float64
	for job, load := range b.loads {
		if job > 0 && owners[job] != owners[job-1] {
			sum, largest = 0, 0
		}
		if sum, largest = sum+load, max(largest, load); sum > largest+trifle {
			peak = max(peak, sum)
		}
	}
	return peak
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
	for job, load := range loads {
		if sum, largest = sum+load, max(largest, load); sum > max(capacity, largest+trifle) {
			worker, sum, largest = worker+1, load, load
		}
		b.trial[job] = worker
	}
	return count(b.trial)
}
