package layout

import (
	"cmp"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/rdb"
)

// A StreamID names an entry of a stream: Unix milliseconds, and a sequence within those.
type StreamID struct{ Millis, Sequence uint64 }

// MaxStreamID is the last.
var MaxStreamID = StreamID{math.MaxUint64, math.MaxUint64}

// StreamIDBytes is the size of what AppendTo appends.
const StreamIDBytes = 16

// Compare orders two IDs.
func (a StreamID) Compare(b StreamID) int {
	return cmp.Or(cmp.Compare(a.Millis, b.Millis), cmp.Compare(a.Sequence, b.Sequence))
}

// Before reports whether a is the earlier.
func (a StreamID) Before(b StreamID) bool { return a.Compare(b) < 0 }

// Zero reports whether it is 0-0.
func (a StreamID) Zero() bool { return a == StreamID{} }

// Next wraps around at the end.
func (a StreamID) Next() StreamID {
	if a.Sequence++; a.Sequence == 0 {
		a.Millis++
	}
	return a
}

// Previous undoes Next.
func (a StreamID) Previous() StreamID {
	if a.Sequence--; a.Sequence == math.MaxUint64 {
		a.Millis--
	}
	return a
}

// AppendTo appends the form that sorts as IDs do.
func (a StreamID) AppendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, a.Millis), a.Sequence)
}

// IDOf returns the ID that ends a row's name.
func IDOf(name []byte) StreamID {
	if len(name) < StreamIDBytes {
		return StreamID{}
	}
	name = name[len(name)-StreamIDBytes:]
	return StreamID{binary.BigEndian.Uint64(name), binary.BigEndian.Uint64(name[8:])}
}

// AppendText appends the form that clients see.
func (a StreamID) AppendText(b []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(b, a.Millis, 10), '-'), a.Sequence, 10)
}

// RDB returns the form that DUMP takes.
func (a StreamID) RDB() rdb.ID { return rdb.ID{Millis: a.Millis, Sequence: a.Sequence} }
