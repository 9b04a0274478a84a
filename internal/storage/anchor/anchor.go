// Package anchor keeps a process to the folders that it opened. A path leads to another once a
// volume is mounted on it, and nothing that the process remembers is true of that one.
package anchor

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An Anchor holds some folders open, so that no other can be taken for one of them.
// Any goroutine may use it.
type Anchor struct {
	held   []*os.File
	infos  []os.FileInfo
	adrift func(error)
}

// Drop returns an anchor on the folders that some paths lead to now. adrift is told once one of
// them leads elsewhere, and must not return.
func Drop(adrift func(error), paths ...string) (*Anchor, error) {
	a := &Anchor{adrift: adrift}
	for _, path := range paths {
		dir, err := os.Open(path)
		if err != nil {
			return nil, errors.Join(err, a.Close())
		}
		info, err := dir.Stat()
		if a.held, a.infos = append(a.held, dir), append(a.infos, info); err != nil {
			return nil, errors.Join(err, a.Close())
		}
	}
	return a, nil
}

// Check returns only if each path still leads to its folder.
func (a *Anchor) Check() {
	for i, dir := range a.held {
		if info, err := os.Stat(dir.Name()); err != nil || !os.SameFile(info, a.infos[i]) {
			a.adrift(errors.Join(fmt.Errorf("%s is no longer the folder that was opened, as when a volume is mounted late", dir.Name()), err))
		}
	}
}

// Close lets go of the folders.
func (a *Anchor) Close() (err error) {
	for _, dir := range a.held {
		err = errors.Join(err, dir.Close())
	}
	return err
}

// Guard returns a file system that calls check before it follows any path, and again before
// it returns what it found there.
func Guard(fs vfs.FS, check func()) vfs.FS { return guardedFS{fs, check} }

type guardedFS struct {
	vfs.FS
	check func()
}

func (fs guardedFS) Unwrap() vfs.FS { return fs.FS }

// enter checks, and returns the check that is to be deferred.
func (fs guardedFS) enter() (leave func()) {
	fs.check()
	return fs.check
}

func (fs guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.enter()()
	return fs.FS.Create(name, category)
}

func (fs guardedFS) Link(from, to string) error {
	defer fs.enter()()
	return fs.FS.Link(from, to)
}

func (fs guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.check() // it changes nothing
	return fs.FS.Open(name, options...)
}

func (fs guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fs.enter()()
	return fs.FS.OpenReadWrite(name, category, options...)
}

func (fs guardedFS) OpenDir(name string) (vfs.File, error) {
	defer fs.check()
	return fs.FS.OpenDir(name)
}

func (fs guardedFS) Remove(name string) error {
	defer fs.enter()()
	return fs.FS.Remove(name)
}

func (fs guardedFS) RemoveAll(name string) error {
	defer fs.enter()()
	return fs.FS.RemoveAll(name)
}

func (fs guardedFS) Rename(from, to string) error {
	defer fs.enter()()
	return fs.FS.Rename(from, to)
}

func (fs guardedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.enter()()
	return fs.FS.ReuseForWrite(from, to, category)
}

func (fs guardedFS) MkdirAll(dir string, mode os.FileMode) error {
	defer fs.enter()()
	return fs.FS.MkdirAll(dir, mode)
}

func (fs guardedFS) Lock(name string) (io.Closer, error) {
	defer fs.enter()()
	return fs.FS.Lock(name)
}

func (fs guardedFS) List(dir string) ([]string, error) {
	defer fs.check()
	return fs.FS.List(dir)
}

func (fs guardedFS) Stat(name string) (vfs.FileInfo, error) {
	defer fs.check()
	return fs.FS.Stat(name)
}

func (fs guardedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.check()
	return fs.FS.GetDiskUsage(path)
}
