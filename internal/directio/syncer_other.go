//go:build !linux

package directio

import "github.com/cockroachdb/pebble/v2/vfs"

// A Syncer makes durable writes, one at a time.
type Syncer struct{}

// NewSyncer returns a Syncer, which must be closed.
func NewSyncer() (*Syncer, error) { return &Syncer{}, nil }

// Write writes blocks from Grow at an offset, and makes them durable.
func (*Syncer) Write(f vfs.File, blocks []byte, offset int64) error {
	return writeAndSync(f, blocks, offset)
}

// Close releases the Syncer.
func (*Syncer) Close() error { return nil }
