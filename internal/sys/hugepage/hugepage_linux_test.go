package hugepage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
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

var garbage []byte

func peakKiB() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return usage.Maxrss
}

// It rests on how the runtime maps its heap, which a release of Go may change.
func TestLaterAllocationsComeFromThePreparedHeap(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	// The block will begin on pages that have been used.
	garbage = make([]byte, 16<<20)
	garbage = nil
	runtime.GC()
	before := peakKiB()
	if PrepareHeap(256 << 20); peakKiB()-before > 64<<10 {
		t.Errorf("preparing took %d KiB", peakKiB()-before)
	}
	var blocks [128][]byte
	for i := range blocks {
		blocks[i] = make([]byte, 1<<20)
	}
	for i := 32; i < len(blocks); i += 8 { // the first fill older gaps
		if !advised(t, uintptr(unsafe.Pointer(&blocks[i][0]))) {
			t.Fatalf("megabyte %d is on small pages", i)
		}
	}
}

func resident(memory []byte) bool {
	var state byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), 1, uintptr(unsafe.Pointer(&state)))
	return errno == 0 && state&1 != 0
}

func TestPopulatingProvidesOnlyItsPagesAndChangesNone(t *testing.T) {
	memory, err := Map(8 * pageBytes)
	if err != nil {
		t.Fatal(err)
	}
	if unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel cannot populate")
	}
	memory[3*pageBytes] = 7
	Stretch{uintptr(unsafe.Pointer(&memory[0])), 6 * pageBytes}.Populate(2*pageBytes+1, 100*pageBytes)
	for page := 1; page < 8; page++ {
		if got := resident(memory[page*pageBytes:]); got != (page >= 2 && page < 6) {
			t.Errorf("page %d is resident: %v", page, got)
		}
	}
	if memory[3*pageBytes] != 7 {
		t.Error("a page has lost its content")
	}
}
