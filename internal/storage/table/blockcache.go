package table

import "github.com/homestead-db/homestead/internal/sys/prefetch"

// A BlockCache has some free blocks of one heap, for one goroutine at a time. That then seldom takes the
// heap's locks, and reuses first the block that it freed last, which the processor still has.
// The zero value is empty. A nil one has the heap serve each request.
type BlockCache struct {
	counts   [sizeClasses]uint8
	expected [sizeClasses]uint8 // since the last was taken
	stacks   [sizeClasses][2 * maxRefill]Ref
}

const maxRefill, refillBytes = 8, 8 << 10

// refill returns how many blocks go to or from a BlockCache at a time.
func (c sizeClass) refill() uint8 { return uint8(min(max(refillBytes/blockBytes[c], 1), maxRefill)) }

// fill puts more blocks under those that it has, of which there are at most a refill.
func (c *BlockCache) fill(h *Heap, class sizeClass) {
	stack, more := &c.stacks[class], class.refill()
	copy(stack[more:], stack[:c.counts[class]])
	h.take(class, stack[:more])
	c.counts[class] += more
}

// Expect adds to a batch up to so many bytes of the block that a record is likely to get, after those that are already expected.
func (c *BlockCache) Expect(h *Heap, batch *prefetch.Batch, recordBytes, bytes int) {
	class := classFor(recordBytes)
	if n := c.counts[class]; c.expected[class] >= n && n <= class.refill() {
		c.fill(h, class)
	}
	if c.expected[class] < c.counts[class] {
		c.expected[class]++
		batch.Bytes(c.stacks[class][c.counts[class]-c.expected[class]].first(min(int(blockBytes[class]), headerBytes+recordBytes, bytes)))
	}
}

func (c *BlockCache) take(h *Heap, class sizeClass) Ref {
	if c == nil {
		var one [1]Ref
		h.take(class, one[:])
		return one[0]
	}
	if c.expected[class] = 0; c.counts[class] == 0 {
		c.fill(h, class)
	}
	c.counts[class]--
	return c.stacks[class][c.counts[class]]
}

func (c *BlockCache) give(h *Heap, ref Ref) {
	class := *ref.page().size()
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
