// Package table is a hash table whose records lie outside Go's heap. Its index leads straight to
// them, the collector never sees them, and replacing one allocates nothing.
//
// A record's memory is used again as soon as it is freed. There are three safe ways to read one:
//
//   - under its table's lock, until the holder itself replaces or removes it;
//   - with a hold on it, which keeps it as it is until the hold is released;
//   - through a Reader, which takes no lock and writes nothing. Its user copies what it wants, and
//     throws that away unless the table is then still unchanged. This is a sequence lock.
package table

import (
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// An entry of the index packs, from the top: 25 bits of the name's hash, a Class, a flag that
// reads set, and a Ref. Zero marks a free place.
const (
	wasRead    = 1 << refBits
	classShift = refBits + 1
	hashShift  = classShift + 2

	// EntryBytes is the size of a place in the index.
	EntryBytes = 8
	minPlaces  = 16
)

// A Class is one of four kinds of record, which a sweep can tell apart without reading them.
type Class uint8

// A Name is what a record is found by. It has four words, as the compiler keeps nothing larger in registers.
type Name struct {
	// Hash is the same for equal names. Its lowest byte is the space, and only its top bits count in the index.
	Hash uint64
	Key  []byte
}

// NewName returns the name of a key in a space.
func NewName(hash uint64, space byte, key []byte) Name { return Name{hash&^0xff | uint64(space), key} }

// Beside returns the name of the same key in another space. It lies beside this one in the index, so looking
// for both costs one wait for memory, and yet neither's record is read for the other.
func (n Name) Beside(space byte) Name { return NewName(n.Hash^1<<hashShift, space, n.Key) }

// SortKey returns up to 31 bits of a name's hash that say nothing of its place in the index. Names that came in the
// order of their places would pile up at the start of an index that has yet to grow for them, and take quadratic time.
func SortKey(hash uint64, bits int) uint32 { return uint32(hash>>8) & (1<<bits - 1) }

// Space returns the name's.
func (n Name) Space() byte { return byte(n.Hash) }

// A Table finds records by their names. Except for Read, its methods are for the holder of its lock.
// All that one holder changes appears to Readers at once.
//
// It should begin a line of the processor's cache. Readers then share that line, and nobody writes
// to it until the content changes.
type Table struct {
	version atomic.Uint64 // odd while the content is changing
	// The index has a power of two of places, at most three quarters in use, and is probed linearly.
	first  atomic.Pointer[uint64]
	places atomic.Int64
	flags  atomic.Uint64
	heap   *Heap
	used   int
	_      [prefetch.LineBytes - 48]byte

	mu sync.Mutex
}

// Init comes before any other use.
func (t *Table) Init(heap *Heap) { t.heap = heap }

// Lock waits for the table's lock.
func (t *Table) Lock() { t.mu.Lock() }

// TryLock takes the lock if it is free.
func (t *Table) TryLock() bool { return t.mu.TryLock() }

// Unlock shows any changes to Readers, and releases the lock.
func (t *Table) Unlock() {
	if t.version.Load()%2 == 1 {
		t.version.Add(1)
	}
	t.mu.Unlock()
}

// change comes before anything that a Reader could notice.
func (t *Table) change() {
	if t.version.Load()%2 == 0 {
		t.version.Add(1)
		t.version.Load() // which keeps later stores behind that one, on any processor
	}
}

// Flags returns some bits of the owner's, which Readers see as of the same moment as the records.
func (t *Table) Flags() uint64 { return t.flags.Load() }

// SetFlags changes them.
func (t *Table) SetFlags(flags uint64) {
	if flags != t.flags.Load() {
		t.change()
		t.flags.Store(flags)
	}
}

// Places returns the size of the index.
func (t *Table) Places() int { return int(t.places.Load()) }

// At returns the record at one of those places, or zero.
func (t *Table) At(place int) Ref { return RefIn(t.index().load(place)) }

// An index is read atomically, as Readers have no lock.
type index []uint64

func (t *Table) index() index { return unsafe.Slice(t.first.Load(), t.places.Load()) }

func (x index) load(i int) uint64 { return atomic.LoadUint64(&x[i]) }

// store is a plain one, as the version tells Readers of a change, and an atomic one would wait for all those before it.
func (x index) store(i int, e uint64) {
	if raceDetector {
		atomic.StoreUint64(&x[i], e)
	} else {
		x[i] = e
	}
}

func (x index) home(hash uint64) int {
	return int(hash >> hashShift * uint64(len(x)) >> (64 - hashShift))
}
func (x index) after(i int) int { return (i + 1) & (len(x) - 1) }

// A Place is where a name is in the index, or would be. It is good until the table changes.
type Place struct {
	Ref   Ref // zero if the name is absent
	i     int
	entry uint64
}

// seek also returns the record, and the offset of its value.
func (x index) seek(h *Heap, name Name) (at Place, record []byte, value int) {
	at.entry = name.Hash >> hashShift << hashShift
	at.i = x.home(name.Hash)
	for range x { // a Reader may be overtaken, and so never meet a free place
		e := x.load(at.i)
		if e == 0 {
			break
		}
		if (e^name.Hash)>>hashShift == 0 {
			b := RefIn(e).bytes()
			if b[0] == elsewhere {
				if b = h.largeRecord(RefIn(e)); b == nil {
					break // likewise
				}
			}
			if value, end, ok := match(b, name.Space(), name.Key); ok {
				return Place{RefIn(e), at.i, e}, b[:end:end], value
			}
		}
		at.i = x.after(at.i)
	}
	return at, nil, 0
}

func (x index) markRead(at Place) {
	if at.Ref != 0 && at.entry&wasRead == 0 {
		atomic.CompareAndSwapUint64(&x[at.i], at.entry, at.entry|wasRead)
	}
}

// Seek returns a name's place, and its record or nil.
func (t *Table) Seek(name Name) (Place, []byte) {
	at, record, _ := t.index().seek(t.heap, name)
	return at, record
}

// MarkRead notes that a name is in use, for the next sweep. The note outlasts changes of its record.
func (t *Table) MarkRead(at Place) { t.index().markRead(at) }

// Put gives a name a copy of a record, whose kind is not zero, and which is no part of the one that it replaces.
func (t *Table) Put(cache *BlockCache, at Place, record []byte, class Class) Ref {
	at = t.vacate(cache, at)
	ref := t.heap.Store(cache, record)
	t.occupy(at, ref, class)
	return ref
}

// Link is Put for a record that is in the heap already. The table takes a hold of its own.
func (t *Table) Link(cache *BlockCache, at Place, ref Ref, class Class) {
	ref.Hold()
	t.occupy(t.vacate(cache, at), ref, class)
}

func (t *Table) vacate(cache *BlockCache, at Place) Place {
	t.change()
	if at.Ref != 0 {
		t.heap.release(cache, at.Ref)
	} else if t.used++; t.used*4 > t.Places()*3 {
		t.resize(max(minPlaces, 2*t.Places()))
		at.i = t.index().free(at.entry)
	}
	return at
}

func (t *Table) occupy(at Place, ref Ref, class Class) {
	const kept = 1<<64 - 1<<hashShift | wasRead
	if e := at.entry&kept | uint64(class)<<classShift | uint64(ref); e != at.entry {
		t.index().store(at.i, e)
	}
}

// Release ends a hold on one of the table's records, present or former.
func (t *Table) Release(cache *BlockCache, ref Ref) { t.heap.release(cache, ref) }

// Remove forgets a name that is present.
func (t *Table) Remove(cache *BlockCache, at Place) {
	t.change()
	x, gap := t.index(), at.i
	for i, mask := x.after(gap), len(x)-1; x.load(i) != 0; i = x.after(i) {
		if e := x.load(i); (i-x.home(e))&mask >= (i-gap)&mask {
			x.store(gap, e)
			gap = i
		}
	}
	x.store(gap, 0)
	t.used--
	t.heap.release(cache, at.Ref)
}

// Shrink makes the index smaller if it is nearly empty.
func (t *Table) Shrink() {
	places := t.Places()
	for places > minPlaces && t.used*8 < places {
		places /= 2
	}
	if t.used == 0 {
		t.Clear()
	} else if places != t.Places() {
		t.change()
		t.resize(places)
	}
}

func (x index) free(hash uint64) int {
	i := x.home(hash)
	for x.load(i) != 0 {
		i = x.after(i)
	}
	return i
}

func (t *Table) resize(places int) {
	old, x := t.index(), make(index, places)
	for i := range old {
		if e := old.load(i); e != 0 {
			x[x.free(e)] = e
		}
	}
	t.first.Store(&x[0])
	t.places.Store(int64(places))
}

// Clear empties the table in constant time. The caller takes over a hold on each record, whose Ref is in
// one of the words that are not zero. It loads those atomically.
func (t *Table) Clear() (words []uint64) {
	t.change()
	words, t.used = t.index(), 0
	t.first.Store(nil)
	t.places.Store(0)
	return words
}

// A Reader looks into a table without its lock. All that it returns may be anybody's bytes, and may change at any
// time. Its user copies what it needs, trusts nothing in that meanwhile, and then asks Valid.
type Reader struct {
	table   *Table
	version uint64
	index   index
}

// Read makes r a Reader of the table, or else the zero Reader if the table is being changed.
func (t *Table) Read(r *Reader) (ok bool) {
	version, first, places := t.version.Load(), t.first.Load(), t.places.Load()
	if version%2 == 1 || t.version.Load() != version {
		*r = Reader{}
		return false
	}
	r.table, r.version, r.index = t, version, unsafe.Slice(first, places)
	return true
}

// Valid reports that the table has not changed since Read. That is never so for the zero Reader, which finds nothing.
func (r *Reader) Valid() bool {
	if runtime.GOARCH != "amd64" { // where loads stay in order by themselves
		var fence atomic.Uint32
		fence.Store(0)
	}
	return r.table != nil && r.table.version.Load() == r.version
}

// Get returns the kind of a name's record, which is zero if it has none, and its value. It may mark the name as read.
func (r *Reader) Get(name Name, marks bool) (kind byte, value []byte) {
	if r.table == nil {
		return 0, nil
	}
	at, record, start := r.index.seek(r.table.heap, name)
	if record == nil {
		return 0, nil
	} else if marks {
		r.index.markRead(at)
	}
	return record[0], record[start:]
}

// ExpectPlace adds to a batch the first memory that a lookup will wait for.
func (r *Reader) ExpectPlace(batch *prefetch.Batch, hash uint64) {
	if x := r.index; len(x) > 0 {
		prefetch.Value(batch, &x[x.home(hash)])
	}
}

// ExpectRecord adds the second, which is the start of the record. It returns a Guess.
func (r *Reader) ExpectRecord(batch *prefetch.Batch, hash uint64) Ref {
	ref := r.Guess(hash)
	if ref != 0 {
		batch.Bytes(ref.first(startBytes))
	}
	return ref
}

// startBytes of a block have most names.
const startBytes = 48

// ExpectRest adds the third, which is the rest of that record up to so many bytes.
func (r Ref) ExpectRest(batch *prefetch.Batch, bytes int) {
	if _, _, end := Layout(r.bytes()); headerBytes+end > startBytes {
		batch.Bytes(r.first(headerBytes + min(end, bytes))[startBytes:])
	}
}

// Guess returns what is probably the record of a name with some hash, or zero. It is good only for Ref.Expect.
func (r *Reader) Guess(hash uint64) Ref {
	x := r.index
	for i, left := x.home(hash), len(x); left > 0 && x.load(i) != 0; i, left = x.after(i), left-1 {
		if e := x.load(i); (e^hash)>>hashShift == 0 {
			return RefIn(e)
		}
	}
	return 0
}
