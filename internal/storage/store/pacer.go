package store

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A writer that is not behind rests for so many doublings of the time that it
	// writes. Checkpoints free memory and the log, whereas compactions can wait.
	checkpointDoublings = 3
	compactionDoublings = 8
	// maxRest keeps one stalled write from holding up those after it.
	maxRest = 250 * time.Millisecond
	// spellTime is how long background work keeps a processor.
	spellTime = time.Millisecond
)

// A pacer makes background writes yield to the log, whose syncs every client's write
// waits for. After each, it rests for a multiple of the time that the write took.
// It thus takes a small share of any disk, and all but stops while one is congested.
type pacer struct {
	gentle int // doublings
	// behind says how far the writer has fallen behind. Each step halves its rests.
	behind  func() int
	hurried *atomic.Bool
}

// doublings returns how long to rest, as a power of two. Zero means not at all.
func (p pacer) doublings() int {
	if p.hurried.Load() {
		return 0
	}
	return p.gentle - min(max(0, p.behind()), p.gentle)
}

func (p pacer) rest(wrote time.Duration) {
	if doublings := p.doublings(); doublings > 0 {
		time.Sleep(min(wrote<<doublings, maxRest))
	} else {
		runtime.Gosched() // this thread was watching the sockets, and another must take that over
	}
}

// writeBytes returns the size of the next write. A small one leaves the log's next
// sync little to queue behind. But a congested disk serves its writers in turn, so
// one that must catch up needs large ones.
func (p pacer) writeBytes() int {
	if p.doublings() == 0 {
		return 1 << 20
	}
	return 256 << 10
}

// newSpell sleeps after each spellTime of work. The runtime would let the work run for
// 20 ms at a time, and a yield alone does not make it look at the sockets.
func (p *pebbleBase) newSpell() (breathe func()) {
	began := time.Now()
	return func() {
		if time.Since(began) > spellTime {
			time.Sleep(spellTime / 4)
			began = time.Now()
		}
	}
}

// Hurry ends the pacing of checkpoints and compactions, for a node that is stopping.
func (s *Store) Hurry() { s.hurried.Store(true) }

// SetBehind says how urgent the shard's outstanding checkpoint is, from zero to one.
func (sh *Shard) SetBehind(share float64) { sh.behind.Store(int32(share * checkpointDoublings)) }

// checkpointsBehind is the most that any shard is. Checkpoints are written one at a
// time, so each holds up the others.
func (s *Store) checkpointsBehind() (most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.shards {
		most = max(most, int(sh.behind.Load()))
	}
	return most
}
