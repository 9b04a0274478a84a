//go:build !linux || race

package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// A Writer writes to files for one goroutine at a time.
type Writer struct{}

// NewWriter returns a Writer, which must be closed.
func NewWriter() (*Writer, error) { return &Writer{}, nil }

func (*Writer) write(f vfs.File, p []byte, offset int64, durable bool) error {
	return writePlainly(f, p, offset, durable)
}

// Close ends the Writer.
func (*Writer) Close() {}
