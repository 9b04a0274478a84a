package pool

import (
	"sync/atomic"
	"unsafe"
)

// A Ref counts the holders of a buffer, and gives that back when the last has let go. Any goroutine may use it.
// A nil Ref stands for memory that is left to the collector, and its methods do nothing.
type Ref struct {
	buffer  []byte
	holders atomic.Int32
}

// Share takes over a buffer, as for Put, with the caller as its one holder. It returns nil if the pool would not take it.
func Share(b []byte) *Ref {
	if _, ok := fits(b); !ok {
		return nil
	}
	r := &Ref{buffer: b[:cap(b)]}
	r.holders.Store(1)
	return r
}

// Retain adds a holder, for a caller that has one already, and returns r.
func (r *Ref) Retain() *Ref {
	if r != nil && r.holders.Add(1) <= 1 {
		panic("pool: a buffer is retained after its release")
	}
	return r
}

// Release removes a holder.
func (r *Ref) Release() {
	if r == nil {
		return
	}
	if left := r.holders.Add(-1); left == 0 {
		Put(r.buffer)
	} else if left < 0 {
		panic("pool: a buffer is released too often")
	}
}

// Contains reports whether some bytes lie in the buffer.
func (r *Ref) Contains(b []byte) bool {
	return r != nil && len(b) > 0 && uintptr(unsafe.Pointer(&b[0]))-uintptr(unsafe.Pointer(&r.buffer[0])) < uintptr(len(r.buffer))
}
