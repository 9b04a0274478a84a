package node

import (
	"runtime/debug"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMemoryThatTheRuntimeDoesNotKnowOfIsCounted(t *testing.T) {
	const bytes = 256 << 20
	memory, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		t.Fatal(err)
	}
	debug.FreeOSMemory()
	if other := measureHeap(heap{}).otherBytes; other < bytes/4 {
		t.Errorf("%d MiB are counted", other>>20)
	}
	if err := unix.Munmap(memory); err != nil {
		t.Fatal(err)
	}
}
