package store

import (
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

// This file presents the store to package offload.

// Offloading lets a store keep history in a bucket.
type Offloading struct {
	offload.Config
	// AtHome reports whether a key of History, in the transaction's slot, is that of a user of this region.
	AtHome func(tx *Tx, slot topology.Slot, key []byte) bool
}

// Offload comes before any shard is opened.
func (s *Store) Offload(o Offloading) {
	s.tier, s.atHome = offload.New(o.Config, s.fs, s.dir, s.logger, s.now), o.AtHome
}

// Tier returns nil for a store without a bucket.
func (s *Store) Tier() *offload.Tier { return s.tier }

// TieredBanks returns the live bank of each shard that has no known damage.
func (s *Store) TieredBanks() (banks []offload.Bank) {
	for _, v := range s.opened() {
		if sh := v.banks[v.liveBank.Load()]; sh.Damage() == nil && len(sh.files.Load().Files()) > 0 {
			banks = append(banks, keptBank{sh})
		}
	}
	return banks
}

// RemoteBytes returns the size of the files that are in the bucket.
func (s *Store) RemoteBytes() (sum int64) {
	for _, v := range s.opened() {
		_, bytes := v.banks[v.liveBank.Load()].files.Load().Remotes()
		sum += bytes
	}
	return sum
}

// ClearObjects counts those of them that are not encrypted.
func (s *Store) ClearObjects() (count int) {
	for _, v := range s.opened() {
		count += offload.ClearObjects(v.banks[v.liveBank.Load()].files.Load().Files())
	}
	return count
}

// Holding says what the shard is to have on its disk.
func (sh *Bank) Holding() *offload.Holding { return &sh.holding }

// Partial reports that some of the bank's files are in the bucket. Any goroutine may call it.
func (sh *Bank) Partial() bool {
	remotes, _ := sh.files.Load().Remotes()
	return remotes > 0
}

func (b keptBank) FirstSlot() topology.Slot { return b.bounds.First }

func (b keptBank) Sealed() (_ []*history.File, release func()) {
	b.writing.Lock()
	defer b.writing.Unlock()
	files, sealed := b.holdFiles(), map[history.Extent]bool{}
	for _, e := range b.saved.banks[b.bank].files {
		sealed[e] = e.Number != b.saved.banks[b.bank].tail
	}
	return slices.DeleteFunc(slices.Clone(files.Files()), func(f *history.File) bool { return !sealed[f.Extent] && f.Remote() == nil }), files.Release
}

func (b keptBank) Reopen(f *history.File, change func() (bool, error)) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	if b.files.Load().Find(f.Number) != f {
		return nil
	} else if changed, err := change(); !changed || err != nil {
		return err
	}
	again, err := f.Reopen()
	if err == nil {
		b.addFiles([]*history.File{again})
		again.Release()
	}
	return err
}

func (b keptBank) AtHome() func(entryKey []byte) bool {
	var tx Tx
	return func(entryKey []byte) (home bool) {
		slot := slotOfKey(entryKey)
		return b.Read(&tx, slot, func() { home = b.store.atHome(&tx, slot, entryKey[slotKeyBytes:]) }) != nil || home
	}
}

func (b keptBank) Pin(files []history.Extent, roomBytes func() int64) (unpin func(), err error) {
	if b.store.tier == nil {
		return func() {}, nil
	}
	return b.store.tier.Pin(b, files, roomBytes)
}

// errRemote ends a load that would have had to wait for the bucket.
var errRemote = errors.New("store: the value is in the bucket")

// Remote reports that the set's next Load may wait for the bucket, which the first never does.
func (rs *ReadSet) Remote() bool { return rs.remote }

// inBucket reports whether reading a key of History would take a request. Its pointer may be zero, if that is not known.
func (sh *Bank) inBucket(slot topology.Slot, key []byte, at pointer) bool {
	if !sh.Partial() {
		return false
	} else if at.Length == 0 {
		at, _, _ = sh.pointerOf(append(appendKey(nil, slot, []byte{byte(History)}), key...)) // the read itself reports any error
	}
	f := sh.fileOf(at)
	if f == nil {
		return false
	}
	defer f.Release()
	return f.ReadsRemotely(at)
}
