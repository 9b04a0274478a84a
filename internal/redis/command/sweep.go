package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A SweepCursor is where a shard's sweep goes on. The zero value starts one.
type SweepCursor struct {
	deadlines, headers sweepPosition
}

type sweepPosition struct {
	slot topology.Slot
	key  []byte
}

// Sweep looks for overdue keys, and emits programs that, run
// at the partition's home, delete them if they are still overdue. It visits
// about limit entries and slots, and starts over when it reaches the shard's
// end. emit owns what it is given.
func Sweep(sh *store.Shard, slots topology.SlotRange, from SweepCursor, limit int, nowMillis int64, emit func(partition []byte, p Program)) (SweepCursor, error) {
	var keys [][]byte
	walk := sweepWalk{shard: sh, slots: slots, limit: limit}
	first, end := appendDeadlineKey(nil, 0, nil), appendDeadlineKey(nil, nowMillis, nil)
	err := walk.advance(&from.deadlines, store.Members, first, end, func(key, _ []byte) {
		keys = append(keys, bytes.Clone(key[deadlineBytes:]))
	})
	if err != nil {
		return from, err
	}
	for _, key := range keys {
		emit(partition.Of(key), Program{Commands: [][][]byte{{[]byte("exists"), key}}})
	}
	return from, nil
}

type sweepWalk struct {
	shard *store.Shard
	slots topology.SlotRange
	limit int
}

// advance visits the keys from first to end in one slot after another, until it
// reaches its limit or the shard's end.
func (w sweepWalk) advance(at *sweepPosition, space store.Space, first, end []byte, visit func(key, value []byte)) error {
	if at.slot < w.slots.First || at.slot >= w.slots.End {
		*at = sweepPosition{slot: w.slots.First}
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
