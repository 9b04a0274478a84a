package history

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A Pacer spreads work on the disk over time.
type Pacer interface {
	// StepBytes returns how much to read or write at once.
	StepBytes() int
	// Step does some work, and may then rest.
	Step(work func())
}

// An Appender adds whole blocks to a file, past the system's cache. It never writes a block
// that was synced before, so a loss of power cannot tear one.
type Appender struct {
	file      vfs.File
	pacer     Pacer
	offset    int64 // of the buffer
	buffer    []byte
	large     []byte // see room
	stepBytes int    // as the pacer last said
}

// Append opens or creates a file, to write from an offset that an earlier appender ended at.
func Append(fs vfs.FS, path string, offset int64, pacer Pacer) (*Appender, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if offset == 0 {
		if err := SyncDir(fs, fs.PathDir(path)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	directio.Use(file, true)
	return &Appender{file: file, pacer: pacer, offset: offset, buffer: directio.Borrow(), stepBytes: pacer.StepBytes()}, nil
}

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// End returns where the next byte goes.
func (a *Appender) End() int64 { return a.offset + int64(len(a.buffer)) }

const leastStepBytes = 128 << 10

// room returns an empty slice in which to make the next Write, of up to so many bytes. Unless those are many, that then copies nothing.
func (a *Appender) room(bytes int) []byte {
	if bytes > leastStepBytes {
		a.large = slices.Grow(a.large[:0], bytes)
		return a.large
	}
	a.buffer = directio.Grow(a.buffer, bytes)
	return a.buffer[len(a.buffer):]
}

// Write adds bytes, which it does not keep.
func (a *Appender) Write(p []byte) (err error) {
	for len(p) > 0 && err == nil {
		n := min(len(p), leastStepBytes)
		a.buffer, p = append(directio.Grow(a.buffer, n), p[:n]...), p[n:]
		if len(a.buffer) >= max(leastStepBytes, a.stepBytes) {
			err, a.stepBytes = a.flush(), a.pacer.StepBytes()
		}
	}
	return err
}

func (a *Appender) flush() (err error) {
	whole := directio.RoundDown(len(a.buffer))
	if whole > 0 {
		a.pacer.Step(func() { _, err = a.file.WriteAt(a.buffer[:whole], a.offset) })
	}
	a.offset, a.buffer = a.offset+int64(whole), a.buffer[:copy(a.buffer, a.buffer[whole:])]
	return err
}

// Sync pads the file with zeros to the end of a block, and makes it durable.
func (a *Appender) Sync() error {
	padding := directio.RoundUp(len(a.buffer)) - len(a.buffer)
	a.buffer = append(directio.Grow(a.buffer, padding), make([]byte, padding)...)
	if err := a.flush(); err != nil {
		return err
	}
	return a.file.Sync()
}

// Close drops what has not been synced.
func (a *Appender) Close() error {
	directio.Return(a.buffer)
	a.offset, a.buffer = a.End(), nil
	return a.file.Close()
}
