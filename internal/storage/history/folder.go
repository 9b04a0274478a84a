package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/aio"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

const suffix = ".history"

// A Folder has history files, perhaps among others.
type Folder struct {
	// Salts draws those of new files. A simulation replaces it, before any other use.
	Salts func() uint32

	fs    vfs.FS
	dir   string
	codec atomic.Pointer[codec] // the last that was learnt or loaded
	era   atomic.Uint32         // counts the times that those were forgotten

	openRemote RemoteOpener // or nil

	mu   sync.Mutex
	open map[Number]int // handles
	last Number
}

// NewFolder does no I/O.
func NewFolder(fs vfs.FS, dir string) *Folder {
	return &Folder{Salts: rand.Uint32, fs: fs, dir: dir, open: map[Number]int{}}
}

// ForgetDictionary has the next file learn its own. The last one is made of pieces of values, which may have been erased.
func (d *Folder) ForgetDictionary() {
	d.codec.Store(nil)
	d.era.Add(1)
}

func (d *Folder) path(n Number) string { return d.fs.PathJoin(d.dir, n.Name()) }

// Start points to the file's first entry, whatever its length.
func (n Number) Start() Pointer { return pointerTo(n, 0, 0) }

// Name returns the file's name.
func (n Number) Name() string { return fmt.Sprintf("%06d%s", n, suffix) }

// claim returns a handle with one reference, for the given number or else for the next. Numbers
// go round, and by then nobody holds a pointer into the last file that had one.
func (d *Folder) claim(n Number) *handle {
	d.mu.Lock()
	defer d.mu.Unlock()
	for next := d.last; n == 0; {
		if next = (next + 1) % (1 << numberBits); d.open[next] == 0 {
			n, d.last = next, next
		}
	}
	d.open[n], d.last = d.open[n]+1, max(d.last, n)
	h := &handle{folder: d, number: n}
	h.refs.Store(1)
	return h
}

func (h *handle) openReader() (err error) {
	reader, err := h.folder.fs.Open(h.Path(), vfs.RandomReadsOption)
	if err == nil {
		h.reader, h.fd = reader, reader.Fd()
		h.cacheable = h.fd != vfs.InvalidFd && aio.Prepare(h.fd)
	}
	return err
}

// Open returns a set of files, and the damage that shows without reading their entries.
func (d *Folder) Open(extents []Extent) (_ *Set, flaws []*Flaw, err error) {
	var files []*File
	defer func() { release(files) }()
	for _, e := range extents {
		f := &File{Extent: e, handle: d.claim(e.Number)}
		files = append(files, f)
		err := f.load()
		if flaw, damaged := errors.AsType[*Flaw](err); damaged {
			flaws = append(flaws, flaw)
		} else if err != nil {
			return nil, nil, err
		}
	}
	return new(Set).With(files), flaws, nil
}

func (f *File) load() error {
	if err := f.open(); errors.Is(err, os.ErrNotExist) {
		return pointerTo(f.Number, 0, 0).damaged("is missing")
	} else if directio.Unreadable(err) {
		return f.Number.Start().unreadable(err)
	} else if err != nil {
		return err
	} else if f.remote != nil {
		return f.loadDictionary()
	}
	info, err := f.reader.Stat()
	if err != nil {
		return err
	}
	if err = f.loadDictionary(); info.Size() < f.Bytes {
		return pointerTo(f.Number, info.Size(), 0).damaged("has been cut off")
	}
	return err
}

func (f *File) loadDictionary() error {
	at := f.Dictionary
	if at.Length == 0 {
		return nil
	}
	raw := f.excerpt(at)
	if f.remote == nil { // a start does not wait for the bucket
		var err error
		if raw, err = f.readAt(make([]byte, at.Length), at.Offset()); err != nil {
			return err
		}
	}
	_, stored, err := f.unwrap(at, raw)
	if err != nil {
		return err
	}
	if f.codec = f.folder.codec.Load(); f.codec == nil || !bytes.Equal(f.codec.stored, stored) {
		if f.codec, err = newCodec(bytes.Clone(stored)); err != nil {
			return at.damaged("is no dictionary")
		}
		f.folder.codec.Store(f.codec)
	}
	return nil
}

// RemoveStrays deletes the files that are not open, which a crash has left.
func (d *Folder) RemoveStrays() error {
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		var n Number
		_, unparsed := fmt.Sscanf(name, "%d", &n)
		stray := false
		switch path.Ext(name) {
		case suffix, indexSuffix:
			stray = d.open[n] == 0
		case StubSuffix:
			stray = d.open[n] == 0 || slices.Contains(names, n.Name())
		case ScratchSuffix:
			stray = true
		}
		if stray && unparsed == nil {
			err = errors.Join(err, d.fs.Remove(d.fs.PathJoin(d.dir, name)))
		}
	}
	return err
}
