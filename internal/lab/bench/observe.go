package bench

import (
	"context"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// Servers observes the processes of the store under test.
type Servers interface {
	// Usage returns their memory, and the CPU time used since any fixed moment.
	Usage(ctx context.Context) results.Usage
	// Mobility returns their counts since any fixed moment, or nil if unknown.
	Mobility(ctx context.Context) *results.Mobility
	// Ready reports whether all of a region's nodes are in full service, if that
	// can be known.
	Ready(ctx context.Context, region int) (ready, known bool)
}

// observe records what the generator and the servers use while the measurement lasts.
func (r *run) observe(ctx context.Context) error {
	if err := r.sleepUntil(ctx, 0); err != nil {
		return err
	}
	before := ownCPUTime()
	if r.Servers != nil && r.leads() {
		r.observeServers(ctx)
	}
	err := r.sleepUntil(ctx, r.timeline.end())
	r.recording.GeneratorCPUSeconds = (ownCPUTime() - before).Seconds()
	return err
}

func (r *run) observeServers(ctx context.Context) {
	first, before := r.Servers.Usage(ctx), r.Servers.Mobility(ctx)
	for at := time.Duration(0); at < r.timeline.end(); {
		at = min(at+time.Second, r.timeline.end())
		if r.sleepUntil(ctx, at) != nil {
			return
		}
		usage := r.Servers.Usage(ctx)
		usage.CPUSeconds -= first.CPUSeconds
		r.recording.Usage = append(r.recording.Usage, usage)
	}
	if after := r.Servers.Mobility(ctx); before != nil && after != nil {
		r.recording.Mobility = &results.Mobility{Moves: after.Moves - before.Moves, Hops: after.Hops - before.Hops}
	}
}

func ownCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
