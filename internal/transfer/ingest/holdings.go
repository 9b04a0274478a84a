package ingest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/backup/load"
)

// A holding is what the import knows of a name in the cluster. The zero one takes no room.
type holding struct {
	claim
	walk uint32 // the last that came to the name
	// found counts the source's keys for the name, as that walk or a later notice found them.
	found census
}

// A census counts keys as a server does.
type census struct{ lasting, expiring int64 }

func (c census) plus(other census, times int64) census {
	return census{c.lasting + times*other.lasting, c.expiring + times*other.expiring}
}

// holdings are kept by their names' hashes in scratch files, so memory does not grow with the keys. They are safe for
// concurrent use, and each of a crew's workers has a table to itself. After a failure they seem empty, and err says why.
type holdings [load.Workers]table

// A table is an extendible hash table, whose directory alone is in memory.
type table struct {
	mu     sync.Mutex
	folder string
	file   *os.File // nil until it has a holding
	err    error
	// directory has the page for each value of a hash's first depth bits.
	directory []uint32
	depth     uint8
	depths    []uint8 // of each page: how many of their first bits its hashes share
	page      [pageBytes]byte

	walk uint32
	tally
}

// A tally sums up holdings.
type tally struct {
	// claims counts those that are made, and unseen those of them that this walk has not come to.
	claims, unseen int64
	found          census
}

const (
	slotBytes, pageBytes = 48, 2048
	slotsBytes           = pageBytes / slotBytes * slotBytes
)

func (h *holdings) init(folder string) {
	for i := range h {
		h[i].folder = folder
	}
}

// inEach runs a function in each table, under its lock.
func (h *holdings) inEach(f func(*table)) {
	for i := range h {
		h[i].mu.Lock()
		f(&h[i])
		h[i].mu.Unlock()
	}
}

func (h *holdings) err() (err error) {
	h.inEach(func(t *table) {
		if t.err != nil {
			err = fmt.Errorf("the import's scratch file in %s: %w", t.folder, t.err)
		}
	})
	return err
}

func (h *holdings) close() (err error) {
	h.inEach(func(t *table) {
		if t.file != nil {
			err = errors.Join(err, t.file.Close())
		}
	})
	return errors.Join(h.err(), err)
}

func (h *holdings) beginWalk() {
	h.inEach(func(t *table) { t.walk, t.tally = t.walk+1, tally{claims: t.claims, unseen: t.claims} })
}

func (h *holdings) sum() (sum tally) {
	h.inEach(func(t *table) { sum = tally{sum.claims + t.claims, sum.unseen + t.unseen, sum.found.plus(t.found, 1)} })
	return sum
}

// get returns a name's claim, and whether this walk has come to it.
func (h *holdings) get(hash uint64) (_ claim, seen bool) {
	t := &h[hash%load.Workers]
	t.mu.Lock()
	defer t.mu.Unlock()
	_, held := t.find(hash)
	return held.claim, held.walk == t.walk
}

// visit notes that this walk has come to a name, and lets a function change its holding. It returns the claim from before.
func (h *holdings) visit(hash uint64, change func(*holding)) claim {
	t := &h[hash%load.Workers]
	t.mu.Lock()
	defer t.mu.Unlock()
	slot, before := t.find(hash)
	after := before
	if after.walk != t.walk {
		after.walk, after.found = t.walk, census{}
	}
	if change(&after); !after.made() && after.found == (census{}) {
		after = holding{}
	}
	if after != before {
		t.count(before, -1)
		t.count(after, 1)
		t.put(slot, hash, after)
	}
	return before.claim
}

// eachClaim visits those that are made. Others may change them meanwhile.
func (h *holdings) eachClaim(visit func(hash uint64, c claim)) {
	h.inEach(func(t *table) {
		for number := range t.depths {
			t.read(uint32(number))
			for slot := range slices.Chunk(t.page[:slotsBytes], slotBytes) {
				if hash, held := decodeSlot(slot); held.made() {
					visit(hash, held.claim)
				}
			}
		}
	})
}

func (t *table) count(held holding, times int64) {
	if held.made() {
		t.claims += times
	}
	if held.walk == t.walk {
		t.found = t.found.plus(held.found, times)
	} else if held.made() {
		t.unseen += times
	}
}

func (t *table) pageOf(hash uint64) uint32 { return t.directory[hash>>(64-t.depth)] }

// find reads a hash's page. It returns the offset there of its slot, or else of a free one, or else -1.
func (t *table) find(hash uint64) (offset int, _ holding) {
	if t.file == nil {
		return -1, holding{}
	}
	t.read(t.pageOf(hash))
	free := -1
	for offset := 0; offset < slotsBytes; offset += slotBytes {
		if slot := t.page[offset:][:slotBytes]; slot[slotBytes-1] == 0 {
			free = offset
		} else if binary.LittleEndian.Uint64(slot) == hash {
			_, held := decodeSlot(slot)
			return offset, held
		}
	}
	return free, holding{}
}

// put follows find.
func (t *table) put(offset int, hash uint64, held holding) {
	for ; offset < 0 && t.err == nil; offset, _ = t.find(hash) {
		if t.file == nil {
			t.create()
		} else {
			t.split(hash)
		}
	}
	if t.err == nil {
		slot := t.page[offset:][:slotBytes]
		encodeSlot(slot, hash, held)
		t.write(t.pageOf(hash), offset, slot)
	}
}

func (t *table) create() {
	if t.file, t.err = os.CreateTemp(t.folder, "homestead-import-*"); t.err == nil {
		t.directory, t.depths, t.err = []uint32{0}, []uint8{0}, os.Remove(t.file.Name())
		t.write(0, 0, make([]byte, pageBytes))
	}
}

// split gives a new page half of the hashes of one that has just been read.
func (t *table) split(hash uint64) {
	old, added := t.pageOf(hash), uint32(len(t.depths))
	if t.depths[old] == t.depth {
		doubled := make([]uint32, 2*len(t.directory))
		for i := range doubled {
			doubled[i] = t.directory[i/2]
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	t.depths[old]++
	t.depths = append(t.depths, t.depths[old])
	span := uint64(1) << (t.depth - t.depths[old])
	for i := range span {
		t.directory[(hash>>(64-t.depth)|span)&^(span-1)+i] = added
	}
	moved := make([]byte, 0, pageBytes)
	for slot := range slices.Chunk(t.page[:slotsBytes], slotBytes) {
		if t.pageOf(binary.LittleEndian.Uint64(slot)) == added {
			moved = append(moved, slot...)
			clear(slot)
		}
	}
	t.write(added, 0, moved[:pageBytes])
	t.write(old, 0, t.page[:])
}

func (t *table) read(number uint32) {
	if t.err == nil {
		_, t.err = t.file.ReadAt(t.page[:], int64(number)*pageBytes)
	}
	if t.err != nil {
		clear(t.page[:])
	}
}

func (t *table) write(number uint32, offset int, b []byte) {
	if t.err == nil {
		_, t.err = t.file.WriteAt(b, int64(number)*pageBytes+int64(offset))
	}
}

// A slot has a hash and its holding. Its last byte is zero if it is free.
func encodeSlot(slot []byte, hash uint64, held holding) {
	if clear(slot); held != (holding{}) {
		rest := binary.LittleEndian.AppendUint32(appendClaim(slot[:0], hash, held.claim), held.walk)
		_ = append(rest, byte(held.found.lasting), byte(held.found.expiring), 0, 1)
	}
}

func decodeSlot(slot []byte) (hash uint64, held holding) {
	hash, held.claim = parseClaim(slot)
	rest := slot[claimBytes:]
	held.walk, held.found = binary.LittleEndian.Uint32(rest), census{int64(rest[4]), int64(rest[5])}
	return hash, held
}
