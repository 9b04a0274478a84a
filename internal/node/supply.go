package node

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/sys/contention"
)

// A machine has processors to spare while less than spareMachine of it is taken.
const spareMachine = 0.8

// supply is the latest measure of the processor time that the process gets.
type supply struct{ latest atomic.Pointer[health.Supply] }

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
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		reading, now := contention.Read(fs, os.Getpid()), time.Now()
		usedBefore, commandsBefore, busiestBefore, taken := used, commands, busiest, reading.TakenSince(last)
		used, commands, busiest = processorTime(), n.server.Stats().Commands, n.reactors.busiest.Load()
		n.latest.Store(&health.Supply{
			Withheld: reading.WithheldSince(last), Taken: taken,
			Unattended: commands-commandsBefore < health.FewCalls && taken < spareMachine,
			Stalled:    stalls.take(now.Sub(at), used-usedBefore),
			Busiest:    float64(busiest-busiestBefore) / float64(now.Sub(at)),
		})
		last, at = reading, now
	}
}
