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

func (s *Script) take(q quota, call Call) bool {
	return (call.Partition == nil || !s.overruns.resting(call.Partition)) && q.take(call.Patience)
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
	if mark.Load() == hash && (longTime.full() || largeHeap.full() || s.overruns.resting(call.Partition)) {
		time.Sleep(call.Patience)
		return ErrBusy
	}
	mark.CompareAndSwap(hash, 0)
	err := run()
	if errors.Is(err, ErrBusy) {
		mark.Store(hash)
	} else if errors.Is(err, ErrTime) || errors.Is(err, ErrMemory) {
		s.overruns.note(call.Partition)
	}
	return err
}

// overruns are the last two times that a script met a limit. A client with a bug sends it again and again,
// and each run holds a core, or sets off the collector. So after two close together it gets no quota for a while.
// If both were in one partition, or the script has ever finished, the data may be the cause, and other partitions go on.
type overruns struct {
	last     atomic.Pointer[[2]overrun]
	finished atomic.Bool
}

type overrun struct {
	at        time.Time
	partition uint64 // its hash
}

const runawayRest = 4 * time.Second

func (r *overruns) note(partition []byte) {
	both := [2]overrun{{time.Now(), maphash.Bytes(seed, partition)}}
	if last := r.last.Load(); last != nil {
		both[1] = last[0]
	}
	r.last.Store(&both)
}

func (r *overruns) resting(partition []byte) bool {
	last := r.last.Load()
	if last == nil || time.Since(last[0].at) >= runawayRest || last[0].at.Sub(last[1].at) >= 2*runawayRest {
		return false
	}
	own := maphash.Bytes(seed, partition)
	return own == last[0].partition || own == last[1].partition || last[0].partition != last[1].partition && !r.finished.Load()
}
