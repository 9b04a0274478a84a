// Package pool recycles the buffers that a log's entries arrive and are proposed in, which are most of what a
// busy node would otherwise allocate.
//
// A buffer has one owner, or is shared through a Ref. To forget one is always safe, as the collector then takes it,
// so only the common paths give theirs back. To use one after that is not, and tests check for it: see PoisonVariable.
package pool

import (
	"math/bits"
	"os"
	"sync"
	"testing"
)

const (
	leastBits, mostBits = 6, 21
	// Each doubling has 1<<stepBits sizes.
	stepBits = 2
	classes  = (mostBits-leastBits)<<stepBits + 1

	// MaxBytes is the size of the largest buffer that is recycled.
	MaxBytes = 1 << mostBits
	// maxIdleBytes carry a busy node from one round to the next.
	maxIdleBytes = 16 << 20
)

// PoisonVariable in the environment makes a process do as tests do: it overwrites each buffer that is given back,
// and never hands it out again. So whatever still reads one fails, and in the same way each time.
const PoisonVariable = "HOMESTEAD_POISON"

const poison = 0xdb

var shared = pool{poisons: testing.Testing() || os.Getenv(PoisonVariable) != "", limitBytes: maxIdleBytes}

// Get returns a buffer of some length, which may hold anything.
func Get(length int) []byte { return shared.get(length) }

// Clone returns a buffer with the same bytes.
func Clone(b []byte) []byte { return append(Get(len(b))[:0], b...) }

// Put takes a buffer that nothing will use again, up to its capacity. It need not have come from Get.
func Put(b []byte) { shared.put(b) }

// Limit lowers the bytes that may lie idle, as far as MaxBytes.
func Limit(bytes int) {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	shared.limitBytes = min(max(bytes, MaxBytes), maxIdleBytes)
}

type pool struct {
	poisons bool

	mu         sync.Mutex
	idle       [classes][][]byte
	idleBytes  int
	limitBytes int
	hand       int // the class that is next to make room
}

// classOf returns the least class that has room for some bytes, and its size.
func classOf(bytes int) (class, size int) {
	last := uint(max(bytes, 1<<leastBits) - 1)
	shift := bits.Len(last) - stepBits - 1
	steps := int(last>>shift) + 1
	return (shift+stepBits-leastBits-1)<<stepBits + steps, steps << shift
}

// fits reports whether a buffer is of some class.
func fits(b []byte) (class int, ok bool) {
	class, size := classOf(cap(b))
	return class, size == cap(b) && size <= MaxBytes
}

func (p *pool) get(length int) []byte {
	if length > MaxBytes {
		return make([]byte, length)
	}
	class, size := classOf(length)
	p.mu.Lock()
	b := p.take(class)
	p.mu.Unlock()
	if b == nil {
		if b = make([]byte, size); p.poisons {
			spoil(b)
		}
	}
	return b[:length]
}

// take returns the buffer that was used last, and so is likeliest to be in some cache.
func (p *pool) take(class int) (b []byte) {
	if idle := p.idle[class]; len(idle) > 0 {
		last := len(idle) - 1
		b, idle[last], p.idle[class] = idle[last], nil, idle[:last]
		p.idleBytes -= cap(b)
	}
	return b
}

func (p *pool) put(b []byte) {
	class, ok := fits(b)
	if !ok {
		return
	} else if p.poisons {
		spoil(b[:cap(b)])
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// The classes make room in turn, so sizes that are no longer asked for give way.
	for p.idleBytes += cap(b); p.idleBytes > p.limitBytes; p.hand = (p.hand + 1) % classes {
		p.take(p.hand)
	}
	p.idle[class] = append(p.idle[class], b)
}

func spoil(b []byte) {
	b[0] = poison
	for n := 1; n < len(b); n *= 2 {
		copy(b[n:], b[:n])
	}
}
