package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// Servers observes the processes of the store under test.
type Servers interface {
	// Usage returns their memory, and the CPU time used since any fixed moment.
	Usage(ctx context.Context) results.Usage
	// Totals returns their counts since any fixed moment.
	Totals(ctx context.Context) results.Totals
	// Ready reports whether all of a region's nodes are in full service, if that
	// can be known.
	Ready(ctx context.Context, region int) (ready, known bool)
	// Saving returns a count of bytes that changes for as long as they are saving
	// earlier writes.
	Saving(ctx context.Context) float64
	// LocalProcesses returns the ids of those that run on this host.
	LocalProcesses() []int
}

// observe records what the generator and the servers use while the measurement lasts.
func (r *run) observe(ctx context.Context) error {
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	before := ownCPUTime()
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { r.observeSteal(ctx) })
	if r.Servers != nil && r.leads() {
		watching.Go(func() { r.observeServers(ctx) })
		watching.Go(func() { r.observeWrites(ctx) })
	}
	err := r.sleepUntil(ctx, r.timeline.end())
	r.recording.GeneratorCPUSeconds = (ownCPUTime() - before).Seconds()
	return err
}

func (r *run) observeServers(ctx context.Context) {
	first, before, timed := r.Servers.Usage(ctx), r.Servers.Totals(ctx), timingsOf(ctx, r.Servers)
	r.eachSecond(ctx, func() {
		usage := r.Servers.Usage(ctx)
		usage.CPUSeconds -= first.CPUSeconds
		r.recording.Usage = append(r.recording.Usage, usage)
	})
	r.recording.Totals = r.Servers.Totals(ctx).Since(before)
	r.recording.Timings = timingsOf(ctx, r.Servers).Since(timed)
}

func (r *run) observeSteal(ctx context.Context) {
	last, known := stolenSeconds()
	r.eachSecond(ctx, func() {
		if now, ok := stolenSeconds(); known && ok {
			r.recording.Stolen, last = append(r.recording.Stolen, now-last), now
		}
	})
}

// eachSecond calls sample at the end of each second of the measurement.
func (r *run) eachSecond(ctx context.Context, sample func()) {
	for at := time.Duration(0); at < r.timeline.end(); sample() {
		if at = min(at+time.Second, r.timeline.end()); r.sleepUntil(ctx, at) != nil {
			return
		}
	}
}

func ownCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
