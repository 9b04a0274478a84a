package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"strconv"
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// EraseName is that of the command that erases a partition.
const EraseName = "hs.erase"

// A script's node must know beforehand whether it may erase, to check its user's right and to record it.
const errHiddenErasure engine.Error = "ERR a script that erases, or sends an erasure, must have 'HS.ERASE' in a string of its own source"

// Erasures lists a shard's.
func Erasures(data *store.Snapshot, slots topology.SlotRange) (all []event.Erasure, err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		err = data.Walk(slot, store.Members, []byte(store.TombstonePrefix), func(key, value []byte) bool {
			if name, at, ok := layout.Erasure(slot, store.Members, key, value); ok {
				all = append(all, event.Erasure{Name: bytes.Clone(name), AtMillis: at})
			}
			return bytes.HasPrefix(key, []byte(store.TombstonePrefix))
		})
	}
	return all, err
}

// ReplayErasures erases, in an old copy of a shard that nobody else is using, the partitions that have been erased since.
func ReplayErasures(present, old *store.Bank, slots topology.SlotRange) (err error) {
	type tombstone struct {
		name []byte
		at   int64
	}
	var tx store.Tx
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		var found []tombstone
		present.Begin(&tx, slot)
		tx.Scan(store.Members, layout.AppendTombstoneKey(nil, nil), layout.AppendID(nil, 1), func(key, value []byte) bool {
			if name, at, ok := layout.Erasure(slot, store.Members, key, value); ok {
				found = append(found, tombstone{bytes.Clone(name), at})
			}
			return true
		})
		err = tx.End()
		for i := 0; i < len(found) && err == nil; i++ {
			err = replayErasure(old, slot, engine.Env{Partition: found[i].name, NowMillis: found[i].at})
		}
	}
	return err
}

func replayErasure(old *store.Bank, slot topology.Slot, env engine.Env) error {
	var tx store.Tx
	var r Runner
	for first := true; ; first = false {
		pending := old.NewPending()
		pending.Begin(&tx, slot)
		r.begin(&tx, env, nil, false)
		if r.alone, r.restoring = true, true; first && r.ErasedAt() >= env.NowMillis {
			return cmp.Or(r.Refusal, tx.End())
		}
		err := erase(&r, nil)
		effects := pending.Commit(&tx, 1, nil)
		if err = errors.Join(err, r.Refusal, tx.End()); err != nil {
			return err
		}
		if err := old.Apply(effects); err != nil || !bytes.HasPrefix(r.out, []byte("-"+incompleteCode)) {
			return err
		}
	}
}

const incompleteCode = "INCOMPLETE"

const errErasesPart engine.Error = "ERR the partition has too many keys to erase inside a transaction; send HS.ERASE by itself"

const errErasedTooOften engine.Error = "ERR the partition has been erased too often; wait a minute, or use DEL"

const errKeepsReply engine.Error = "ERR under a ONCE id, only HS.REQUIRE and HS.SEND may come before HS.ERASE, as the stored reply outlasts the erasure; " +
	"read the keys first, in a request of their own"

// erase is HS.ERASE. Beside deleting the keys, it leaves two things. A marker among the partition's outcomes voids
// their replies, and has each replica purge its disk. A tombstone stays for good, so that no restore undoes it.
func erase(r *Runner, _ [][]byte) error {
	if len(r.Env.Partition) > engine.MaxKeyBytes && !r.restoring { // v0.7.0 took such names
		return engine.ErrKeyTooLong
	} else if r.remembering && r.mayHaveRead {
		r.Refuse(errKeepsReply)
		return r.Refusal
	}
	marker, ok := once.Marker(r.ErasedUpTo(), r.Latest())
	if !ok {
		return errErasedTooOften
	}
	keys, removed, cost := r.PartitionKeys(engine.ErasedBytes), 0, 0
	for _, k := range keys {
		cost += engine.KeyCostBytes + len(k.Key)
		if k.Space == store.History { // which has neither a deadline nor members, and so need not be read
			r.RemoveHistoric(k.Key)
			removed++
		} else if o := r.OpenToRemove(k.Key); o.Exists && !o.Fed {
			o.Remove()
			removed++
		}
		r.CloseObjects()
	}
	restores.DropLoading(&r.Tx)
	r.LogErasure()
	r.Put(store.Outcomes, r.OutcomeKey(nil), marker.Append(nil))
	// It follows the last erasure and all writes so far, whatever the clocks of the homes that made those.
	at, clock := r.Tombstone()
	at, clock = max(r.Latest(), at+1, min(r.Env.HorizonMillis, r.Latest()+engine.SkewMillis)), max(r.Latest(), clock)
	dates := binary.AppendUvarint(nil, uint64(at))
	if clock < at && r.Env.Format >= erasureClockSince {
		dates = binary.AppendUvarint(dates, uint64(at-clock))
	}
	r.Put(store.Members, layout.AppendTombstoneKey(nil, r.Env.Partition), dates)
	r.purgeSenders(at)
	switch {
	case cost <= engine.ErasedBytes:
		r.Report.Fence = 0
		return r.count(removed)
	case !r.alone:
		return errErasesPart
	}
	// Returning this error would undo the work.
	r.out = resp.AppendError(r.out, incompleteCode+" "+strconv.Itoa(removed)+" keys were erased, and more may remain; send HS.ERASE again")
	return nil
}

// erasureClockSince is the format from which a tombstone's date may be followed by how far it is ahead of its home's clock.
const erasureClockSince wire.Version = 8

func (r *Runner) purgeSenders(atMillis int64) {
	sends.ForgetSenders(&r.Tx, func(slots topology.SlotRange) {
		to, words := purgeStep(slots.First, atMillis, math.MaxInt64)
		sends.Post(&r.Tx, to, words)
	})
}

// purgeStep returns the command that stores a tombstone in a slot, unless that has one from after some date.
func purgeStep(slot topology.Slot, atMillis, unlessAfter int64) (name []byte, words [][]byte) {
	name = purgeTag(purgeNumbers()[slot])
	return name, [][]byte{[]byte("hs.load"), name, []byte("0"), strconv.AppendInt(nil, unlessAfter, 10), []byte(restores.LoadPut), layout.Tombstone(name, atMillis)}
}

// PurgeOrder returns effects that make a purge due in whichever shard applies them.
func PurgeOrder(slot topology.Slot, atMillis int64) []byte {
	return layout.Tombstone(purgeTag(purgeNumbers()[slot]), atMillis)
}

// FirstPurge returns a program that makes a purge due in a shard, and that fails with ErasedCode ever after.
func FirstPurge(slots topology.SlotRange, atMillis int64) (name []byte, _ Program) {
	name, words := purgeStep(slots.End-1, atMillis, 0)
	return name, Program{Commands: [][][]byte{words}}
}

// purgeTag names a partition that has nothing but such a tombstone.
func purgeTag(number uint32) []byte {
	return strconv.AppendUint([]byte("homestead:purge:"), uint64(number), 10)
}

// purgeNumbers has one for a tag in each slot.
var purgeNumbers = sync.OnceValue(func() []uint32 {
	numbers := make([]uint32, topology.Slots)
	for n, left := uint32(1), len(numbers); left > 0; n++ {
		if slot := partition.Slot(purgeTag(n)); numbers[slot] == 0 {
			numbers[slot], left = n, left-1
		}
	}
	return numbers
})
