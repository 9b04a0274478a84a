//go:build !linux

package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// A Writer writes to files for one goroutine at a time.
type Writer struct{}

// NewWriter returns a Writer, which must be closed.
func NewWriter() (*Writer, error) { return &Writer{}, nil }

func (*Writer) write(f vfs.File, p []byte, offset int64, durable bool) error {
	return writePlainly(f, p, offset, durable)
}

// Signal reports that there is no eventfd.
func (*Writer) Signal() (fd int, ok bool) { return 0, false }

// CanBegin reports that every write must be waited for.
func (*Writer) CanBegin(vfs.File) bool { return false }

// Begin must not be called.
func (*Writer) Begin(vfs.File, []byte, int64, *Naming, *Patch) {
	panic("directio: no write can be begun")
}

// End reports that no write is under way.
func (*Writer) End() (ended bool, err error) { return true, nil }

// Close ends the Writer.
func (*Writer) Close() {}
