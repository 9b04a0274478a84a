package store

import (
	"math/bits"
	"sync"
)

// Memtables are a third of all that a node allocates. Readers keep their records for as long as they
// like, so only the collector knows when most are free. But nobody reads a follower. So a slot notes
// when it lends its memtables to a reader, and the chunks of one that it never has are used again.

const (
	minChunkBits = 7
	// One part in spareShare of the memory may be spare chunks, up to what a checkpoint or two free.
	spareShare    = 32
	maxSpareBytes = 48 << 20
)

// spareChunks are empty, and their sizes are powers of two.
type spareChunks struct {
	mu         sync.Mutex
	bySize     [offsetBits][][]byte
	bytes      int64
	limitBytes int64
}

// take returns an empty chunk with room for need bytes. Chunks grow with what the slot already
// holds, so that quiet slots waste little.
func (s *spareChunks) take(need, heldBytes int) []byte {
	power := max(bits.Len(uint(max(2*need, heldBytes/4)))-1, minChunkBits)
	if power >= offsetBits {
		return make([]byte, 0, max(need, maxChunkBytes))
	}
	var chunk []byte
	s.mu.Lock()
	if spare := s.bySize[power]; len(spare) > 0 {
		last := len(spare) - 1
		chunk, spare[last], s.bySize[power] = spare[last], nil, spare[:last]
		s.bytes -= 1 << power
	}
	s.mu.Unlock()
	if chunk == nil {
		chunk = make([]byte, 0, 1<<power)
	}
	return chunk
}

// reuse takes the chunks of a memtable that has been retired, unless it was ever lent.
func (s *spareChunks) reuse(m *memtable) {
	if m == nil || m.lent {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i <= len(m.sealed) && s.bytes < s.limitBytes; i++ {
		// The cache may have kept one of the largest.
		if chunk := m.chunk(i); cap(chunk) < maxChunkBytes {
			power := bits.Len(uint(cap(chunk))) - 1
			s.bySize[power], s.bytes = append(s.bySize[power], chunk[:0]), s.bytes+int64(cap(chunk))
		}
	}
}

// lend comes before anything that may use the slot's records once it has let go of its lock.
func (s *slot) lend() {
	if s.active.lent = true; s.frozen != nil {
		s.frozen.lent = true
	}
}
