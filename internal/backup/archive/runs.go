package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// A snapshot comes in the order of a store's files, and a log in that of time. Both are cut into
// runs, and each run is sorted by partition. One user can then be found by reading a block of each
// run, and all of them by merging the runs, in memory that does not depend on the data.

// blockBytes is the unit of sealing, and so the least that is read of a run.
const blockBytes = 64 << 10

// runBytes is a variable for tests to shrink.
var runBytes = 32 << 20

// A rank orders partitions, by slot and then by hash. Their names break ties.
type rank uint64

func rankOf(name []byte) rank { return rank(partition.Slot(name))<<48 | rank(partition.Hash(name)>>16) }

// An item is some effects of one partition.
type item struct {
	rank          rank
	name, effects []byte
}

func (i *item) compare(other *item) int {
	if i.rank != other.rank {
		return cmp.Compare(i.rank, other.rank)
	}
	return bytes.Compare(i.name, other.name)
}

// cutItem splits off the first item of a block that has been unsealed.
func cutItem(block []byte) (i item, rest []byte) {
	for _, field := range [...]*[]byte{&i.name, &i.effects} {
		n, size := binary.Uvarint(block)
		*field, block = block[size:size+int(n):size+int(n)], block[size+int(n):]
	}
	return i, block
}

// A run is an object of sorted items.
type run struct {
	Name   string
	Blocks []block
}

type block struct {
	First, Last rank
	Offset      int64
	Bytes       int64
}

func (r *run) Code(c *wire.Codec) {
	c.String(&r.Name)
	wire.Slice(c, &r.Blocks, math.MaxInt, func(b *block, c *wire.Codec) {
		wire.Fixed(c, &b.First)
		wire.Fixed(c, &b.Last)
		wire.Int(c, &b.Offset)
		wire.Int(c, &b.Bytes)
	})
}

// A sorter gathers the items of one run. Those of a partition keep their order.
type sorter struct {
	arena, sealed []byte
	spans         []span
}

type span struct {
	rank       rank
	start, end uint32
}

func (s *sorter) add(name, effects []byte) {
	start := len(s.arena)
	if start > runBytes/32 && cap(s.arena) < runBytes { // it will likely fill, and growing by steps costs more than sealing
		s.arena = slices.Grow(s.arena, runBytes-min(start, runBytes))
	}
	s.arena = append(binary.AppendUvarint(s.arena, uint64(len(name))), name...)
	s.arena = append(binary.AppendUvarint(s.arena, uint64(len(effects))), effects...)
	s.spans = append(s.spans, span{rankOf(name), uint32(start), uint32(len(s.arena))})
}

func (s *sorter) full() bool { return len(s.arena) >= runBytes-runBytes/16 }

// eachBlock sorts the items, visits them in blocks that it uses again, and empties the sorter.
func (s *sorter) eachBlock(visit func(plain []byte, first, last rank)) {
	slices.SortFunc(s.spans, func(a, b span) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		x, _ := cutItem(s.arena[a.start:])
		y, _ := cutItem(s.arena[b.start:])
		return cmp.Or(bytes.Compare(x.name, y.name), cmp.Compare(a.start, b.start))
	})
	plain, first := []byte(nil), 0
	for i, sp := range s.spans {
		if plain = append(plain, s.arena[sp.start:sp.end]...); len(plain) >= blockBytes || i == len(s.spans)-1 {
			visit(plain, s.spans[first].rank, sp.rank)
			plain, first = plain[:0], i+1
		}
	}
	s.arena, s.spans = s.arena[:0], s.spans[:0]
}

// write stores the items as a run, and empties the sorter.
func (s *sorter) write(ctx context.Context, to *objects, name string) (run, error) {
	r := s.seal(to, name)
	return r, to.bucket.Put(ctx, name, s.sealed)
}

// seal leaves the run in sealed instead.
func (s *sorter) seal(to *objects, name string) run {
	r, sealed := run{Name: name}, slices.Grow(s.sealed[:0], len(s.arena)+len(s.arena)/16)
	s.eachBlock(func(plain []byte, first, last rank) {
		offset := int64(len(sealed))
		sealed = to.seal(sealed, name, offset, plain)
		r.Blocks = append(r.Blocks, block{first, last, offset, int64(len(sealed)) - offset})
	})
	s.sealed = sealed
	return r
}

func (r *run) bytes() (total int64) {
	for _, b := range r.Blocks {
		total += b.Bytes
	}
	return total
}
