package node

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/sys/contention"
	"github.com/homestead-db/homestead/internal/sys/tick"
)

// A machine has processors to spare while less than spareMachine of it is taken.
const spareMachine = 0.8

// idleReadInterval is how seldom an idle process takes the measures that visit every thread or every replica.
const idleReadInterval = 4500 * time.Millisecond

// supply is the latest measure of the processor time that the process gets.
type supply struct {
	latest atomic.Pointer[health.Supply]
	// idle says that the process has used next to none in the last second, and has had few commands.
	idle atomic.Bool
}

// Supply implements host.Env.
func (s *supply) Supply() health.Supply {
	if latest := s.latest.Load(); latest != nil {
		return *latest
	}
	return health.Supply{}
}

// watchSupply measures it every second, until ctx ends.
func (n *node) watchSupply(ctx context.Context) {
	fs, _ := procfs.NewDefaultFS() // without it, nothing counts as withheld
	last, at := contention.Read(fs, os.Getpid()), time.Now()
	var stalls stallGauge
	go stalls.watch(ctx)
	go n.fullness.watch(ctx, fs, &n.reactors.busiest)
	used, commands, busiest := processorTime(), uint64(0), int64(0)
	var withheld, taken float64
	readAt := at
	tick.Every(ctx, time.Second, func() {
		now, usedBefore, commandsBefore, busiestBefore := time.Now(), used, commands, busiest
		used, commands, busiest = processorTime(), n.server.Stats().Commands, n.reactors.busiest.Load()
		unasked := commands-commandsBefore < health.FewCalls
		n.idle.Store(unasked && (used-usedBefore).Seconds() < idleProcessors*now.Sub(at).Seconds())
		if !n.idle.Load() || now.Sub(readAt) > idleReadInterval {
			reading := contention.Read(fs, os.Getpid())
			withheld, taken, last, readAt = reading.WithheldSince(last), reading.TakenSince(last), reading, now
		}
		n.latest.Store(&health.Supply{
			Withheld: withheld, Taken: taken, Unattended: unasked && taken < spareMachine,
			Stalled: stalls.take(now.Sub(at), used-usedBefore),
			Busiest: float64(busiest-busiestBefore) / float64(now.Sub(at)),
		})
		at = now
	})
}
