package once

import (
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

const (
	// spanMillis of deadlines share a file, so outcomes outlive theirs by up to so long.
	spanMillis = max(int64(Retention/8/1e6), millisPerMinute)
	fileBytes  = 1 << offsetBits
)

var errTooManyFiles = errors.New("a shard has more ONCE ids than its table can tell apart")

// An Update makes the next set from the last. Until Commit it changes nothing that anyone reads,
// and what it has written counts for nothing.
type Update struct {
	from      *Set
	next      Set
	nowMillis int64
	pacer     history.Pacer
	dropped   bool // a file, before its date

	spans []span
	grown []*history.File
	added [][]addition // in pieces, as one slice would be copied again and again as it grew
}

// A span writes the outcomes that expire together.
type span struct {
	*history.Writer
	expires int64
	// number and ordinal are those of the file that it wrote to last.
	number  history.Number
	ordinal ordinal
}

type addition struct {
	hash  hash
	entry entry
}

// Update begins the set that follows s. It lacks what has expired, or all of s if erase is set.
// A set has one update at a time, which the caller closes.
func (s *Set) Update(erase bool, nowMillis int64, pacer history.Pacer) *Update {
	u := &Update{from: s, next: Set{folder: s.folder}, nowMillis: nowMillis, pacer: pacer}
	if !erase {
		u.next = *s
		u.next.files = slices.DeleteFunc(slices.Clone(s.files), func(f File) bool { return f.Expires <= nowMillis })
	}
	return u
}

// Add appends a key's outcome, unless it has expired.
func (u *Update) Add(key, stored []byte) error {
	o, ok := Parse(stored)
	if !ok { // which is for its reader to report
		o.Deadline = u.nowMillis + Retention.Milliseconds()
	}
	expires := (o.Deadline/spanMillis + 1) * spanMillis
	if expires <= u.nowMillis {
		return nil
	}
	w := u.spanFor(expires)
	at, err := w.Add(key, stored)
	if err == nil && at.File() != w.number {
		err = u.beginFile(w, at.File())
	}
	h := hashOf(key)
	const pieceLength = 1 << 10
	if len(u.added) == 0 || len(u.added[len(u.added)-1]) == pieceLength {
		u.added = append(u.added, make([]addition, 0, pieceLength))
	}
	last := &u.added[len(u.added)-1]
	*last = append(*last, addition{h, newEntry(h, w.ordinal, at.Offset(), at.Length)})
	return err
}

func (u *Update) spanFor(expires int64) *span {
	if i := slices.IndexFunc(u.spans, func(w span) bool { return w.expires == expires }); i >= 0 {
		return &u.spans[i]
	}
	w := span{expires: expires}
	var tail *history.File
	for _, f := range u.next.files {
		if f.Expires == expires && f.Salt != 0 && !f.sealed && u.next.damage == nil && !f.full() && u.next.table.indexOf(f.Extent) == nil {
			tail, w.number, w.ordinal = u.from.Find(f.Number), f.Number, f.ordinal
		}
	}
	w.Writer = u.next.folder.NewPlainWriter(tail, fileBytes, u.pacer)
	u.spans = append(u.spans, w)
	return &u.spans[len(u.spans)-1]
}

// beginFile gives out ordinals in a ring, so that nobody who holds an earlier set meets one again.
func (u *Update) beginFile(w *span, number history.Number) error {
	s := &u.next
	for range 1 << ordinalBits {
		s.last = (s.last + 1) % (1 << ordinalBits)
		taken := func(f File) bool { return f.ordinal == s.last }
		if s.last != 0 && !slices.ContainsFunc(s.files, taken) && !slices.ContainsFunc(u.from.files, taken) {
			w.number, w.ordinal = number, s.last
			s.files = append(s.files, File{Extent: history.Extent{Number: number}, Expires: w.expires, ordinal: s.last})
			return nil
		}
	}
	return errTooManyFiles
}

// Sync makes the outcomes durable, and returns the files of the next set.
func (u *Update) Sync() ([]File, error) {
	for _, w := range u.spans {
		grown, err := w.Finish()
		if err != nil {
			return nil, err
		}
		u.grown = append(u.grown, grown...)
	}
	files := u.next.files
	for _, f := range u.grown {
		files[slices.IndexFunc(files, func(g File) bool { return g.Number == f.Number })].Extent = f.Extent
	}
	slices.SortFunc(files, byNumber)
	return files, nil
}

// Commit returns the next set, held once, and deletes the files that it lacks. The caller has made
// a durable record of those that Sync returned.
func (u *Update) Commit() *Set {
	s, all := &u.next, u.from.With(u.grown)
	defer all.Release()
	s.Set = all.Only(extents(s.files))
	switch {
	case len(s.files) == 0:
		s.table, s.damage = nil, nil
	case s.table == nil:
		s.table = new(table)
	case u.dropped || u.from.Expired(u.nowMillis):
		var kept [1 << ordinalBits]bool
		for _, f := range s.files {
			kept[f.ordinal] = true
		}
		s.table.keep(func(o ordinal) bool { return kept[o] })
		s.table.indexes.Store(new(slices.DeleteFunc(slices.Clone(s.table.allIndexes()), func(x *Index) bool { return s.Find(x.of.Number) == nil })))
	}
	const together = 64
	var ahead prefetch.Batch
	for _, piece := range u.added {
		for some := range slices.Chunk(piece, together) {
			for _, a := range some {
				s.table.expect(&ahead, a.hash)
			}
			ahead.Load()
			for _, a := range some {
				s.table.add(a.hash, a.entry)
			}
		}
	}
	return new(*s)
}

// Close deletes the files that the update began, unless it was committed.
func (u *Update) Close() {
	for _, w := range u.spans {
		w.Close()
	}
}
