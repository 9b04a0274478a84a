package command

import (
	"bytes"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A user who is too large to be restored in one write is fenced meanwhile, so that nobody reads or writes a part.
// The fence is in the header, which every call reads anyway. It names the restore's nonce and its pattern.
// A whole restore also fences the cluster: see event.Fence.

// Each slot lists its fenced partitions between these keys, for those who read no header. See loadingPrefix.
const (
	fencedPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x20"
	fencedEnd    = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x21"
)

// The causes for which a fence refuses a call.
const (
	PartitionFenced = "the partition is being restored; if `homestead restore` has died, run it again with --replace"
	ClusterFenced   = "the cluster is being restored; if `homestead restore` has stopped, run it again"

	errFeedFenced replyError = "TRYAGAIN: " + ClusterFenced
	errScanFenced replyError = "TRYAGAIN: a partition at this cursor is being restored; `homestead status` names it"
)

// LoadFencedCode begins the errors that say that a partition's fence is not the one that a step needs.
const LoadFencedCode = "FENCED"

// LoadLifted is the one that says that the cluster's fence is not up.
const (
	LoadLiftedCode = "LIFTED"
	LoadLifted     = LoadLiftedCode + " the cluster is open to clients"
)

const (
	errLoadUnfinished replyError = LoadFencedCode + " another restore of the partition has not finished; run that again, with --replace and the same --match"
	errLoadOvertaken  replyError = LoadFencedCode + " another restore has taken the partition over"
	errLoadLifted     replyError = LoadLifted
	errFenceChanged   replyError = "ABORTED the fence has another version"
)

// heedFence reports whether a program must not run.
func (r *Runner) heedFence(p *Program) (barred bool) {
	if !r.env.Unfenced {
		if stored, found := r.tx.Get(store.Headers, r.env.Partition); found {
			header, _ := partition.DecodeHeader(stored) // the caller has read it too, and reports any error
			r.report.Fence = header.Fence
		}
	}
	switch {
	case r.report.Fence == 0 && (!r.env.Fenced || outsideFence(r.env.Partition)):
		return false
	case p.Mode == Relay: // whose other operations touch no user's key
		return len(p.Commands) > 0 && len(p.Commands[0]) > 0 && slices.Contains([]event.Op{event.Deliver, event.Abandon}, event.Op(p.Commands[0][0]))
	case p.Mode != Single && p.Mode != Atomic:
		return true
	}
	return slices.ContainsFunc(p.Commands, func(args [][]byte) bool {
		return len(args) == 0 || !is(args[0], "hs.load") && !is(args[0], "hs.erase")
	})
}

// outsideFence reports a partition that the cluster or its restore keeps for itself.
func outsideFence(name []byte) bool {
	return len(partition.Of(name)) < len(name) || string(name) == event.RestoreKey
}

// setFence makes a new version even of the same state, so that it voids every order that was made for an earlier one.
func (r *Runner) setFence(fence event.Fence, version []byte) (catalog []byte, _ error) {
	g := r.catalog()
	if len(version) > 0 && string(version) != strconv.FormatUint(g.Version, 10) {
		return nil, errFenceChanged
	}
	g.Fence, g.Version = fence, g.Version+1
	catalog = event.Encode(g)
	r.put(store.Members, r.ownKey(catalogPrefix), catalog)
	return catalog, nil
}

// listFence follows a program, and so is outside its limits.
func (r *Runner) listFence() {
	if r.report.Fence == 0 {
		r.tx.Delete(store.Members, r.ownKey(fencedPrefix))
		r.emit(event.Unfenced, r.env.Partition)
	} else {
		r.tx.Put(store.Members, r.ownKey(fencedPrefix), []byte{0})
		r.emit(event.Fenced, r.env.Partition)
	}
}

// FencedPartitions returns the names of those in some slots.
func FencedPartitions(data *store.Snapshot, slots topology.SlotRange) (names []string, err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		err = data.Walk(slot, store.Members, []byte(fencedPrefix), func(key, _ []byte) bool {
			name, listed := bytes.CutPrefix(key, []byte(fencedPrefix))
			if listed {
				names = append(names, string(name))
			}
			return listed
		})
	}
	return names, err
}

// meetsFence reports whether a fenced partition may have keys with hashes in some range.
func meetsFence(tx *store.Tx, from, end uint64) (meets bool) {
	tx.Scan(store.Members, []byte(fencedPrefix), []byte(fencedEnd), func(key, _ []byte) bool {
		first := uint64(groupOf(key[len(fencedPrefix):]))
		meets = max(first, from) < min(first+groupHashes, end)
		return !meets
	})
	return meets
}

func fenceOf(nonce uint64, pattern []byte) uint64 {
	return (nonce|1)<<32 | uint64(crc32.ChecksumIEEE(pattern))
}

func (r *Runner) holdsFence(nonce uint64) bool { return r.report.Fence>>32 == fenceOf(nonce, nil)>>32 }

// loadFence takes over from a restore that has not finished, if it will mend all that that one has touched.
func (r *Runner) loadFence(nonce uint64, pattern []byte) error {
	old, fence := r.report.Fence, fenceOf(nonce, pattern)
	if old != 0 && !r.holdsFence(nonce) {
		if len(pattern) == 0 || string(pattern) == "*" { // or else a key that stays may be listed, if two runs have loaded it
			r.dropLoading()
		} else if uint32(old) != uint32(fence) {
			return errLoadUnfinished
		}
	}
	r.report.Fence = fence
	return r.ok()
}

// loadInherit takes over keys that no client has written, as they were fenced while there were none.
// The fence's label says so, and stays, since this run may be killed too.
func (r *Runner) loadInherit(nonce uint64, label []byte) error {
	if old := r.report.Fence; r.env.Fenced || old != fenceOf(old>>32, label) {
		return errLoadUnfinished
	}
	return r.loadFence(nonce, label)
}

// loadExpect fails unless the partition has the fence of a nonce, or for zero has none.
func (r *Runner) loadExpect(nonce uint64) error {
	switch {
	case nonce == 0 && r.report.Fence != 0:
		return errLoadUnfinished
	case nonce != 0 && !r.holdsFence(nonce):
		return errLoadOvertaken
	}
	r.expected = true
	return r.ok()
}
