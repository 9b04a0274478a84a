package anchor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrInUse says that a folder is another process's.
var ErrInUse = errors.New("another process is using it, and must be stopped first")

// Lock keeps other anchors off the folders, until this one is closed or its process ends.
func (a *Anchor) Lock() error {
	for _, dir := range a.held {
		if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
			return fmt.Errorf("%s: %w", dir.Name(), ErrInUse)
		} else if err != nil {
			return fmt.Errorf("locking %s: %w", dir.Name(), err)
		}
	}
	return nil
}

// CheckUnused fails if another process has a Pebble open in a folder, or in one just inside it. That is the
// only lock that v0.5.0 and older take. The caller must have none open there, as looking would release it.
func CheckUnused(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, e := range entries {
		if name := e.Name(); name == pebbleLock {
			err = errors.Join(err, checkUnlocked(filepath.Join(dir, name)))
		} else if e.IsDir() && name != "lost+found" && !strings.HasPrefix(name, ".") {
			err = errors.Join(err, checkUnlocked(filepath.Join(dir, name, pebbleLock)))
		}
		if errors.Is(err, ErrInUse) {
			return fmt.Errorf("%s: %w", dir, ErrInUse)
		}
	}
	return err
}

const pebbleLock = "LOCK"

func checkUnlocked(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err = unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err == nil && lock.Type != unix.F_UNLCK {
		err = ErrInUse
	}
	return errors.Join(err, file.Close())
}
