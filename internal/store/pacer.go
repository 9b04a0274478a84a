package store

import (
	"sync/atomic"
	"time"
)

const (
	// mergeDepth is how many of a shard's checkpoints pile up before they are merged.
	mergeDepth = 8
	// gentleBytesPerSecond is the speed of a compaction that is not behind.
	gentleBytesPerSecond = 16 << 20
	// maxDoublings of that speed leave a compaction unpaced.
	maxDoublings = 7
)

// A pacer spreads compactions out. Left alone they write as fast as the disk can,
// and the log's syncs, which every write waits for, queue behind them. Each layer
// of checkpoints beyond mergeDepth doubles their speed, so they always keep up.
type pacer struct{ doublings atomic.Int32 }

func (p *pacer) setDepth(layers int) {
	p.doublings.Store(int32(min(max(0, layers-mergeDepth), maxDoublings)))
}

// release lets compactions finish as soon as they can.
func (p *pacer) release() { p.doublings.Store(maxDoublings) }

// wrote waits for as long as the bytes should take. A nil pacer never waits.
func (p *pacer) wrote(bytes int) {
	if p == nil {
		return
	}
	if doublings := p.doublings.Load(); doublings < maxDoublings {
		time.Sleep(time.Duration(bytes) * time.Second / (gentleBytesPerSecond << doublings))
	}
}
