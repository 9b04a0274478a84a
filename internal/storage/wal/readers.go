package wal

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/sys/directio"
)

// maxReaders is how many segments stay open between reads.
const maxReaders = 8

// A reader is an open segment that reads share, as opening one costs ten times as much as reading a record.
type reader struct {
	vfs.File
	segment uint32
	users   int // the directory is one, while it lists it
}

// openToRead returns a segment's file, and what to call after the read.
func (d *directory) openToRead(segment uint32, direct bool) (_ vfs.File, done func() error, err error) {
	var r *reader
	if !direct {
		r = d.share(segment)
	}
	if r == nil {
		file, err := d.fs.Open(d.pathOf(segment, segmentSuffix))
		if err != nil {
			return nil, nil, err
		} else if direct {
			directio.Use(file, true)
			return file, file.Close, nil
		}
		r = &reader{file, segment, 2}
		d.keepOpen(r)
	}
	return r.File, func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.leave(r)
		return nil
	}, nil
}

func (d *directory) share(segment uint32) *reader {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.readers {
		if r.segment == segment {
			r.users++
			return r
		}
	}
	return nil
}

func (d *directory) keepOpen(r *reader) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readers = append(d.readers, r)
	d.dropReaders(maxReaders)
}

// dropReaders keeps the latest few. Like leave, it needs mu held.
func (d *directory) dropReaders(kept int) {
	for len(d.readers) > kept {
		d.leave(d.readers[0])
		d.readers = slices.Delete(d.readers, 0, 1)
	}
}

func (d *directory) leave(r *reader) {
	if r.users--; r.users == 0 {
		d.finished = append(d.finished, r.File)
		d.wake(d.janitor)
	}
}
