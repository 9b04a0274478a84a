package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for huge pages under the addresses that the heap is going
// to grow into. Nearly every lookup in the caches misses the TLB otherwise, which
// costs most in a virtual machine. The runtime has no setting for this, but the
// advice outlives the allocation that it was given for, which is never touched.
func preferHugePages(heapBytes int64) {
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // only advice
	runtime.GC()
}
