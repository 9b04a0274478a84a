package node

import (
	gauges "runtime/metrics"

	"github.com/homestead-db/homestead/internal/sys/hugepage"
)

const (
	// The heap's pages are provided for so many looks ahead, but for at most maxAheadBytes.
	looksAhead, maxAheadBytes = 3, 64 << 20
	// leastAheadBytes are all that an idle node would ask for, and are left to their faults.
	leastAheadBytes = 2 << 20
	// strayBytes allow for large objects that fit no gap, and for what is allocated during a collection.
	strayBytes = 8 << 20
)

// A frontier has the system provide the pages that the heap is about to grow into. Otherwise a reactor is the first to touch
// each, and stands still while that is cleared: for over 4 ms, if a virtual machine's host has to provide it too.
type frontier struct {
	stretch   hugepage.Stretch
	below     int64 // the heap that there was before the stretch
	allocated int64 // ever, as of the last look
}

// An extent is how much of its memory the heap has in use, and with its gaps, and how much more it may use before it is collected.
type extent struct{ used, held, room, allocated int64 }

func measureExtent() extent {
	samples := []gauges.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	gauges.Read(samples)
	bytes := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	used := bytes(0) + bytes(1) + bytes(2)
	return extent{used: used, held: used + bytes(3), room: max(bytes(4)-bytes(0), 0), allocated: bytes(5)}
}

func newFrontier(heapBytes int) *frontier {
	f := &frontier{stretch: hugepage.PrepareHeap(heapBytes)}
	e := measureExtent()
	f.below, f.allocated = e.held, e.allocated
	return f
}

// advance is one look. It may take a tenth of a second.
func (f *frontier) advance() {
	e := measureExtent()
	f.stretch.Populate(e.held-strayBytes-f.below, f.reach(e)-f.below)
}

// reach returns how large the heap may soon be, or zero if it hardly changes.
func (f *frontier) reach(e extent) int64 {
	ahead := min(looksAhead*(e.allocated-f.allocated), maxAheadBytes)
	if f.allocated = e.allocated; ahead < leastAheadBytes {
		return 0
	}
	return max(e.held, e.used+min(ahead, e.room)) + strayBytes
}
