// Package prefetch asks the processor to start loading memory that is about to
// be needed. A lookup in a large table spends most of its time waiting for
// memory, and with this many lookups can wait at once.
package prefetch

import (
	"sync"
	"unsafe"
)

// LineBytes is the size of a line of the processor's cache.
const LineBytes = 64

// A Batch is addresses to load together. A load ends only when its page has been
// found, and taking a lock waits for that, so loads between locks would not overlap.
// The zero value is ready for use.
type Batch struct{ spans []Span }

// Value adds *p to a batch.
func Value[T any](b *Batch, p *T) { b.add(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Now starts loading *p, for a caller that has other work to do first.
func Now[T any](p *T) { SpanOf(p).Now() }

// A Span is where a value lies. It does not keep that alive.
type Span struct{ start, end uintptr }

// SpanOf returns that of *p.
func SpanOf[T any](p *T) Span {
	start := uintptr(unsafe.Pointer(p))
	return Span{start, start + unsafe.Sizeof(*p)}
}

// SpanAt returns that of so many bytes at an address.
func SpanAt(start, bytes uintptr) Span { return Span{start, start + bytes} }

// SpanUpTo returns that of the fields of *p before one of them.
func SpanUpTo[T, F any](p *T, field *F) Span {
	return Span{uintptr(unsafe.Pointer(p)), uintptr(unsafe.Pointer(field))}
}

// SpanOfSlice returns that of the elements of s.
func SpanOfSlice[T any](s []T) Span {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(s)))
	return Span{start, start + uintptr(len(s))*unsafe.Sizeof(s[0])}
}

// SpanOfClosure returns that of what calling f reads first.
func SpanOfClosure[F func() | func() bool](f F) Span { return SpanOf(*(**byte)(unsafe.Pointer(&f))) }

// Now starts loading it.
func (s Span) Now() {
	const mostBytes = 32 * LineBytes
	load([]Span{{s.start, min(s.end, s.start+mostBytes)}})
}

// All starts loading some spans.
func All(spans []Span) { load(spans) }

// Slice adds the elements of s to a batch.
func Slice[T any](b *Batch, s []T) {
	if len(s) > 0 {
		b.add(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Start adds the beginning of s, however long that is.
func Start[T any](b *Batch, s []T) {
	if len(s) > 0 {
		b.add(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), 2*LineBytes))
	}
}

// Closure adds what calling f reads first.
func Closure[T any](b *Batch, f func(T)) { b.add(*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1) }

// FromPool is pool.Get, and starts loading what the next call will return. A pool whose values are each in use
// for long holds more than the processor's cache does.
func FromPool[T any](pool *sync.Pool) *T {
	value, next := pool.Get().(*T), pool.Get().(*T)
	Now(next)
	pool.Put(next)
	return value
}

// Spans adds those that are not empty.
func (b *Batch) Spans(spans []Span) {
	for _, s := range spans {
		if s.start != s.end {
			b.spans = append(b.spans, s)
		}
	}
}

// Bytes adds p to the batch.
func (b *Batch) Bytes(p []byte) { Slice(b, p) }

func (b *Batch) add(p unsafe.Pointer, size uintptr) {
	b.spans = append(b.spans, Span{uintptr(p), uintptr(p) + size})
}

// Load starts loading the batch, and empties it. A processor that is asked for hundreds of lines at once drops up to a
// third of them. To ask again for one that it has costs a hundredth of a miss.
func (b *Batch) Load() {
	load(b.spans)
	load(b.spans)
	b.spans = b.spans[:0]
}
