package script

import (
	"cmp"
	"errors"
	"hash/maphash"
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

// A quota has a place for each run that may have something at once.
type quota chan struct{}

var (
	largeHeap = make(quota, 1)
	// longTime leaves half of the turns for expensive calls to others.
	longTime = make(quota, min(max(1, runtime.GOMAXPROCS(0)/4), 4))
)

func (q quota) take(patience time.Duration) bool {
	select {
	case q <- struct{}{}:
		return true
	default: // or a timer that is already due could win over a free place
	}
	select {
	case q <- struct{}{}:
		return true
	case <-time.After(cmp.Or(patience, math.MaxInt64)):
		return false
	}
}

func (q quota) leave() { <-q }

func (q quota) full() bool { return len(q) == cap(q) }

// turnedAway has hashes of the calls that have lately got ErrBusy. They are sent again and again,
// and each would use up shortTime only to be told the same.
var (
	turnedAway [1024]atomic.Uint64
	seed       = maphash.MakeSeed()
)

// unlessBusy makes a run, unless it is known to need a quota and one is still full.
func (s *Script) unlessBusy(call Call, run func() error) error {
	hash := maphash.String(seed, s.SHA) ^ maphash.Bytes(seed, call.Partition)
	mark := &turnedAway[hash%uint64(len(turnedAway))]
	if mark.Load() == hash && (longTime.full() || largeHeap.full()) {
		time.Sleep(call.Patience)
		return ErrBusy
	}
	mark.CompareAndSwap(hash, 0)
	err := run()
	if errors.Is(err, ErrBusy) {
		mark.Store(hash)
	}
	return err
}
