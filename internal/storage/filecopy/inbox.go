package filecopy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
)

const (
	suffix = ".copied"
	// partialName is the file that is arriving. It is renamed once all of it is durable.
	partialName = "partial" + suffix
)

// An Inbox has the files that have arrived in a shard's folder. Any goroutine may use it.
//
// Nothing depends on what it keeps: a file that has gone by the time it is needed shows as damage to
// the staged copy, which is then made again.
type Inbox struct {
	fs   vfs.FS
	dir  string
	held atomic.Pointer[[]ID] // nil while it has nothing, not even part of a file

	mu       sync.Mutex
	arriving ID
	out      *history.Appender
}

// NewInbox does no I/O.
func NewInbox(fs vfs.FS, dir string) *Inbox { return &Inbox{fs: fs, dir: dir} }

func (in *Inbox) path(id ID) string {
	return in.fs.PathJoin(in.dir, fmt.Sprintf("%016x%s", id, suffix))
}

func (in *Inbox) partialPath() string { return in.fs.PathJoin(in.dir, partialName) }

// Open finds the files that arrived before a restart.
func (in *Inbox) Open() error { return in.keep(func(ID) bool { return true }) }

// Clear deletes them all.
func (in *Inbox) Clear() error { return in.keep(func(ID) bool { return false }) }

// Held lists the whole files, and reports whether there is anything to clear. It never waits.
func (in *Inbox) Held() (_ []ID, used bool) {
	if held := in.held.Load(); held != nil {
		return *held, true
	}
	return nil, false
}

func (in *Inbox) keep(wanted func(ID) bool) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closePartial()
	names, err := in.fs.List(in.dir)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	var held []ID
	for _, name := range slices.Sorted(slices.Values(names)) {
		stem, ours := strings.CutSuffix(name, suffix)
		if id, unparsed := strconv.ParseUint(stem, 16, 64); ours && unparsed == nil && wanted(ID(id)) {
			held = append(held, ID(id))
		} else if ours {
			err = errors.Join(err, in.fs.Remove(in.fs.PathJoin(in.dir, name)))
		}
	}
	if len(held) == 0 {
		in.held.Store(nil)
	} else {
		in.held.Store(&held)
	}
	return err
}

// Close lets go of a file that has arrived in part.
func (in *Inbox) Close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closePartial()
}

func (in *Inbox) closePartial() {
	if in.out != nil {
		in.out, _ = nil, in.out.Close() // what it wrote is given up
	}
}

// Announce takes the body of such a chunk, and deletes the files that this copy has no use for.
func (in *Inbox) Announce(body []byte) error {
	var files listing
	if wire.Decode(body, &files) != nil {
		return ErrMalformed
	}
	wanted := map[ID]bool{}
	for _, e := range files {
		wanted[idOf(e)] = true
	}
	return in.keep(func(id ID) bool { return wanted[id] })
}

// Write takes the body of a chunk of Bytes.
func (in *Inbox) Write(body []byte, pacer history.Pacer) (err error) {
	var p piece
	if _, err := binary.Decode(body, binary.BigEndian, &p); err != nil {
		return ErrMalformed
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	held, _ := in.Held()
	if p.Offset == 0 {
		in.closePartial()
		in.held.Store(&held)
		_ = in.fs.Remove(in.partialPath()) // if there is one
		if in.out, err = history.Append(in.fs, in.partialPath(), 0, pacer); err != nil {
			return err
		}
		in.arriving = p.File
	} else if in.out == nil || in.arriving != p.File || in.out.End() != p.Offset {
		return nil // its start has been cleared away
	}
	if err := in.out.Write(body[pieceBytes:]); err != nil {
		in.closePartial()
		return err
	} else if in.out.End() < p.FileBytes {
		return nil
	}
	err = in.out.Sync()
	if in.closePartial(); err == nil {
		err = in.fs.Rename(in.partialPath(), in.path(p.File))
	}
	if err == nil {
		in.held.Store(new(append(slices.Clip(held), p.File)))
	}
	return err
}

// Deliver takes the body of such a chunk, and gives the files to their folder. It returns them by
// the numbers that they had at the source, for the caller to release. Damage to one does not stop it.
func (in *Inbox) Deliver(body []byte, to *history.Folder) (files []*history.File, from []history.Number, err error) {
	var extents listing
	if wire.Decode(body, &extents) != nil {
		return nil, nil, ErrMalformed
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	defer to.ForgetDictionary() // the source may have yet to purge what this folder has
	var damage error
	for _, e := range extents {
		f, err := to.Adopt(in.path(idOf(e)), e)
		if files, from = append(files, f), append(from, e.Number); errors.Is(err, history.ErrDamaged) {
			damage = err
		} else if err != nil {
			return files, from, err
		}
	}
	if err := history.SyncDir(in.fs, in.dir); err != nil {
		return files, from, err
	}
	return files, from, damage
}
