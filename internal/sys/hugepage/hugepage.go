// Package hugepage puts memory of Go's heap, and the program's code, on huge pages, where the system gives them only on
// request. One fault then does for 512, and far fewer lookups miss the TLB.
package hugepage

import (
	"runtime/debug"
	"strings"
	"unsafe"
)

// Make returns a slice of n values, where n is positive. Only whole huge pages within it count.
func Make[T any](n int) []T {
	values := make([]T, n)
	advise(unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), n*int(unsafe.Sizeof(values[0]))))
	return values
}

// PrepareHeap has the heap's next bytes come from huge pages. It uses no memory by itself.
//
// Advice belongs to a mapping, and the runtime maps the heap afresh as it grows. But it never
// unmaps any, and always allocates from the lowest free address. So the heap is grown once, now.
func PrepareHeap(bytes int) Stretch {
	var block strings.Builder // unlike make, which clears all of a block if any of it was ever used
	block.Grow(bytes)
	block.WriteByte(0)
	memory := unsafe.Slice(unsafe.StringData(block.String()), bytes)
	advise(memory)
	s := Stretch{uintptr(unsafe.Pointer(&memory[0])), int64(bytes)}
	debug.FreeOSMemory()
	return s
}

// A Stretch is the addresses that the heap will grow into.
type Stretch struct {
	start uintptr
	bytes int64
}

// Populate has the system provide the pages between two offsets, as far as those are in the stretch. It
// changes no content. It goes a page at a time, as the process can map no memory meanwhile.
func (s Stretch) Populate(from, to int64) {
	for at := max(from, 0) &^ (pageBytes - 1); at < min(to, s.bytes); at += pageBytes {
		populate(s.start+uintptr(at), min(pageBytes, s.bytes-at))
	}
}
