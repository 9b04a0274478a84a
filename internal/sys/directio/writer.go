package directio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNoRoom ends a write that found the disk full, though not in a sync, and so may be repeated.
var ErrNoRoom = errors.New("no room on the disk")

// A Naming makes a write the first of a file that is to get its name only once that write is durable.
type Naming struct {
	Head     []byte   // is written at the file's start
	Dir      vfs.File // is synced after the rename
	From, To string   // within Dir
}

// next stands for a file's own position, in place of an offset.
const next = -1

// Write writes all of p, which is not empty, after the file's last Write.
func (w *Writer) Write(f vfs.File, p []byte) error { return w.write(f, p, next, false) }

// WriteAndSync writes all of p at an offset, and makes the file's data durable.
func (w *Writer) WriteAndSync(f vfs.File, p []byte, offset int64) error {
	return w.write(f, p, offset, true)
}

func writePlainly(f vfs.File, p []byte, offset int64, durable bool) (err error) {
	if offset == next {
		_, err = f.Write(p)
	} else {
		_, err = f.WriteAt(p, offset)
	}
	if err != nil || !durable {
		return err
	}
	return f.SyncData()
}
