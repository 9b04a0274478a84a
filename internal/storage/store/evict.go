package store

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// This file frees memory. Whoever adds to the cache does that, so there is no goroutine for it.

// An evictor has the hands of a CLOCK for each class. Each goes round all the node's slots, and evicts
// the clean records that nobody has read since it last came by. It leaves leaders' slots alone while followers have any.
type evictor struct {
	busy       sync.Mutex // guards the rest; nobody waits for it
	hands      [classes]hand
	compacting hand
	laps       int // of that
	// compactedWaste is what was left when that last went all the way round, or less if there has been less since.
	compactedWaste int64
}

type hand struct {
	array, slot int
	sweep       table.Sweep
}

// discarded are holds on a slot's records that are yet to be released, as words from table.Clear.
type discarded struct {
	slot  *slot
	words []uint64
}

func (b *budget) enlist(sh *Bank, array []slot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.slots = append(b.slots, array); !slices.Contains(b.banks, sh) {
		b.banks = append(b.banks, sh)
	}
}

// discard has some records freed later. There may be millions, and the caller may be the loop.
func (b *budget) discard(s *slot, words []uint64) {
	if len(words) > 0 {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.discarded.Push(discarded{s, words})
		b.anyDiscarded.Store(true)
	}
}

// freeDiscarded frees a few of those, and reports whether there were any.
func (b *budget) freeDiscarded(wait bool) bool {
	if !b.anyDiscarded.Load() {
		return false
	}
	var d discarded
	b.mu.Lock()
	if b.discarded.Len() > 0 {
		d = b.discarded.Pop()
	}
	b.anyDiscarded.Store(b.discarded.Len() > 0)
	b.mu.Unlock()
	if d.slot == nil {
		return false
	} else if wait {
		d.slot.Lock()
	}
	if wait || d.slot.TryLock() {
		var batch prefetch.Batch
		var refs [4 * aheadRecords]table.Ref
		n := min(len(d.words), len(refs))
		for i := range n {
			if refs[i] = table.RefIn(atomic.LoadUint64(&d.words[i])); refs[i] != 0 {
				refs[i].Expect(&batch, 1)
			}
		}
		batch.Load()
		for _, ref := range refs[:n] {
			if ref != 0 {
				d.slot.Release(nil, ref)
			}
		}
		d.slot.Unlock()
		d.words = d.words[n:]
	}
	b.discard(d.slot, d.words)
	return true
}

// victim returns the class that is furthest over its share, and by how much memory is over the limit.
func (b *budget) victim() (victim class, excessBytes int64) {
	if excessBytes = b.cleanBytes() - b.cleanLimit(); excessBytes <= 0 {
		return 0, 0
	}
	var most int64
	for c := range classes {
		if weighted := b.bytes[c].Load() * weights[hotClass] / weights[c]; weighted > most {
			victim, most = c, weighted
		}
	}
	return victim, min(excessBytes, most)
}

// trim evicts until memory is within the limit, but in at most so many steps, and reports whether
// it need do no more. It passes over slots that are in use, so it never waits. The caller holds no slot's lock.
func (b *budget) trim(steps int) (done bool) {
	for range steps {
		if b.freeDiscarded(false) {
			continue
		}
		c, excessBytes := b.victim()
		if excessBytes <= 0 || !b.busy.TryLock() {
			return true
		}
		b.evictSome(c, excessBytes+min(b.limitBytes/256, 8<<10)) // several records cost little more than one
		b.busy.Unlock()
	}
	return false
}

func (b *budget) evictSome(c class, bytes int64) {
	h := &b.hands[c]
	b.advance(h, b.followerBytes(c, c) > 0, func(s *slot) bool {
		if s.cleanBytes[c] == 0 {
			return false
		} else if c <= listClass {
			s.bank.starved.Store(true)
		}
		keptBytes := max(0, s.cleanBytes[c]-int(bytes))
		return s.sweep(&h.sweep, c, func(at table.Place) bool {
			if !s.Unmark(at) {
				s.evict(at)
			}
			return s.cleanBytes[c] > keptBytes
		})
	})
}

// advance takes a step in a hand's slot, or moves on to the next. It reports whether the hand has come full circle.
func (b *budget) advance(h *hand, onlyFollowers bool, step func(*slot) (more bool)) (round bool) {
	b.mu.Lock()
	arrays := b.slots
	b.mu.Unlock()
	array := arrays[h.array]
	if s := &array[h.slot]; onlyFollowers && s.bank.warm.Load() {
		h.slot = len(array)
	} else if s.TryLock() {
		more := step(s)
		if s.Unlock(); more {
			return false
		}
	}
	if h.slot++; h.slot >= len(array) {
		h.array, h.slot = (h.array+1)%len(arrays), 0
	}
	h.sweep.Restart()
	return h.array == 0 && h.slot == 0
}

// evictionsFor returns how many steps may be taken to make room for new
// bytes: enough to keep up even if most records are of other classes, or get a second chance.
func evictionsFor(addedBytes int) int { return 8 + addedBytes/32 }

// compactingSteps in each second take a few hundredths of a core.
const compactingSteps = 2000

// compact moves records together for as long as the room between them takes memory past its limit by
// some slack, but in at most so many steps. Few pages come free before it has been round all slots.
func (b *budget) compact(slackBytes int64, steps int, breathe func()) {
	h := &b.compacting
	step := func(s *slot) bool {
		return s.sweep(&h.sweep, table.AnyClass, func(at table.Place) bool {
			s.Compact(at)
			return true
		})
	}
	for more, taken := true, 0; more && taken < steps && b.busy.TryLock(); breathe() {
		waste := b.heap.WasteBytes()
		if b.compactedWaste = min(b.compactedWaste, waste); b.laps == 2 { // the first may have been part of one
			b.compactedWaste, b.laps = waste, 0
		}
		more = waste > max(b.unusedBytes(), 0)+slackBytes && waste > b.compactedWaste+b.limitBytes/wasteShare/4
		if more && b.advance(h, false, step) {
			b.laps++
		} else if !more && taken > 0 {
			b.laps = 0
		}
		taken++
		b.busy.Unlock()
	}
}

// tidy does what is too slow for those who add to the cache. Going round a full one takes seconds,
// so it compacts only if waste has got far ahead of TendMemory, which does that a little at a time.
func (b *budget) tidy(breathe func()) {
	for b.freeDiscarded(true) {
		breathe()
	}
	b.compact(b.limitBytes/2, math.MaxInt, breathe)
	const keptBytes = 16 << 20 // which would soon be wanted again
	if !b.repeatable {
		// Giving a page back breaks up its huge page, so idle ones may take what the gaps do not.
		table.ReleaseIdle(max(b.unusedBytes()+b.limitBytes/wasteShare-b.heap.WasteBytes(), keptBytes))
	}
}

// Forget evicts the clean records of a slot that doomed picks, as a lack of memory may at any time.
// It lets a simulation reach every mix of what is in memory and what is not.
func (sh *Bank) Forget(number topology.Slot, doomed func() bool) {
	s := sh.slot(number)
	s.Lock()
	defer s.Unlock()
	var sweep table.Sweep
	for more := true; more; {
		more = s.sweep(&sweep, table.AnyClass, func(at table.Place) bool {
			if at.Ref.Tag() == cleanTag && doomed() {
				s.lose(s.recordAt(at.Ref).space())
				s.evict(at)
			}
			return true
		})
	}
}
