package hugepage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// advised reports whether the kernel has been asked for huge pages at an address.
func advised(t *testing.T, address uintptr) bool {
	return strings.Contains(mappingField(t, address, "VmFlags:"), " hg")
}

// mappingField returns what the kernel says of the mapping that has an address.
func mappingField(t *testing.T, address uintptr, name string) string {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var within bool
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			within = from <= address && address < to
		} else if within && strings.HasPrefix(line, name) {
			return strings.TrimSpace(line[len(name):])
		}
	}
	return ""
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

func TestTheTextIsTheMappingThatHasTheCode(t *testing.T) {
	from, to := text()
	if code := reflect.ValueOf(runtime.GC).Pointer(); code < from || code >= to {
		t.Fatalf("the runtime is at %x, and the text from %x to %x", code, from, to)
	}
	if flags := mappingField(t, to-1, "VmFlags:"); !strings.Contains(flags, "ex") || strings.Contains(flags, "wr") {
		t.Errorf("the text's flags are %q", flags)
	}
}

func TestCollapsingTakesOnlyWholePagesAndChangesNone(t *testing.T) {
	const pages = 4
	content, path := bytes.Repeat([]byte("some code"), pages*pageBytes/8), t.TempDir()+"/program"
	file, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	for piece := range slices.Chunk(content, 4096) { // as a copy is written, which leaves it on small pages
		_, failure := file.Write(piece)
		err = errors.Join(err, failure)
	}
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		file, err = os.Open(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	memory, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE)
	if err != nil {
		t.Skip("no program can run from this folder:", err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	start := uintptr(unsafe.Pointer(&memory[0]))
	if err := unix.Madvise(memory[:pageBytes], unix.MADV_COLLAPSE); err != nil || mappingField(t, start, "FilePmdMapped:") != "2048 kB" {
		t.Skip("this kernel cannot collapse a page of that file:", err)
	}
	if err := collapse(start+pageBytes+1, start+pages*pageBytes-1); errors.Is(err, unix.EINVAL) {
		t.Fatal(err)
	} else if err != nil {
		t.Skip("the kernel has no huge page to spare:", err)
	}
	if got := mappingField(t, start, "FilePmdMapped:"); got != "4096 kB" {
		t.Errorf("%s are on huge pages, where the first and the third should be", got)
	}
	if !bytes.Equal(memory, content) {
		t.Error("the file's content has changed")
	}
}
