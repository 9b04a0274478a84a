package upkeep

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// A Debt is a purge that erasures have made due. It is an empty file too, and so outlives a restart.
// It is safe for concurrent use.
type Debt struct {
	fs   vfs.FS
	path string
	// incurred counts the erasures, and paid is what that was when the last finished purge began.
	incurred, paid atomic.Uint64

	mu     sync.Mutex // held for I/O
	onDisk bool
}

// OpenDebt returns the one with some file.
func OpenDebt(fs vfs.FS, path string) *Debt {
	d := &Debt{fs: fs, path: path}
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) { // if it cannot be told, a purge does no harm
		d.onDisk = true
		d.incurred.Store(1)
	}
	return d
}

// Incur notes an erasure, durably.
func (d *Debt) Incur() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.onDisk {
		file, err := d.fs.Create(d.path, vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(file.Close(), history.SyncDir(d.fs, d.fs.PathDir(d.path)))
		}
		if err != nil {
			return err
		}
	}
	d.onDisk = true
	d.incurred.Add(1)
	return nil
}

// Due reports whether a purge is, and returns what one that begins now will pay. It does no I/O.
func (d *Debt) Due() (erasures uint64, due bool) {
	erasures = d.incurred.Load()
	return erasures, erasures > d.paid.Load()
}

// Pay ends a purge. It does no I/O.
func (d *Debt) Pay(erasures uint64) { d.paid.Store(erasures) }

// Save deletes the file, if nothing is due.
func (d *Debt) Save() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, due := d.Due(); due || !d.onDisk {
		return nil
	}
	d.onDisk = false
	if err := d.fs.Remove(d.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
