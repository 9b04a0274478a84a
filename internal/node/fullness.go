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
	var machine contention.Reading
	var busy int64
	var readAt time.Duration
	read := func() { machine, busy, readAt = contention.ReadMachine(fs, os.Getpid()), busiest.Load(), poll.Now() }
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.asked:
		}
		if readAt == 0 || poll.Now()-readAt > fullnessInterval/10 { // or else the last will do, as one takes 0.4 ms
			read()
		}
		before, busyBefore, began := machine, busy, readAt
		time.Sleep(fullnessInterval)
		if read(); machine.TakenSince(before) > fullMachine || float64(busy-busyBefore) > fullReactor*float64(readAt-began) {
			f.fullUntil.Store(int64(readAt + 3*fullnessInterval))
		} else {
			f.fullUntil.Store(0)
		}
	}
}
