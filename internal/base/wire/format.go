package wire

import (
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/pool"
)

// A Format is the version that a cluster writes in, as far as one process knows.
// It only rises, and only to a version that every node reads. So whatever comes
// in a later version shows that it has risen, and the process follows before it
// could write any of that down again, with fields missing.
//
// The zero Format is at Floor. Any goroutine may use it.
type Format struct{ risen atomic.Uint32 }

// Version returns the version to write in.
func (f *Format) Version() Version { return max(Floor, f.Risen()) }

// Risen returns the last version that it was raised to, which for an old backup may be below Floor.
func (f *Format) Risen() Version { return Version(f.risen.Load()) }

// Raise notes that every node reads a version. A gateway may not, and then goes
// as far as it can.
func (f *Format) Raise(to Version) {
	to = min(to, Newest)
	for old := f.risen.Load(); to > Version(old); old = f.risen.Load() {
		f.risen.CompareAndSwap(old, uint32(to))
	}
}

// Append appends the encoding of a stamped value to buf.
func (f *Format) Append(buf []byte, v Value) []byte { return f.Version().Append(buf, v) }

// Decode is the package's Decode for a stamped value, whose version it follows.
func (f *Format) Decode(buf []byte, v Value) error {
	return f.DecodeWith(new(Codec), buf, nil, v)
}

// DecodeWith is the same for Codec.Decode.
func (f *Format) DecodeWith(c *Codec, buf []byte, ref *pool.Ref, v Value) error {
	err := c.Decode(buf, ref, v)
	if err == nil {
		f.Raise(c.Version())
	}
	return err
}
