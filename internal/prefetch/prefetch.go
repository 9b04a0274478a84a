// Package prefetch asks the processor to start loading memory that is about to
// be needed. A lookup in a large table spends most of its time waiting for
// memory, and with this many lookups can wait at once.
package prefetch

import "unsafe"

const lineBytes = 64

// Value starts loading *p.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Bytes starts loading b.
func Bytes(b []byte) {
	if len(b) > 0 {
		lines(unsafe.Pointer(&b[0]), uintptr(len(b)))
	}
}

func lines(p unsafe.Pointer, size uintptr) {
	for at := uintptr(p) &^ (lineBytes - 1); at < uintptr(p)+size; at += lineBytes {
		line(at)
	}
}
