package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A SweepCursor is where a walk over a shard goes on. The zero value starts one.
type SweepCursor struct {
	slot topology.Slot
	key  []byte
}

// OverdueKeys looks for those. It visits about limit entries and slots, and starts over when it
// reaches the shard's end.
func OverdueKeys(sh *store.Bank, slots topology.SlotRange, from *SweepCursor, limit int, nowMillis int64) (keys [][]byte, err error) {
	first, end := layout.AppendDeadlineKey(nil, 0, nil), layout.AppendDeadlineKey(nil, nowMillis, nil)
	err = sweepWalk{sh, slots, limit}.advance(from, store.Members, first, end, func(key, _ []byte) {
		keys = append(keys, bytes.Clone(key[layout.DeadlineBytes:]))
	})
	return keys, err
}

// Reaping returns a program that, run at a key's home, deletes it if it is still overdue.
func Reaping(key []byte) Program { return Program{Commands: [][][]byte{{[]byte("exists"), key}}} }

// VacantPartitions looks in the same way for those that have a wanted header, and no keys.
func VacantPartitions(sh *store.Bank, slots topology.SlotRange, from *SweepCursor, limit int, wanted func(partition.Header) bool) (vacant [][]byte, err error) {
	var names [][]byte
	err = sweepWalk{sh, slots, limit}.advance(from, store.Headers, nil, nil, func(name, stored []byte) {
		header, malformed := partition.DecodeHeader(stored)
		if malformed == nil && !partition.IsFloor(name) && !partition.Hidden(from.slot, name) && wanted(header) {
			names = append(names, bytes.Clone(name))
		}
	})
	var tx store.Tx
	for i := 0; i < len(names) && err == nil; i++ {
		slot := partition.Slot(names[i])
		sh.Begin(&tx, slot)
		empty := !occupied(&tx, slot, names[i])
		if err = tx.End(); empty && err == nil {
			vacant = append(vacant, names[i])
		}
	}
	return vacant, err
}

// occupied reports whether a partition has any key.
func occupied(tx *store.Tx, slot topology.Slot, name []byte) (found bool) {
	visit := func(key, _ []byte) bool {
		owner, _ := layout.Owner(slot, store.Records, key)
		found = bytes.Equal(owner, name)
		return !found
	}
	group := uint64(layout.GroupOf(name))
	from, to := layout.HashBound(group), layout.HashBound(group+layout.GroupHashes)
	if tx.Scan(store.Records, from, to, visit); !found {
		tx.ScanHistory(from, to, visit)
	}
	return found
}

type sweepWalk struct {
	shard *store.Bank
	slots topology.SlotRange
	limit int
}

// advance visits the keys from first to end in one slot after another, until it
// reaches its limit or the shard's end.
func (w sweepWalk) advance(at *SweepCursor, space store.Space, first, end []byte, visit func(key, value []byte)) error {
	if at.slot < w.slots.First || at.slot >= w.slots.End {
		*at = SweepCursor{slot: w.slots.First}
	}
	var tx store.Tx
	for ; w.limit > 0 && at.slot < w.slots.End; w.limit-- {
		from := at.key
		if at.key = nil; from == nil {
			from = first
		}
		w.shard.Begin(&tx, at.slot)
		if end == nil || bytes.Compare(from, end) < 0 {
			tx.Scan(space, from, end, func(key, value []byte) bool {
				if w.limit == 0 {
					at.key = bytes.Clone(key)
					return false
				}
				w.limit--
				visit(key, value)
				return true
			})
		}
		if err := tx.End(); err != nil {
			return err
		}
		if at.key == nil {
			at.slot++
		}
	}
	return nil
}
