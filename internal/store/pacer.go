package store

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// mergeDepth is how many of a shard's checkpoints pile up before they are merged.
	mergeDepth = 8
	// gentleBytesPerSecond is the speed of a writer that is not behind.
	gentleBytesPerSecond = 16 << 20
	// maxDoublings of that speed leave a writer unpaced.
	maxDoublings = 7
	// Checkpoints never go slower than this many doublings.
	checkpointDoublings = 2
)

// A pacer spreads background writes out. Left alone they go as fast as the disk
// can, and the log's syncs, which every client's write waits for, queue behind them.
type pacer struct{ doublings atomic.Int32 }

func (p *pacer) set(doublings int) { p.doublings.Store(int32(min(max(0, doublings), maxDoublings))) }

// wrote waits until the bytes have taken as long as they should since began.
func (p *pacer) wrote(bytes int, began time.Time) {
	if doublings := p.doublings.Load(); doublings < maxDoublings {
		time.Sleep(time.Duration(bytes)*time.Second/(gentleBytesPerSecond<<doublings) - time.Since(began))
	}
}

// A checkpointPacer lets one checkpoint write at a time, just fast enough that
// checkpoints take up well under half of the time.
type checkpointPacer struct {
	pacer
	mu      sync.Mutex
	endedAt time.Time
	took    time.Duration
}

func (p *checkpointPacer) run(write func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	began, doublings := time.Now(), int(p.doublings.Load())
	if rest := began.Sub(p.endedAt); rest < p.took/2 {
		doublings++
	} else if rest > 2*p.took {
		doublings--
	}
	p.set(max(doublings, checkpointDoublings))
	err := write()
	p.endedAt, p.took = time.Now(), time.Since(began)
	return err
}
