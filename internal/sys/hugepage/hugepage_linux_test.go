package hugepage

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"
)

// advised reports whether the kernel has been asked for huge pages at an address.
func advised(t *testing.T, address uintptr) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var within bool
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			within = from <= address && address < to
		} else if within && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

// It rests on how the runtime maps its heap, which a release of Go may change.
func TestLaterAllocationsComeFromThePreparedHeap(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	PrepareHeap(256 << 20)
	var blocks [128][]byte
	for i := range blocks {
		blocks[i] = make([]byte, 1<<20)
	}
	for i := 8; i < len(blocks); i += 8 { // the first may fill older gaps
		if !advised(t, uintptr(unsafe.Pointer(&blocks[i][0]))) {
			t.Fatalf("megabyte %d is on small pages", i)
		}
	}
}
