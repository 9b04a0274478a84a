package once

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// An entry says where some key's outcome is. From the top, its bits are
//
//	hash (24) | file (12) | offset (26) | size (2)
//
// Eight more bits of the hash pick the part of the table. So among n ids, one that is absent
// costs a needless read with a chance of n in 2^32.
type entry uint64

const (
	sizeBits, offsetBits, ordinalBits = 2, 26, 12
	placeBits                         = sizeBits + offsetBits + ordinalBits
	hashBits                          = 64 - placeBits

	parts = 256
)

// An ordinal stands for a file in entries. It is never zero, so neither is an entry.
type ordinal uint16

// readBytes says, by an entry's size, how much to read.
var readBytes = [1 << sizeBits]int64{512, 8 << 10, 512 << 10, 1 << 30}

type hash uint32

var seed = maphash.MakeSeed()

func hashOf(key []byte) hash { return hash(maphash.Bytes(seed, key)) }

func newEntry(h hash, file ordinal, offset int64, length uint32) entry {
	size, _ := slices.BinarySearch(readBytes[:], int64(length))
	return entry(h)<<placeBits | entry(file)<<(offsetBits+sizeBits) | entry(offset)<<sizeBits | entry(size)
}

func (e entry) hash() entry      { return e >> placeBits }
func (e entry) file() ordinal    { return ordinal(e >> (offsetBits + sizeBits) % (1 << ordinalBits)) }
func (e entry) offset() int64    { return int64(e >> sizeBits % (1 << offsetBits)) }
func (e entry) readBytes() int64 { return readBytes[e%(1<<sizeBits)] }

// A table finds entries by hash, in about ten bytes each. One goroutine at a time changes it, and
// any may read it. It is in parts, so that growing one takes little memory, and holds nobody up.
// The files that have indexes are left to those.
type table struct {
	parts   [parts]part
	indexes atomic.Pointer[[]*Index] // by their files' numbers
}

// A part keeps its entries in order, each at its hash's home or as soon after as there is room.
// A search for one that is absent thus ends within a few places, however full the part is.
type part struct {
	mu     sync.Mutex
	places []entry // more than homes, if the last have spilled over
	homes  int
	count  int
}

// A part grows when it is fullest, to be emptiest. Both are in sixteenths.
const fullest, emptiest = 14, 11

func (t *table) part(h hash) *part { return &t.parts[h>>hashBits] }

func home(e entry, homes int) int { return int(uint64(e.hash()) * uint64(homes) >> hashBits) }

// expect adds to a batch the place at which a hash's entries begin.
func (t *table) expect(batch *prefetch.Batch, h hash) {
	p := t.part(h)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.homes > 0 {
		prefetch.Value(batch, &p.places[home(entry(h)<<placeBits, p.homes)])
	}
}

// find appends the entries that may be a hash's.
func (t *table) find(found []entry, h hash) []entry {
	p, wanted := t.part(h), entry(h)<<placeBits
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.places[home(wanted, p.homes):] {
		if e == 0 || e.hash() > wanted.hash() {
			break
		} else if e.hash() == wanted.hash() {
			found = append(found, e)
		}
	}
	return found
}

func (t *table) add(h hash, e entry) {
	p := t.part(h)
	if (p.count+1)*16 > p.homes*fullest {
		p.rebuild(p.count+1, func(entry) bool { return true })
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.count++
	for i := home(e, p.homes); i < len(p.places) && e != 0; i++ {
		if there := p.places[i]; there == 0 || there > e {
			p.places[i], e = e, there
		}
	}
	if e != 0 {
		p.places = append(p.places, e)
	}
}

// reserve makes room for so many entries at once.
func (t *table) reserve(count int) {
	for i := range t.parts {
		t.parts[i].rebuild(count/parts*emptiest/(fullest-1), func(entry) bool { return true })
	}
}

// keep removes the entries of all but some files.
func (t *table) keep(files func(ordinal) bool) {
	kept := func(e entry) bool { return files(e.file()) }
	for i := range t.parts {
		count := 0
		for _, e := range t.parts[i].places {
			if e != 0 && kept(e) {
				count++
			}
		}
		t.parts[i].rebuild(count, kept)
	}
}

func (p *part) rebuild(roomFor int, kept func(entry) bool) {
	const leastHomes, spillRoom = 8, 64
	var places []entry
	homes, count, next := 0, 0, 0
	if roomFor > 0 {
		homes = max(roomFor*16/emptiest, leastHomes)
		places = make([]entry, homes, homes+min(homes/8, spillRoom))
	}
	for _, e := range p.places {
		if e == 0 || !kept(e) {
			continue
		}
		if next = max(next, home(e, homes)); next == len(places) {
			places = append(places, 0)
		}
		places[next], next, count = e, next+1, count+1
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.places, p.homes, p.count = places, homes, count
}

func (t *table) bytes() (n int64) {
	for i := range t.parts {
		t.parts[i].mu.Lock()
		n += 8 * int64(cap(t.parts[i].places))
		t.parts[i].mu.Unlock()
	}
	for _, x := range t.allIndexes() {
		n += int64(2*len(x.filter.Fingerprints) + entryBytes*len(x.fences))
	}
	return n
}
