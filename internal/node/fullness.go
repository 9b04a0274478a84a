package node

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/homestead-db/homestead/internal/sys/contention"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	fullnessInterval = 100 * time.Millisecond
	// fullReactor is the share of its time from which one has none to spare.
	fullReactor = 0.95
)

// fullness says whether the machine or one of the reactors has just been full. It measures that only while it is being asked.
type fullness struct {
	asked     chan struct{}
	fullUntil atomic.Int64
}

func (f *fullness) full() bool {
	select {
	case f.asked <- struct{}{}:
	default:
	}
	return int64(poll.Now()) < f.fullUntil.Load()
}

// watch is given the time at work of whichever reactor was busiest.
func (f *fullness) watch(ctx context.Context, fs procfs.FS, busiest *atomic.Int64) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.asked:
		}
		machine, busy, began := contention.ReadMachine(fs, os.Getpid()), busiest.Load(), poll.Now()
		time.Sleep(fullnessInterval)
		taken, now := contention.ReadMachine(fs, os.Getpid()).TakenSince(machine), poll.Now()
		if taken > fullMachine || float64(busiest.Load()-busy) > fullReactor*float64(now-began) {
			f.fullUntil.Store(int64(now + 3*fullnessInterval))
		} else {
			f.fullUntil.Store(0)
		}
	}
}
