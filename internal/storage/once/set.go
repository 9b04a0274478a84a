package once

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// A File is the durable part of one file. Its owner records it, along with the rest of a checkpoint.
type File struct {
	history.Extent
	// Expires is after every deadline in it, in Unix milliseconds.
	Expires int64
	// sum stands in for the salt of a file from before format 5, which never grows. It is zero until that is first read.
	sum uint64

	ordinal ordinal
	sealed  bool // see Update.Seal
}

// Code implements wire.Value.
func (f *File) Code(c *wire.Codec) {
	f.Extent.Code(c)
	wire.Int(c, &f.Expires)
	if c.Since(5) {
		wire.Int(c, &f.sum)
	}
}

func (f *File) full() bool { return f.Bytes >= fileBytes || f.Entries >= history.MaxFileEntries }

// A Set is the outcomes as of one checkpoint. Any goroutine may read it, for as long as it holds it.
type Set struct {
	*history.Set
	folder *history.Folder
	files  []File // by number
	// table is shared with later sets, and so may know of more. It is nil while there is no file.
	table *table
	last  ordinal
	// damage was met in opening a file, so no id is known to be absent.
	damage error
}

// Empty returns a set without files, held once.
func Empty(folder *history.Folder) *Set { return &Set{Set: new(history.Set).With(nil), folder: folder} }

// Open reads some files' indexes, and reads through those that have none. If the error is damage it also returns a set, which takes more
// outcomes, but fails every lookup.
func Open(folder *history.Folder, files []File, pacer history.Pacer) (*Set, error) {
	if len(files) == 0 {
		return Empty(folder), nil
	}
	s, entries := &Set{folder: folder, files: slices.Clone(files), table: new(table)}, 0
	for i := range s.files {
		s.last++
		s.files[i].ordinal = s.last
	}
	var flaws []*history.Flaw
	var err error
	if s.Set, flaws, err = folder.Open(extents(files)); err != nil {
		return nil, err
	} else if len(flaws) > 0 {
		s.damage = flaws[0]
	}
	for _, f := range s.Files() {
		if x := loadIndex(f); x != nil {
			s.table.addIndex(x)
		} else {
			entries += int(f.Entries)
		}
	}
	s.table.reserve(entries)
	sweep := history.Sweep{Pacer: pacer}
	for i := 0; i < len(files) && s.damage == nil; i++ {
		if s.table.indexOf(files[i].Extent) == nil {
			s.damage = s.tabulate(&sweep, &s.files[i])
		}
	}
	if s.damage != nil && !errors.Is(s.damage, history.ErrDamaged) {
		s.Release()
		return nil, s.damage
	}
	return s, s.damage
}

func (s *Set) tabulate(sweep *history.Sweep, f *File) error {
	sum := xxhash.New()
	err := sweep.VisitAll(s.Find(f.Number), 0, func(at history.Pointer, key, value []byte) bool {
		if f.Salt == 0 {
			_, _ = sum.Write(key) // never fails
			_, _ = sum.Write(value)
		}
		h := hashOf(key)
		s.table.add(h, newEntry(h, f.ordinal, at.Offset(), at.Length))
		return true
	})
	if err == nil && f.Salt == 0 {
		if f.sum = cmp.Or(f.sum, sum.Sum64()); f.sum != sum.Sum64() {
			return fmt.Errorf("%w: %s has changed since the upgrade", history.ErrDamaged, f.Number.Name())
		}
	}
	return err
}

func extents(files []File) (all []history.Extent) {
	for _, f := range files {
		all = append(all, f.Extent)
	}
	return all
}

// MayHave reports whether a key is worth a Get. It does no I/O, and needs no hold.
func (s *Set) MayHave(key []byte) bool {
	if s.damage != nil || s.table == nil {
		return s.damage != nil
	}
	// Ids move both ways between the table and the indexes, so only a look at both at one moment shows that one is absent.
	var room [4]entry
	indexes := s.table.indexes.Load()
	if len(s.table.find(room[:0], hashOf(key))) > 0 || s.table.indexes.Load() != indexes {
		return true
	}
	h := xxhash.Sum64(key)
	return indexes != nil && slices.ContainsFunc(*indexes, func(x *Index) bool { return x.filter.Contains(h) })
}

// Expect adds to a batch what MayHave will wait for.
func (s *Set) Expect(batch *prefetch.Batch, key []byte) {
	if s.table != nil {
		s.table.expect(batch, hashOf(key))
	}
}

// Get returns a key's outcome, or nil. An id that was used again after its time has the later one.
func (s *Set) Get(key []byte) (stored []byte, err error) {
	if s.damage != nil || s.table == nil {
		return nil, s.damage
	}
	var latest Outcome
	read := func(f *history.File, e entry) {
		if err != nil || e.offset() >= f.Bytes {
			return
		}
		var there, value []byte
		there, value, err = f.Read(f.PointerTo(e.offset(), min(e.readBytes(), f.Bytes-e.offset())))
		if o, _ := Parse(value); err == nil && bytes.Equal(there, key) && o.Deadline >= latest.Deadline {
			stored, latest = value, o
		}
	}
	for _, e := range s.table.find(nil, hashOf(key)) {
		if i := slices.IndexFunc(s.files, func(f File) bool { return f.ordinal == e.file() }); i >= 0 {
			read(s.Find(s.files[i].Number), e)
		}
	}
	h := xxhash.Sum64(key)
	for _, x := range s.table.allIndexes() {
		if err != nil || !x.filter.Contains(h) {
			continue
		} else if f := s.Find(x.of.Number); f != nil && f.Is(x.of) {
			var found []entry
			found, err = x.find(f, key)
			for _, e := range found {
				read(f, e)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return stored, nil
}

// Visit reads the outcomes that are not overdue, from the address of one, or from zero, until
// visit returns false. The key and the value are valid only during the call.
func (s *Set) Visit(sweep *history.Sweep, address uint64, nowMillis int64, visit func(address uint64, key, value []byte) bool) error {
	from, more, err := history.Pointer{Address: address}, true, s.damage
	if sweep.Rescuing {
		err = nil
	}
	for i := 0; i < len(s.files) && more && err == nil; i++ {
		var offset int64
		if f := &s.files[i]; f.Number < from.File() || f.Expires <= nowMillis || s.Find(f.Number) == nil {
			continue
		} else if f.Number == from.File() {
			offset = from.Offset()
		}
		err = sweep.VisitAll(s.Find(s.files[i].Number), offset, func(at history.Pointer, key, value []byte) bool {
			more = Overdue(value, nowMillis) || visit(at.Address, key, value)
			return more
		})
	}
	return err
}

// Expired reports whether an Update at some time would drop a file. It needs no hold.
func (s *Set) Expired(nowMillis int64) bool {
	return slices.ContainsFunc(s.files, func(f File) bool { return f.Expires <= nowMillis })
}

// MemoryBytes returns the size of the table and the filters. It needs no hold.
func (s *Set) MemoryBytes() int64 {
	if s.table == nil {
		return 0
	}
	return s.table.bytes()
}

func byNumber(a, b File) int { return cmp.Compare(a.Number, b.Number) }
