package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// Damage costs only the reads that meet it. The bank notes it, and goes on taking
// effects and checkpoints, which read nothing, until a sound copy takes its place.

// ErrDamaged is wrapped by every error that reports corrupt data on disk.
var ErrDamaged = history.ErrDamaged

var errForfeit = fmt.Errorf("%w: the replica was made from a damaged one", ErrDamaged)

// Damage returns the first damage that was met in the bank, if any. Any goroutine may call it.
func (sh *Bank) Damage() error {
	if sh.forfeit.Load() {
		return errForfeit
	} else if err := sh.damage.Load(); err != nil {
		return *err
	} else if err := sh.suspect.Load(); err != nil {
		return *err
	} else if flaw := sh.flaws.First(); flaw != nil {
		return flaw
	}
	return nil
}

func (sh *Bank) note(err error) error {
	if table, ok := errors.AsType[*lsm.Damage](err); ok && table.Bank == sh.spare.bank {
		sh.store.noteDamageIn(sh.dir, err)
	} else if flaw, confined := errors.AsType[*history.Flaw](err); confined && sh.outcomes.Load().Find(flaw.At.File()) == nil {
		sh.flaws.Add(flaw)
	} else if errors.Is(err, ErrDamaged) && !errors.Is(err, history.ErrUnavailable) {
		sh.damage.CompareAndSwap(nil, &err)
	}
	return err
}

func (sh *Bank) forgetDamage() {
	sh.damage.Store(nil)
	sh.suspect.Store(nil)
	sh.flaws.Clear()
}

// Salvage says how a damaged bank can be mended in place, if it can: with the values that another
// replica's Recall gives for some keys. If none is wanted, the rest is up to Reclaim.
func (sh *Bank) Salvage() (wanted [][]byte, possible bool) {
	if flaws := (keptBank{sh}).Flaws(); flaws != nil {
		return flaws.Wanted(), true
	}
	return nil, false
}

// Recall returns the value of such a key, or nil. Any goroutine may call it.
func (sh *Bank) Recall(key []byte) (value []byte) {
	if len(key) < slotKeyBytes || slotOfKey(key) < sh.bounds.First || slotOfKey(key) >= sh.bounds.End {
		return nil
	}
	var tx Tx
	read := func() {
		stored, _ := tx.Get(History, key[slotKeyBytes:])
		value = bytes.Clone(stored)
	}
	if sh.Read(&tx, slotOfKey(key), read) != nil {
		return nil
	}
	return value
}

// Supply reports whether a value is one that is wanted.
func (sh *Bank) Supply(key, value []byte) bool { return sh.flaws.Supply(key, value) }

// Forfeit makes a bank that nobody is reading stand for data that could not be had. Until it
// is erased, whatever it would have to read from disk is damaged, also after a restart.
func (sh *Bank) Forfeit() {
	sh.DrainBacklog()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.forfeit.Store(true)
	sh.blank, sh.beganEmpty = false, false
	sh.eachSlot((*slot).setUnknown)
}

// Lost reports that the shard once had data whose last checkpoint could not be read, and began
// again empty. What is left of that stays on disk until the checkpoint after a call of Found.
func (sh *Bank) Lost() bool { return sh.lost }

// Found says that the shard has a whole copy in place of what was lost.
func (sh *Bank) Found() { sh.found = true }

const (
	asideSuffix = ".damaged"
	// unwritableFile has the next start set a volume aside.
	unwritableFile = "unwritable"
)

// setAside makes way for an empty volume.
func (v *volume) setAside(why error) error {
	s, aside := v.store, v.dir+asideSuffix
	s.logger.Error("a shard's folder is too damaged to open, so it is set aside until a copy is found", "folder", aside, "error", why)
	// One that has yet to be replaced stays, and takes this one in. Either may be the better.
	taken, err := exists(s.fs, aside)
	for n := 1; taken; n++ {
		aside = s.fs.PathJoin(v.dir+asideSuffix, fmt.Sprint("later-", n))
		taken, err = exists(s.fs, aside)
	}
	if err != nil {
		return err
	}
	return errors.Join(s.fs.Rename(v.dir, aside), history.SyncDir(s.fs, s.fs.PathDir(aside)), history.SyncDir(s.fs, s.dir))
}

func (v *volume) dropAside() {
	if err := v.store.removeAll(v.dir + asideSuffix); err != nil {
		v.store.logger.Warn("cannot delete a damaged shard that has been replaced", "error", err)
	}
}

func (v *volume) markUnwritable() error {
	fs := v.store.fs
	file, err := fs.Create(fs.PathJoin(v.dir, unwritableFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), history.SyncDir(fs, v.dir))
}

// noteDamageIn is for damage that a merge has met. Unless it names a bank, it counts against the live one.
// It is of no account in a table that is being dropped, or has been. Pebble may hold its lock.
func (s *Store) noteDamageIn(dir string, err error) {
	for _, v := range s.opened() {
		if v.dir != dir {
			continue
		}
		sh := v.banks[v.liveBank.Load()]
		table, _ := errors.AsType[*lsm.Damage](err)
		if table != nil && table.Bank != lsm.EitherBank {
			sh = v.banks[table.Bank]
		}
		// An erasure may end, or begin, between these.
		if !sh.void.Load() && (table == nil || table.Path == "" || v.index().Has(table.Path)) && !sh.void.Load() {
			sh.damage.CompareAndSwap(nil, &err)
		}
	}
}
