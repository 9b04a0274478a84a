// Package worn gives tests a file system with a bad sector.
package worn

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SectorBytes is how much is unreadable.
const SectorBytes = 4096

// FS is a file system on which the sector that has some byte of one file cannot be read. A write of
// part of that sector fails too. Deleting the file is the cure.
func FS(fs vfs.FS, path string, offset int64) vfs.FS {
	return &disk{FS: fs, path: path, start: offset / SectorBytes * SectorBytes}
}

type disk struct {
	vfs.FS
	path  string
	start int64
	gone  bool
}

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return d.wrap(name, f), err
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrap(name, f), err
}

func (d *disk) Remove(name string) error {
	if name == d.path {
		d.gone = true
	}
	return d.FS.Remove(name)
}

func (d *disk) wrap(name string, f vfs.File) vfs.File {
	if name != d.path || d.gone || f == nil {
		return f
	}
	return &file{File: f, start: d.start}
}

type file struct {
	vfs.File
	start, position int64
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if n > 0 && offset < f.start+SectorBytes && offset+int64(n) > f.start {
		clear(p)
		return 0, syscall.EIO
	}
	return n, err
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if offset/SectorBytes*SectorBytes == f.start && len(p) < SectorBytes {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, offset)
}
