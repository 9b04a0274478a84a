package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// Data that is given up, although it is sound, is first written out as a store of its own with just that
// shard. It lies in this one's folder, and only an operator deletes it.
const (
	givenUpPrefix      = "given-up-"
	givenUpMemoryBytes = 32 << 20
	givenUpChunkBytes  = 1 << 20
	unfinishedSuffix   = ".new"
	// asSavedSuffix ends the name of a shard's own files, which are kept too if the copy meets damage.
	asSavedSuffix = ".as-saved"
)

// A Quarantine is a bank's content, on its way into such a store.
type Quarantine struct {
	*Snapshot
	volume *volume
	meta   []byte
}

// Quarantine captures the bank, which may then be erased. No checkpoint may say so until Write has returned.
func (sh *Bank) Quarantine(meta []byte) *Quarantine {
	return &Quarantine{sh.Snapshot(), sh.volume, meta}
}

// Write makes the content durable, with the meta as its checkpoint's, and closes the
// snapshot. Any goroutine may call it.
func (k *Quarantine) Write() error {
	defer k.Close()
	s := k.volume.store
	name := fmt.Sprintf("%s%05d-%016x", givenUpPrefix, k.bounds.First, xxhash.Sum64(k.meta))
	dir := s.fs.PathJoin(s.dir, name)
	if done, err := exists(s.fs, dir); done || err != nil { // before a crash
		return err
	}
	if err := s.removeAll(dir + unfinishedSuffix); err != nil {
		return err
	}
	other, err := Open(dir+unfinishedSuffix, Options{FS: s.fs, MemoryBytes: givenUpMemoryBytes, Logger: s.logger, Now: s.now})
	if err != nil {
		return err
	}
	other.Hurry()
	damage, err := k.copyTo(other)
	if err = errors.Join(err, other.Close()); err == nil && damage != nil {
		s.logger.Error("the data that is set aside is damaged, so its files are kept as well", "folder", dir, "error", damage)
		err = k.volume.linkInto(s.fs.PathJoin(dir+unfinishedSuffix, volumeName(k.bounds.First)+asSavedSuffix))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(s.fs.Rename(dir+unfinishedSuffix, dir), history.SyncDir(s.fs, s.dir)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.givenUp = append(s.givenUp, name)
	return nil
}

// copyTo begins again if it meets damage, in the slower way that passes over that.
func (k *Quarantine) copyTo(other *Store) (damage, err error) {
	sh, _, err := other.Shard(k.bounds)
	if err != nil {
		return nil, err
	}
	if damage, err = k.fill(sh, k.Chunk); damage != nil && err == nil && k.base != nil {
		sh.Erase()
		_, err = k.fill(sh, k.rescue().chunk)
	}
	return damage, err
}

// fill goes as far as the first damage that is reported. It waits for a bucket that is down.
func (k *Quarantine) fill(sh *Bank, chunk func(cursor []byte, maxBytes int) (effects, next []byte, err error)) (damage, err error) {
	for cursor, more := []byte(nil), true; more && err == nil; more = len(cursor) > 0 {
		var effects, next []byte
		err = k.volume.store.tier.Insist(func() (err error) {
			effects, next, err = chunk(cursor, givenUpChunkBytes)
			return err
		})
		if cursor = next; errors.Is(err, ErrDamaged) {
			cursor, damage, err = nil, err, nil
		} else if err == nil {
			err = sh.Apply(effects)
		}
		if err == nil && (len(cursor) == 0 || sh.DirtyBytes() > givenUpMemoryBytes/4) {
			err = sh.Freeze(k.meta).Write()
		}
	}
	return damage, err
}

func (s *Store) findGivenUp() error {
	names, err := s.fs.List(s.dir)
	s.givenUp = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, givenUpPrefix) || strings.HasSuffix(name, unfinishedSuffix)
	})
	slices.Sort(s.givenUp)
	return err
}

// GivenUp returns the folders of data that was set aside, and is still there. Any goroutine may call it.
func (s *Store) GivenUp() (dirs []string) {
	s.mu.Lock()
	names := slices.Clone(s.givenUp)
	s.mu.Unlock()
	for _, name := range names {
		dir := s.fs.PathJoin(s.dir, name)
		if there, _ := exists(s.fs, dir); there {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}
