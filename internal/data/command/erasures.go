package command

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// EraseName is that of the command that erases a partition.
const EraseName = "hs.erase"

// A script's node must know beforehand whether it may erase, to check its user's right and to record it.
const errHiddenErasure replyError = "ERR a script that erases, or sends an erasure, must have 'HS.ERASE' in a string of its own source"

// Erasures lists a shard's.
func Erasures(data *store.Snapshot, slots topology.SlotRange) (all []event.Erasure, err error) {
	for slot := slots.First; slot < slots.End && err == nil; slot++ {
		err = data.Walk(slot, store.Members, []byte(store.TombstonePrefix), func(key, value []byte) bool {
			if name, at, ok := Erasure(slot, store.Members, key, value); ok {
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
		tx.Scan(store.Members, appendTombstoneKey(nil, nil), appendID(nil, 1), func(key, value []byte) bool {
			if name, at, ok := Erasure(slot, store.Members, key, value); ok {
				found = append(found, tombstone{bytes.Clone(name), at})
			}
			return true
		})
		err = tx.End()
		for i := 0; i < len(found) && err == nil; i++ {
			err = replayErasure(old, slot, Env{Partition: found[i].name, NowMillis: found[i].at})
		}
	}
	return err
}

func replayErasure(old *store.Bank, slot topology.Slot, env Env) error {
	var tx store.Tx
	var r Runner
	for first := true; ; first = false {
		pending := old.NewPending()
		pending.Begin(&tx, slot)
		r.begin(&tx, env, nil, false)
		if r.alone, r.restoring = true, true; first && r.erasedAt() >= env.NowMillis {
			return cmp.Or(r.refusal, tx.End())
		}
		err := erase(&r, nil)
		effects := pending.Commit(&tx, 1, nil)
		if err = errors.Join(err, r.refusal, tx.End()); err != nil {
			return err
		}
		if err := old.Apply(effects); err != nil || !bytes.HasPrefix(r.out, []byte("-"+incompleteCode)) {
			return err
		}
	}
}
