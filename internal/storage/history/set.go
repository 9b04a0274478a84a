package history

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// A Set is some files, which stay open for as long as anyone holds it. It never changes.
type Set struct {
	files   []*File // by number
	holders atomic.Int32

	remotes     int
	remoteBytes int64
}

func byNumber(f *File, n Number) int { return cmp.Compare(f.Number, n) }

// With returns a new set, held once, which also has some files or longer extents of them.
func (s *Set) With(files []*File) *Set {
	all := slices.Clone(s.files)
	for _, f := range files {
		if i, found := slices.BinarySearchFunc(all, f.Number, byNumber); found {
			all[i] = f
		} else {
			all = slices.Insert(all, i, f)
		}
	}
	return newSet(all)
}

// Only returns a new set, held once, of the files that some extents name. It deletes
// the others, though whoever holds them can still read them.
func (s *Set) Only(extents []Extent) *Set {
	return newSet(slices.DeleteFunc(slices.Clone(s.files), func(f *File) bool {
		dropped := !slices.ContainsFunc(extents, func(e Extent) bool { return e.Number == f.Number })
		if dropped {
			f.folder.RemoveIndex(f.Number)
			_ = f.folder.fs.Remove(f.Path()) // or else it is a stray
			if f.reader == nil {
				_ = f.folder.fs.Remove(f.StubPath())
			}
		}
		return dropped
	}))
}

func newSet(files []*File) *Set {
	s := &Set{files: files}
	for _, f := range files {
		if f.refs.Add(1); f.remote != nil {
			s.remotes, s.remoteBytes = s.remotes+1, s.remoteBytes+f.Bytes
		}
	}
	s.holders.Store(1)
	return s
}

// Hold adds a holder, unless the last has let go.
func (s *Set) Hold() bool {
	for n := s.holders.Load(); n > 0; n = s.holders.Load() {
		if s.holders.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

// Release takes a holder away.
func (s *Set) Release() {
	if s.holders.Add(-1) == 0 {
		release(s.files)
	}
}

func release(files []*File) {
	for _, f := range files {
		f.Release()
	}
}

// Files returns the files in the order of their numbers. The caller does not change them.
func (s *Set) Files() []*File { return s.files }

// Find returns a file, or nil. It is open for as long as the set is held.
func (s *Set) Find(n Number) *File {
	if i, found := slices.BinarySearchFunc(s.files, n, byNumber); found {
		return s.files[i]
	}
	return nil
}

// Borrow is Find for a file that stays open until its own Release.
func (s *Set) Borrow(n Number) *File {
	f := s.Find(n)
	if f != nil {
		f.refs.Add(1)
	}
	return f
}

// Bytes returns the size of all the files.
func (s *Set) Bytes() (bytes int64) {
	for _, f := range s.files {
		bytes += f.Bytes
	}
	return bytes
}
