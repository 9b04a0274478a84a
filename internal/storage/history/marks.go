package history

import (
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// Marks say which entries of some files are live, in a bit for each minEntryBytes. With them a
// file is read from start to end, where following the pointers would take a read for each.
type Marks map[Number]*marked

// skipBytes without a marked entry are not read. They are a multiple of those that a word of marks stands for.
const skipBytes = 64 << 10

type marked struct {
	starts []uint64
	// firsts has, for each skipBytes, one more than the offset of the first marked entry there, or zero.
	firsts []int64
	// sum is over the entries that were marked, less those before readTo, which have been read.
	sum    uint64
	readTo int64
}

func entrySum(key []byte, at Pointer, of Summary) uint64 {
	return (xxhash.Sum64(key) ^ uint64(of.Hash)) * (at.Address<<1 | 1)
}

// Mark notes a pointer into a set, and what it should lead to. To do so twice changes nothing.
func (m Marks) Mark(files *Set, key []byte, at Pointer, value Summary) error {
	of := m[at.File()]
	if of == nil {
		f := files.Find(at.File())
		if f == nil {
			return fmt.Errorf("%w: a pointer leads to no file", ErrDamaged)
		}
		of = &marked{starts: make([]uint64, f.Bytes/minEntryBytes/64+1), firsts: make([]int64, f.Bytes/skipBytes+1)}
		m[f.Number] = of
	}
	bit := at.Offset() / minEntryBytes
	if bit/64 >= int64(len(of.starts)) {
		return fmt.Errorf("%w: a pointer leads past the end of its file", ErrDamaged)
	}
	if word := &of.starts[bit/64]; *word&(1<<(bit%64)) == 0 {
		*word |= 1 << (bit % 64)
		of.sum += entrySum(key, at, value)
	}
	if first := &of.firsts[at.Offset()/skipBytes]; *first == 0 || at.Offset() < *first {
		*first = at.Offset() + 1
	}
	return nil
}

// next returns the first offset of the first marked stretch that ends after an offset.
func (of *marked) next(offset int64) (start int64, found bool) {
	for bit := offset / minEntryBytes; of != nil && bit/64 < int64(len(of.starts)); bit = bit/64*64 + 64 {
		if word := of.starts[bit/64] >> (bit % 64); word != 0 {
			return (bit + int64(bits.TrailingZeros64(word))) * minEntryBytes, true
		}
	}
	return 0, false
}

// Sightings are the entries of a file that some pointer was seen to lead to, in a pass during which pointers may
// change. None ever comes to lead to an entry that had lost its own, so one that was not seen is dead for good.
type Sightings struct {
	bytes  int64 // of the file, before the first pointer was read
	starts []uint64
}

// NewSightings returns none so far.
func NewSightings(e Extent) *Sightings {
	return &Sightings{e.Bytes, make([]uint64, e.Bytes/minEntryBytes/64+1)}
}

// Note takes a pointer into the file.
func (s *Sightings) Note(at Pointer) {
	if bit := at.Offset() / minEntryBytes; at.Offset() < s.bytes {
		s.starts[bit/64] |= 1 << (bit % 64)
	}
}

// Dead is for after all pointers have been noted.
func (s *Sightings) Dead(at Pointer) bool {
	bit := at.Offset() / minEntryBytes
	return at.Offset() < s.bytes && s.starts[bit/64]&(1<<(bit%64)) == 0
}
