// Package filecopy copies a shard with its history files as they are stored.
//
// The files go first, and no entry of them is decoded. Then come the shard's keys in order, with a
// pointer in place of each value that is in a file. A receiver keeps each whole file in an Inbox, which
// outlasts a restart of either end. The next copy from the same replica leaves those files out.
package filecopy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
)

// Since is the first format in which a replica may ask for such a copy.
const Since wire.Version = 6

// An ID names one extent of a file, in any folder.
type ID uint64

func idOf(e history.Extent) ID { return ID(xxhash.Sum64(wire.Append(nil, &e)) | 1<<63) } // all take the same room

// A Kind says what a chunk has.
type Kind byte

// The kinds, in the order in which they come.
const (
	// Announced lists the files.
	Announced Kind = iota + 1
	// Bytes are a piece of one.
	Bytes
	// Delivered lists them again.
	Delivered
	// Values are effects that put keys.
	Values
	// Pointers are effects whose values are stored pointers into the files.
	Pointers
)

// A chunk is this prefix, its kind, and a body. No effects begin so, as there is no such slot.
const prefix = "\xff\xff"

// ErrMalformed is for a chunk that no Source made.
var ErrMalformed = errors.New("a malformed chunk of a copy")

// Is reports whether a chunk of a snapshot is from a Source.
func Is(chunk []byte) bool { return len(chunk) > len(prefix) && bytes.HasPrefix(chunk, []byte(prefix)) }

// Cut takes apart a chunk that Is.
func Cut(chunk []byte) (_ Kind, body []byte) { return Kind(chunk[len(prefix)]), chunk[len(prefix)+1:] }

// Begin returns the start of a chunk, with room for a body of some size.
func (k Kind) Begin(bodyBytes int) []byte {
	return append(append(make([]byte, 0, len(prefix)+1+bodyBytes), prefix...), byte(k))
}

type listing []history.Extent

func (l *listing) Code(c *wire.Codec) {
	c.Stamp()
	wire.Slice(c, (*[]history.Extent)(l), math.MaxInt32, (*history.Extent).Code)
}

// A piece comes before the bytes that it describes.
type piece struct {
	File              ID
	Offset, FileBytes int64
}

var pieceBytes = binary.Size(piece{})
