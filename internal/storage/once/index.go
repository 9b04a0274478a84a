package once

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/FastFilter/xorfilter"
	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/pace"
)

// An Index takes the table's place for a file that no longer grows. It is saved beside that file, so a start
// need not read the ids, and only a filter of 18 bits an id stays in memory. On disk it is
//
//	blocks: checksum | entries, in order, with more of the hash in place of the file
//	footer: checksum | each block's last entry | the filter
//
// It holds nothing that its file does not. So one that is missing, damaged or of another file costs only a read of the file.
type Index struct {
	filter  xorfilter.BinaryFuse[uint16]
	of      history.Extent
	fences  []entry
	spoiled atomic.Bool
}

const (
	blockBytes, sumBytes, entryBytes = 4 << 10, 8, 8
	blockEntries                     = (blockBytes - sumBytes) / entryBytes
	// An index's entry has a hash above this many bits.
	positionBits = offsetBits + sizeBits
)

var errBadIndex = errors.New("an index of ONCE ids fails its checksum")

func (x *Index) blocks() int { return int((x.of.Entries + blockEntries - 1) / blockEntries) }

// sum covers which file and which block some data is of. The footer counts as one more block.
func (x *Index) sum(block int, data []byte) []byte {
	d := xxhash.NewWithSeed(uint64(x.of.Salt)<<32 ^ uint64(x.of.Bytes) ^ uint64(block))
	_, _ = d.Write(data) // never fails
	return d.Sum(nil)
}

// WriteIndexes saves a few that are due, for Adopt: of files that are full, and of those of at least some size
// whose deadlines are no longer given out.
func (s *Set) WriteIndexes(ctx context.Context, nowMillis, leastBytes int64, pacer history.Pacer) (written []*Index, _ error) {
	const few = 8
	for _, f := range s.files {
		old := s.table.indexOf(f.Extent)
		ended := f.full() || f.Bytes >= leastBytes && f.Expires <= nowMillis+Retention.Milliseconds()
		if due := old == nil && ended || old != nil && old.spoiled.Load(); !due || f.Salt == 0 || s.damage != nil || len(written) == few {
			continue
		}
		x, err := writeIndex(ctx, s.Find(f.Number), pacer)
		if err != nil {
			return written, err
		}
		written = append(written, x)
	}
	return written, nil
}

func writeIndex(ctx context.Context, f *history.File, pacer history.Pacer) (*Index, error) {
	sweep := history.Sweep{Pacer: pacer}
	hashes, entries := make([]uint64, 0, f.Entries), make([]entry, 0, f.Entries)
	uncached, done := f.Uncached()
	defer done()
	err := sweep.VisitAll(uncached, 0, func(at history.Pointer, key, _ []byte) bool {
		h := xxhash.Sum64(key)
		hashes, entries = append(hashes, h), append(entries, entry(h)>>positionBits<<positionBits|newEntry(0, 0, at.Offset(), at.Length))
		return ctx.Err() == nil
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	slices.Sort(hashes)
	filter, err := xorfilter.NewBinaryFuse[uint16](slices.Compact(hashes)) // which may fail on keys that repeat
	if err != nil {
		return nil, err
	}
	slices.Sort(entries)
	x := &Index{filter: *filter, of: f.Extent}
	var data []byte
	for some := range slices.Chunk(entries, blockEntries) {
		block := appendEntries(make([]byte, 0, blockBytes-sumBytes), some)[:blockBytes-sumBytes]
		data, x.fences = append(append(data, x.sum(len(x.fences), block)...), block...), append(x.fences, some[len(some)-1])
	}
	footer := bytes.NewBuffer(appendEntries(nil, x.fences))
	_ = filter.Save(footer) // which is memory
	footer.Write(make([]byte, blockBytes-(sumBytes+footer.Len())%blockBytes))
	return x, f.WriteIndex(slices.Concat(data, x.sum(x.blocks(), footer.Bytes()), footer.Bytes()), pacer)
}

func appendEntries(b []byte, entries []entry) []byte {
	for _, e := range entries {
		b = binary.LittleEndian.AppendUint64(b, uint64(e))
	}
	return b
}

func parseEntries(b []byte) []entry {
	entries := make([]entry, len(b)/entryBytes)
	for i := range entries {
		entries[i] = entry(binary.LittleEndian.Uint64(b[i*entryBytes:]))
	}
	return entries
}

// Adopt puts indexes to use, and frees their part of the table. The set is the latest, and has no update under way.
// Those of files that have grown or gone since are deleted.
func (s *Set) Adopt(indexes []*Index) {
	var indexed [1 << ordinalBits]bool
	for _, x := range indexes {
		if i := slices.IndexFunc(s.files, func(f File) bool { return f.Extent == x.of }); i >= 0 {
			s.table.addIndex(x) // first, as a lookup goes from the table to the indexes
			indexed[s.files[i].ordinal] = true
		} else {
			s.folder.RemoveIndex(x.of.Number)
		}
	}
	if s.table != nil {
		s.table.keep(func(o ordinal) bool { return !indexed[o] })
	}
}

// loadIndex returns nil unless a file has a sound one.
func loadIndex(f *history.File) *Index {
	x := &Index{of: f.Extent}
	footer, err := x.read(f, x.blocks(), -1)
	if err != nil || f.Salt == 0 {
		return nil
	}
	filter, err := xorfilter.LoadBinaryFuse[uint16](bytes.NewReader(footer[x.blocks()*entryBytes:]))
	if err != nil {
		return nil
	}
	x.filter, x.fences = *filter, parseEntries(footer[:x.blocks()*entryBytes])
	return x
}

// read returns what follows the checksum of a block, which has some size, or else goes to the end.
func (x *Index) read(f *history.File, block, size int) ([]byte, error) {
	data, err := f.ReadIndex(int64(block)*blockBytes, size)
	if err != nil || len(data) < sumBytes || !bytes.Equal(data[:sumBytes], x.sum(block, data[sumBytes:])) {
		return nil, errBadIndex
	}
	return data[sumBytes:], nil
}

// find returns the entries that may be a key's. If the index fails, it reads the file instead.
func (x *Index) find(f *history.File, key []byte) (found []entry, err error) {
	wanted := entry(xxhash.Sum64(key)) >> positionBits
	block, _ := slices.BinarySearch(x.fences, wanted<<positionBits)
	for more := true; more && block < len(x.fences); block++ {
		data, err := x.read(f, block, blockBytes)
		if err != nil {
			x.spoiled.Store(true)
			return search(f, key)
		}
		entries := parseEntries(data)[:min(blockEntries, int(x.of.Entries)-block*blockEntries)]
		found = append(found, slices.DeleteFunc(entries, func(e entry) bool { return e>>positionBits != wanted })...)
		more = x.fences[block]>>positionBits == wanted
	}
	return found, nil
}

func search(f *history.File, key []byte) (found []entry, err error) {
	sweep := history.Sweep{Pacer: pace.None{}}
	err = sweep.VisitAll(f, 0, func(at history.Pointer, there, _ []byte) bool {
		if bytes.Equal(there, key) {
			found = append(found, newEntry(0, 0, at.Offset(), at.Length))
		}
		return true
	})
	return found, err
}

func (t *table) allIndexes() []*Index {
	if t == nil || t.indexes.Load() == nil {
		return nil
	}
	return *t.indexes.Load()
}

func (t *table) indexOf(e history.Extent) *Index {
	all := t.allIndexes()
	if i, found := slices.BinarySearchFunc(all, e.Number, byFile); found && all[i].of == e {
		return all[i]
	}
	return nil
}

func byFile(x *Index, n history.Number) int { return cmp.Compare(x.of.Number, n) }

// addIndex replaces any other of the same file.
func (t *table) addIndex(x *Index) {
	all := slices.DeleteFunc(slices.Clone(t.allIndexes()), func(old *Index) bool { return old.of.Number == x.of.Number })
	i, _ := slices.BinarySearchFunc(all, x.of.Number, byFile)
	t.indexes.Store(new(slices.Insert(all, i, x)))
}
