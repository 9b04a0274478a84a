package hugepage

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// CollapseText moves the program's code to huge pages, if the kernel can. It has those by itself only while the file is
// cached as the linker wrote it, and not once it has been copied or read from disk. Each wake-up runs so much code that small
// pages cost a busy node about 1%: see journal/decisions/build-and-pages.md. It may wait for the disk.
func CollapseText() {
	// Unlike other advice, this would override the operator's setting.
	if setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err != nil || bytes.Contains(setting, []byte("[never]")) {
		return
	}
	_ = collapse(text()) // only a hint, which kernels before 6.1 lack
}

// collapse takes the huge pages that lie wholly between two addresses, one at a time, as a failure would end a longer call.
func collapse(from, to uintptr) (err error) {
	for at := (from + pageBytes - 1) &^ (pageBytes - 1); at+pageBytes <= to; at += pageBytes {
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, at, pageBytes, unix.MADV_COLLAPSE); errno != 0 {
			err = errno
		}
	}
	return err
}

// text returns the bounds of the mapping that has the program's code, or zeros.
func text() (from, to uintptr) {
	code := reflect.ValueOf(text).Pointer()
	maps, _ := os.ReadFile("/proc/self/maps") // empty if it fails
	for line := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil && from <= code && code < to {
			return from, to
		}
	}
	return 0, 0
}
