package openfiles

import (
	"errors"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// patience is ample for the ports to shed what a lowered limit has no room for.
	patience      = 10 * time.Second
	retryInterval = 10 * time.Millisecond
)

// Patient returns a file system on which whatever finds no file to spare waits for one.
func Patient(fs vfs.FS) vfs.FS { return patientFS{fs} }

type patientFS struct{ vfs.FS }

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return Persist(func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

func (fs patientFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return Persist(func() (vfs.File, error) { return fs.FS.Open(name, options...) })
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return Persist(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs patientFS) OpenDir(name string) (vfs.File, error) {
	return Persist(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs patientFS) List(dir string) ([]string, error) {
	return Persist(func() ([]string, error) { return fs.FS.List(dir) })
}

// Persist tries again, for a while, whatever finds no file to spare.
func Persist[T any](try func() (T, error)) (T, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(retryInterval) {
		result, err := try()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || time.Now().After(deadline) {
			return result, err
		}
	}
}
