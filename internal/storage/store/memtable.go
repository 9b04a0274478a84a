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

// newCleanChunk is newChunk for the cache, where what is left over stays unused for longer.
func newCleanChunk(need, heldBytes int) []byte {
	const minBytes = 256
	return slices.Grow([]byte(nil), min(max(need, minBytes, heldBytes/8), maxChunkBytes))
}

// A memtable is what one slot was told to write between two checkpoints: an
// append-only log of records in pointer-free chunks. Written bytes never
// change, so a copy of the struct is a snapshot of the log.
type memtable struct {
	tail          []byte   // the chunk being filled; nil while the log is empty
	capacityBytes int      // of all chunks
	expectedBytes int      // judging by the memtable before
	unsettled     bool     // it has patches after what is indexed
	sealed        [][]byte // the chunks before the tail

	// Only scans need order, so most slots never sort most spaces.
	spaces *[lastSpace]sortedSpace
	drops  []record // found while sorting Members

	// How far the slot's cache has indexed the log, and its ids for the chunks.
	indexed  position
	chunkIDs []chunkID
}

// A sortedSpace is the newest record of each name in one space, for the part of
// a memtable's log that comes before upTo.
type sortedSpace struct {
	tree *btree.BTreeG[record]
	upTo position
}

// A position is a place in a memtable's log.
type position struct{ chunk, offset int }

func (p position) before(other position) bool {
	return p.chunk < other.chunk || p.chunk == other.chunk && p.offset < other.offset
}

func (m *memtable) empty() bool { return m.tail == nil }

func (m *memtable) end() position { return position{len(m.sealed), len(m.tail)} }

func (m *memtable) chunk(i int) []byte {
	if i < len(m.sealed) {
		return m.sealed[i]
	}
	return m.tail
}

// append copies well-formed records to the log.
func (m *memtable) append(body []byte) {
	if len(body) <= cap(m.tail)-len(m.tail) {
		m.tail = append(m.tail, body...)
		return
	}
	for _, r := range records(body, 0) {
		m.tail = append(m.room(len(r)), r...)
	}
}

// room returns the tail, once that has room for a record.
func (m *memtable) room(size int) []byte {
	if size > cap(m.tail)-len(m.tail) {
		if !m.empty() {
			m.sealed = append(m.sealed, m.tail)
		}
		m.tail = newChunk(size, max(m.capacityBytes, m.expectedBytes))
		m.capacityBytes += cap(m.tail)
	}
	return m.tail
}

// since yields the records from a position on, oldest first.
func (m *memtable) since(from position) iter.Seq2[position, record] {
	return func(yield func(position, record) bool) {
		for at := from; at.chunk <= len(m.sealed); at = (position{chunk: at.chunk + 1}) {
			for offset, r := range records(m.chunk(at.chunk), at.offset) {
				if !yield(position{at.chunk, offset}, r) {
					return
				}
			}
		}
	}
}

// sort returns a space's records in order, or nil if it has none.
func (m *memtable) sort(space Space) *btree.BTreeG[record] {
	if m == nil || m.empty() {
		return nil
	}
	if m.spaces == nil {
		m.spaces = new([lastSpace]sortedSpace)
	}
	sorted := &m.spaces[space-Headers]
	for _, r := range m.since(sorted.upTo) {
		switch {
		case r.space() != space || r.operation() == opPatch:
		case r.operation() == opDrop:
			m.drops = append(m.drops, r)
		default:
			if sorted.tree == nil {
				sorted.tree = newTree(compareRecords)
			}
			sorted.tree.Set(r)
		}
	}
	sorted.upTo = m.end()
	return sorted.tree
}

// clone returns, in constant time, a copy that later writes do not reach.
func (m *memtable) clone() memtable {
	if m == nil {
		return memtable{}
	}
	c := *m
	c.drops = slices.Clip(c.drops)
	if m.spaces != nil {
		c.spaces = new(*m.spaces)
		for i, sorted := range m.spaces {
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
