package store

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// An arena has the records of pending writes. They are released in order, so it can use each chunk again once it is past that.
type arena struct {
	current *chunk // or nil
	room    []byte // what is left of that
	full    ring.Queue[fullChunk]
}

type chunk [16 << 10]byte

type fullChunk struct {
	*chunk
	end uint64 // above the number of any write in it
}

var chunks = sync.Pool{New: func() any { return new(chunk) }}

// take returns an empty slice with room for just so many bytes, for the write with a number.
func (a *arena) take(size int, number uint64) (room []byte) {
	const aheadBytes = 1 << 10
	if size > len(chunk{})/4 {
		return make([]byte, 0, size)
	}
	if size > len(a.room) {
		if a.current != nil {
			a.full.Push(fullChunk{a.current, number})
		}
		a.current = chunks.Get().(*chunk)
		a.room = a.current[:]
	}
	room, a.room = a.room[:0:size], a.room[size:]
	if next := a.room[:min(len(a.room), aheadBytes)]; len(next) > 0 { // the end of which has yet to be loaded
		prefetch.SpanOfSlice(next[max(0, len(next)-size):]).Now()
	}
	return room
}

// release frees the chunks that have only writes before a number. If it poisons them, a test sees any later use.
func (a *arena) release(first uint64, poisons bool) {
	for a.full.Len() > 0 && a.full.Front().end <= first {
		c := a.full.Pop().chunk
		if poisons {
			clear(c[:])
		}
		chunks.Put(c)
	}
}
