package store

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/homestead-db/homestead/internal/storage/table"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A memtable lists what one slot was told to write between two checkpoints, and has a hold on each record.
// A name's next record takes the place of its last, unless some reader has been given that. It is then
// added at the end. So a name's last record in the list is its newest.
type memtable struct {
	entries []uint64 // each a record's space above its table.Ref
	heap    *table.Heap
	bytes   int   // of the records
	fixed   int32 // so many entries may be read through a clone, and must stay as they are
	members int32 // entries in that space
	// Only scans need order, so most slots never sort most spaces.
	sorted  *sortedSpaces
	readers *memtableReaders // nil until it is cloned
}

const spaceShift = 56

func newEntry(space Space, ref table.Ref) uint64 { return uint64(space)<<spaceShift | uint64(ref) }

// A dirty record's tag gives its place in its memtable, and by its lowest bit tells the active one from the frozen.
// A record that has been superseded has the clean tag too, but is not in the table.
const (
	cleanTag = 0
	// foreignTag is added for a write that is unlikely to be read here: see ApplyForeign.
	foreignTag   = 1 << 1
	tagPlaceBits = 2
)

func (s *slot) tagFor(place int) uint32 { return uint32(place+1)<<tagPlaceBits | s.memtables&1 }

// placeInActive returns -1 for a record of the table that the active memtable does not have.
func (s *slot) placeInActive(ref table.Ref) int {
	if tag := ref.Tag(); tag&1 == s.memtables&1 {
		return int(tag>>tagPlaceBits) - 1
	}
	return -1
}

// write makes a record its name's newest, and dirty.
func (s *slot) write(at table.Place, space Space, r record) table.Ref {
	m, place := &s.active, len(s.active.entries)
	if space.filed() {
		s.SetFlags(s.Flags() | activeIndexed)
	}
	if old := at.Ref; old != 0 && old.Tag() == cleanTag {
		s.countClean(space, old, -1)
	} else if old != 0 {
		was := s.placeInActive(old)
		if old.SetTag(cleanTag); m.replaceable(was, space) {
			place = was
			s.countDirty(-m.heap.Size(old))
			s.Release(nil, old) // the table has it still
		}
	}
	ref := s.putAt(at, space, r)
	ref.Hold()
	ref.SetTag(s.tagFor(place))
	if ref == at.Ref && place < len(m.entries) { // which spares the list, likely to be cold, a write
		s.countDirty(m.heap.Size(ref))
	} else {
		s.list(place, space, ref)
	}
	return ref
}

// replaceable reports that no clone or tree has an entry. Nor is it a deletion from History, of which a
// checkpoint has to see each, as it leaves garbage in a file.
func (m *memtable) replaceable(place int, space Space) bool {
	if place < int(m.fixed) || space == Members && place < m.sortedEntries(Members) { // only clones sort the other spaces
		return false
	}
	return space != History || m.record(place).operation() != opDelete
}

// list gives the active memtable a hold that the caller has.
func (s *slot) list(place int, space Space, ref table.Ref) {
	m := &s.active
	if place == len(m.entries) {
		if m.entries = append(m.entries, 0); space == Members {
			m.members++
		}
	}
	m.entries[place] = newEntry(space, ref)
	s.countDirty(m.heap.Size(ref))
}

func (s *slot) countDirty(bytes int) {
	s.active.bytes += bytes
	s.count(dirtyClass, bytes)
}

func (m *memtable) empty() bool { return len(m.entries) == 0 }

func (m *memtable) ref(place int) table.Ref { return table.RefIn(m.entries[place]) }
func (m *memtable) space(place int) Space   { return Space(m.entries[place] >> spaceShift) }
func (m *memtable) record(place int) record { return m.heap.Record(m.ref(place)) }

// aheadRecords are loaded together. By the time that a memtable is read, the processor has long forgotten it.
const aheadRecords = 64

// expectRecords adds to a batch up to so many bytes of the first of some entries' records.
func expectRecords(batch *prefetch.Batch, entries []uint64, bytes int) {
	for _, entry := range entries[:min(aheadRecords, len(entries))] {
		table.RefIn(entry).Expect(batch, bytes)
	}
}

// expectLater is called at the start of each aheadRecords entries, and loads the next so many.
func (m *memtable) expectLater(batch *prefetch.Batch, place, bytes int) {
	expectRecords(batch, m.entries[min(place+aheadRecords, len(m.entries)):], bytes)
	batch.Load()
}

type sortedSpaces struct {
	spaces [lastSpace]sortedSpace
	drops  []record // found while sorting Members
}

// A sortedSpace is the newest record of each name in one space, among a memtable's first entries.
type sortedSpace struct {
	tree    *btree.BTreeG[record]
	entries int
}

// sort returns a space's records in order, or nil if it has none.
func (m *memtable) sort(space Space) *btree.BTreeG[record] {
	if m == nil || m.empty() {
		return nil
	}
	if m.sorted == nil {
		m.sorted = new(sortedSpaces)
	}
	sorted := &m.sorted.spaces[space-Headers]
	for place := sorted.entries; place < len(m.entries); place++ {
		switch {
		case m.space(place) != space:
		case m.record(place).operation() == opDrop:
			m.sorted.drops = append(m.sorted.drops, m.record(place))
		default:
			if sorted.tree == nil {
				sorted.tree = newTree(compareRecords)
			}
			sorted.tree.Set(m.record(place))
		}
	}
	sorted.entries = len(m.entries)
	return sorted.tree
}

// sortedEntries returns how far a space has been sorted.
func (m *memtable) sortedEntries(space Space) int {
	if m.sorted == nil {
		return 0
	}
	return m.sorted.spaces[space-Headers].entries
}

// drops returns the records that drop members.
func (m *memtable) drops() []record {
	if m.sort(Members); m.sorted == nil {
		return nil
	}
	return m.sorted.drops
}

// adoptOrder keeps what a clone that is no longer needed has sorted, for later scans.
func (m *memtable) adoptOrder(clone *memtable) {
	if m == nil || clone.sorted == nil || m.readers != clone.readers {
		return
	}
	if m.sorted == nil {
		m.sorted = new(sortedSpaces)
	}
	for i, theirs := range clone.sorted.spaces {
		if own := &m.sorted.spaces[i]; theirs.entries > own.entries {
			if *own = theirs; Headers+Space(i) == Members {
				m.sorted.drops = clone.sorted.drops
			}
		}
	}
}

// memtableReaders counts a memtable's clones. The last to be released frees the records, if the slot has let go of them.
type memtableReaders struct {
	clones int
	left   []uint64 // by the slot
}

// clone returns, in constant time, a copy that later writes do not reach. It is given back with releaseClone.
func (m *memtable) clone() memtable {
	if m == nil || m.empty() {
		return memtable{}
	}
	if m.readers == nil {
		m.readers = new(memtableReaders)
	}
	m.readers.clones++
	m.fixed = int32(len(m.entries))
	c := *m
	if m.sorted != nil {
		c.sorted = &sortedSpaces{m.sorted.spaces, slices.Clip(m.sorted.drops)}
		for i, sorted := range m.sorted.spaces {
			if sorted.tree != nil {
				c.sorted.spaces[i].tree = sorted.tree.Copy()
			}
		}
	}
	return c
}

func (s *slot) releaseClone(clone *memtable) {
	if readers := clone.readers; readers != nil {
		if readers.clones--; readers.clones == 0 {
			s.budget.discard(s, readers.left)
		}
	}
	*clone = memtable{}
}

func (m *memtable) cloned() bool { return m.readers != nil && m.readers.clones > 0 }

// discard empties one of the slot's memtables, whose records are freed once no clone has them.
func (s *slot) discard(m *memtable) {
	if m.cloned() {
		m.readers.left = m.entries
	} else {
		s.budget.discard(s, m.entries)
	}
	*m = memtable{heap: m.heap}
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
