package store

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"
)

// maxChunkBytes bounds the work of evicting one chunk, and an offset in the
// index. A larger record gets a chunk to itself.
const maxChunkBytes = 1 << offsetBits

// newChunk returns an empty chunk with room for need bytes. Chunks grow with
// what the slot already holds, so that quiet slots waste little.
func newChunk(need, heldBytes int) []byte {
	if need >= maxChunkBytes {
		return make([]byte, 0, need)
	}
	return slices.Grow([]byte(nil), min(max(2*need, heldBytes/4), maxChunkBytes))
}

// A generation is what one slot was told to write between two checkpoints: an
// append-only log of records in pointer-free chunks. Written bytes never
// change, so a copy of the struct is a snapshot of the log.
type generation struct {
	tail          []byte   // the chunk being filled; nil while the log is empty
	capacityBytes int      // of all chunks
	expectedBytes int      // judging by the generation before
	sealed        [][]byte // the chunks before the tail

	// Only scans need order, so most slots never sort most spaces.
	spaces *[Members]sortedSpace
	drops  []record // found while sorting Members

	// How far the slot's cache has indexed the log, and its ids for the chunks.
	indexed  position
	chunkIDs []chunkID
}

// A sortedSpace is the newest record of each name in one space, for the part of
// a generation's log that comes before upTo.
type sortedSpace struct {
	tree *btree.BTreeG[record]
	upTo position
}

// A position is a place in a generation's log.
type position struct{ chunk, offset int }

func (g *generation) empty() bool { return g.tail == nil }

func (g *generation) end() position { return position{len(g.sealed), len(g.tail)} }

func (g *generation) chunk(i int) []byte {
	if i < len(g.sealed) {
		return g.sealed[i]
	}
	return g.tail
}

// append copies well-formed records to the log.
func (g *generation) append(body []byte) {
	if len(body) <= cap(g.tail)-len(g.tail) {
		g.tail = append(g.tail, body...)
		return
	}
	for _, r := range records(body, 0) {
		if len(r) > cap(g.tail)-len(g.tail) {
			if !g.empty() {
				g.sealed = append(g.sealed, g.tail)
			}
			g.tail = newChunk(len(r), max(g.capacityBytes, g.expectedBytes))
			g.capacityBytes += cap(g.tail)
		}
		g.tail = append(g.tail, r...)
	}
}

// since yields the records from a position on, oldest first.
func (g *generation) since(from position) iter.Seq2[position, record] {
	return func(yield func(position, record) bool) {
		for ; from.chunk <= len(g.sealed); from = (position{chunk: from.chunk + 1}) {
			for offset, r := range records(g.chunk(from.chunk), from.offset) {
				if !yield(position{from.chunk, offset}, r) {
					return
				}
			}
		}
	}
}

// sort returns a space's records in order, or nil if it has none.
func (g *generation) sort(space Space) *btree.BTreeG[record] {
	if g == nil || g.empty() {
		return nil
	}
	if g.spaces == nil {
		g.spaces = new([Members]sortedSpace)
	}
	sorted := &g.spaces[space-Headers]
	for _, r := range g.since(sorted.upTo) {
		switch {
		case r.space() != space:
		case r.operation() == opDrop:
			g.drops = append(g.drops, r)
		default:
			if sorted.tree == nil {
				sorted.tree = newTree(compareRecords)
			}
			sorted.tree.Set(r)
		}
	}
	sorted.upTo = g.end()
	return sorted.tree
}

// clone returns, in constant time, a copy that later writes do not reach.
func (g *generation) clone() generation {
	if g == nil {
		return generation{}
	}
	c := *g
	c.drops = slices.Clip(c.drops)
	if g.spaces != nil {
		c.spaces = new(*g.spaces)
		for i, sorted := range g.spaces {
			if sorted.tree != nil {
				c.spaces[i].tree = sorted.tree.Copy()
			}
		}
	}
	return c
}

func newTree[T any](compare func(a, b T) int) *btree.BTreeG[T] {
	less := func(a, b T) bool { return compare(a, b) < 0 }
	return btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})
}

// A dropSet is dropped prefixes in order, none of them a prefix of another.
type dropSet [][]byte

func newDropSet(drops []record) dropSet {
	slices.SortFunc(drops, compareRecords)
	var set dropSet
	for _, r := range drops {
		if !set.covers(r.name()) {
			set = append(set, r.name())
		}
	}
	return set
}

func (s dropSet) covers(name []byte) bool {
	i, found := slices.BinarySearchFunc(s, name, bytes.Compare)
	return found || (i > 0 && bytes.HasPrefix(name, s[i-1]))
}
