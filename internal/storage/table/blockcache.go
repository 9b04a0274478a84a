package table

import "github.com/homestead-db/homestead/internal/sys/prefetch"

// A BlockCache has some free blocks of one heap, for one goroutine at a time. That then seldom takes the
// heap's locks, and reuses first the block that it freed last, which the processor still has.
// The zero value is empty. A nil one has the heap serve each request.
type BlockCache struct {
	counts [sizeClasses]uint8
	stacks [sizeClasses][2 * maxRefill]Ref
}

const maxRefill, refillBytes = 8, 8 << 10

// nextBytes of the block that will be taken next are loaded ahead.
const nextBytes = 1 << 10

// refill returns how many blocks go to or from a BlockCache at a time.
func (c sizeClass) refill() uint8 { return uint8(min(max(refillBytes/blockBytes[c], 1), maxRefill)) }

func (c *BlockCache) take(h *Heap, class sizeClass) Ref {
	if c == nil {
		var one [1]Ref
		h.take(class, one[:])
		return one[0]
	}
	n, stack := &c.counts[class], &c.stacks[class]
	if *n == 0 {
		*n = class.refill()
		h.take(class, stack[:*n])
	}
	if *n--; *n > 0 {
		prefetch.SpanOfSlice(stack[*n-1].first(min(int(blockBytes[class]), nextBytes))).Now()
	}
	return stack[*n]
}

func (c *BlockCache) give(h *Heap, class sizeClass, ref Ref) {
	if c == nil {
		h.give(class, []Ref{ref})
		return
	}
	n, stack := &c.counts[class], &c.stacks[class]
	if half := class.refill(); *n == 2*half {
		h.give(class, stack[:half])
		*n = uint8(copy(stack[:], stack[half:*n]))
	}
	stack[*n] = ref
	*n++
}

// Flush gives a cache's blocks back to the heap.
func (h *Heap) Flush(c *BlockCache) {
	for class, n := range c.counts {
		if c.counts[class] = 0; n > 0 {
			h.give(sizeClass(class), c.stacks[class][:n])
		}
	}
}
