// Package atomicfile replaces files so that readers see the old content or the
// new, never a part.
package atomicfile

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/sys/diskem"
)

// Write replaces a file. A power failure may undo it.
func Write(path string, data []byte, mode os.FileMode) error {
	return write(path, bytes.NewReader(data), mode, func(*os.File) error { return nil })
}

// WriteDurably replaces a file, and waits until that is on disk.
func WriteDurably(path string, data []byte, mode os.FileMode) error {
	return CopyDurably(path, bytes.NewReader(data), mode)
}

// CopyDurably is WriteDurably for all that a reader has.
func CopyDurably(path string, content io.Reader, mode os.FileMode) error {
	if err := write(path, content, mode, syncFile); err != nil {
		return err
	}
	return SyncEntry(path)
}

// SyncEntry waits until the creation or removal of a file or folder is on disk.
func SyncEntry(path string) error {
	dir, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(syncFile(dir), dir.Close())
}

func syncFile(file *os.File) error {
	diskem.Wait(0, 1)
	return file.Sync()
}

func write(path string, content io.Reader, mode os.FileMode, finish func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	size, err := io.Copy(file, content)
	diskem.Wait(int(size), 0)
	if err = errors.Join(err, file.Chmod(mode), finish(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}
