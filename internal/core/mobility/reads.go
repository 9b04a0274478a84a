package mobility

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// readTick, about 67 ms, is the unit of time on the read path.
	readTick = 1 << 26 * time.Nanosecond

	// askInterval is how often a region asks for a partition that it reads, and
	// returnAskInterval the same for one that it handed off.
	askInterval       = 3 * time.Second
	returnAskInterval = 3 * readTick
	// asksPerTick holds a cell to about 1,000 requests a second.
	asksPerTick = 64

	// Reads may move one partition to a region for every moveInterval that passes,
	// and one for every writesPerMove that the cell takes. So the allowance grows
	// with the traffic that brings travellers, but not with an export's reads.
	moveInterval  = 500 * time.Millisecond
	writesPerMove = 64
	// savedMoves can build up. The last reservedMoves are kept for partitions that
	// are asked for twice, as a traveller's are and an export's are not.
	savedMoves    = 64
	reservedMoves = 32
)

// readTable holds a fingerprint and a time, 16 bits each: of the last read of a
// partition that is homed here, or the last request for one that is not.
type readTable []atomic.Uint32

func (t readTable) note(hash uint64, now time.Duration) {
	i, fingerprint := locate(hash, len(t))
	if entry := uint32(fingerprint)<<16 | uint32(uint16(now/readTick)); t[i].Load() != entry {
		t[i].Store(entry)
	}
}

func (t readTable) within(hash uint64, d, now time.Duration) bool {
	i, fingerprint := locate(hash, len(t))
	entry := t[i].Load()
	return uint16(entry>>16) == fingerprint && time.Duration(uint16(now/readTick)-uint16(entry))*readTick < d
}

// askLimit holds a tick, and in its low byte the requests made during that tick.
type askLimit struct{ state atomic.Uint64 }

// allow counts a request, unless this tick has had its share. A goroutine that
// loses a race is turned down too: its next read asks again.
func (l *askLimit) allow(now time.Duration) bool {
	old := l.state.Load()
	current := max(old, uint64(now/readTick)<<8)
	return uint8(current) < asksPerTick && l.state.CompareAndSwap(old, current+1)
}

// moveBudget limits the moves that reads cause, with a token bucket per region.
type moveBudget struct {
	writes int64
	spent  [topology.MaxRegions]int64
}

func (b *moveBudget) spend(to topology.Region, useReserve bool, now time.Duration) bool {
	earned := savedMoves + int64(now/moveInterval) + b.writes/writesPerMove
	spent := max(b.spent[to], earned-savedMoves)
	if left := earned - spent; left <= 0 || left <= reservedMoves && !useReserve {
		return false
	}
	b.spent[to] = spent + 1
	return true
}

// Expect is a hint that a partition is about to be read.
func (p *Policy) Expect(b *prefetch.Batch, hash uint64) {
	i, _ := locate(hash, len(p.reads))
	prefetch.Value(b, &p.reads[i])
}

// ExpectWrite is Expect for Write.
func (p *Policy) ExpectWrite(b *prefetch.Batch, hash uint64) { prefetch.Slice(b, p.uses.setOf(hash)) }
