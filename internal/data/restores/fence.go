package restores

import (
	"bytes"
	"hash/crc32"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A user who is too large to be restored in one write is fenced meanwhile, so that nobody reads or writes a part.
// The fence is in the header, which every call reads anyway. It names the restore's nonce and its pattern.
// A whole restore also fences the cluster: see event.Fence.

// The causes for which a fence refuses a call.
const (
	PartitionFenced = "the partition is being restored; if `homestead restore` has died, run it again with --replace"
	ClusterFenced   = "the cluster is being restored; if `homestead restore` has stopped, run it again"
)

// LoadFencedCode begins the errors that say that a partition's fence is not the one that a step needs.
const LoadFencedCode = "FENCED"

// LoadLifted is the one that says that the cluster's fence is not up.
const (
	LoadLiftedCode = "LIFTED"
	LoadLifted     = LoadLiftedCode + " the cluster is open to clients"
)

const (
	errLoadUnfinished engine.Error = LoadFencedCode + " another restore of the partition has not finished; run that again, with --replace and the same --match"
	errLoadOvertaken  engine.Error = LoadFencedCode + " another restore has taken the partition over"
	errLoadLifted     engine.Error = LoadLifted
)

// OutsideFence reports a partition that the cluster or its restore keeps for itself.
func OutsideFence(name []byte) bool {
	return len(partition.Of(name)) < len(name) || string(name) == event.RestoreKey
}

// ListFence follows a program, and so is outside its limits.
func ListFence(tx *engine.Tx) {
	if tx.Report.Fence == 0 {
		tx.Store.Delete(store.Members, tx.OwnKey(layout.FencedPrefix))
		tx.Emit(event.Unfenced, tx.Env.Partition)
	} else {
		tx.Store.Put(store.Members, tx.OwnKey(layout.FencedPrefix), []byte{0})
		tx.Emit(event.Fenced, tx.Env.Partition)
	}
}

// FencedPartitions returns the names of those in some slots.
func FencedPartitions(data *store.Snapshot, slots topology.SlotRange) (names []string, err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		err = data.Walk(slot, store.Members, []byte(layout.FencedPrefix), func(key, _ []byte) bool {
			name, listed := bytes.CutPrefix(key, []byte(layout.FencedPrefix))
			if listed {
				names = append(names, string(name))
			}
			return listed
		})
	}
	return names, err
}

// MeetsFence reports whether a fenced partition may have keys with hashes in some range.
func MeetsFence(tx *store.Tx, from, end uint64) (meets bool) {
	tx.Scan(store.Members, []byte(layout.FencedPrefix), []byte(layout.FencedEnd), func(key, _ []byte) bool {
		first := uint64(layout.GroupOf(key[len(layout.FencedPrefix):]))
		meets = max(first, from) < min(first+layout.GroupHashes, end)
		return !meets
	})
	return meets
}

func fenceOf(nonce uint64, pattern []byte) uint64 {
	return (nonce|1)<<32 | uint64(crc32.ChecksumIEEE(pattern))
}

func holdsFence(tx *engine.Tx, nonce uint64) bool {
	return tx.Report.Fence>>32 == fenceOf(nonce, nil)>>32
}

// loadFence takes over from a restore that has not finished, if it will mend all that that one has touched.
func loadFence(tx *engine.Tx, nonce uint64, pattern []byte) error {
	old, fence := tx.Report.Fence, fenceOf(nonce, pattern)
	if old != 0 && !holdsFence(tx, nonce) {
		if len(pattern) == 0 || string(pattern) == "*" { // or else a key that stays may be listed, if two runs have loaded it
			DropLoading(tx)
		} else if uint32(old) != uint32(fence) {
			return errLoadUnfinished
		}
	}
	tx.Report.Fence = fence
	return nil
}

// loadInherit takes over keys that no client has written, as they were fenced while there were none.
// The fence's label says so, and stays, since this run may be killed too.
func loadInherit(tx *engine.Tx, nonce uint64, label []byte) error {
	if old := tx.Report.Fence; tx.Env.Fenced || old != fenceOf(old>>32, label) {
		return errLoadUnfinished
	}
	return loadFence(tx, nonce, label)
}

// loadExpect fails unless the partition has the fence of a nonce, or for zero has none.
func (l *Loader) loadExpect(tx *engine.Tx, nonce uint64) error {
	switch {
	case nonce == 0 && tx.Report.Fence != 0:
		return errLoadUnfinished
	case nonce != 0 && !holdsFence(tx, nonce):
		return errLoadOvertaken
	}
	l.expected = true
	return nil
}
