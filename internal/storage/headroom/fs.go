package headroom

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS returns the disk's file system, on which whatever finds no room waits for some.
// To the log and the store a full disk is then a frozen one, which they outlast.
//
// A sync that fails is never repeated, as the kernel may have dropped its pages.
func (d *Disk) FS() vfs.FS { return patientFS{d.fs, d} }

type patientFS struct {
	vfs.FS
	disk *Disk
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs patientFS) open(try func() (vfs.File, error)) (vfs.File, error) {
	file := patientFile{disk: fs.disk}
	if err := fs.disk.persist(func() (err error) {
		file.File, err = try()
		return err
	}); err != nil {
		return nil, err
	}
	return file, nil
}

func (fs patientFS) Link(from, to string) error {
	return fs.disk.persist(func() error { return fs.FS.Link(from, to) })
}

func (fs patientFS) Rename(from, to string) error {
	return fs.disk.persist(func() error { return fs.FS.Rename(from, to) })
}

func (fs patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.disk.persist(func() error { return fs.FS.MkdirAll(dir, mode) })
}

type patientFile struct {
	vfs.File
	disk *Disk
}

func (f patientFile) Write(p []byte) (done int, err error) {
	err = f.disk.persist(func() error {
		n, err := f.File.Write(p[done:])
		done += n
		return err
	})
	return done, err
}

func (f patientFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.persist(func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}
