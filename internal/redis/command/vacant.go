package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// SweepHeaders looks for partitions that have a header and no keys, among those whose headers
// the caller wants. It goes on like Sweep.
func SweepHeaders(sh *store.Shard, slots topology.SlotRange, from *SweepCursor, limit int, wanted func(name []byte, h partition.Header) bool) (vacant [][]byte, err error) {
	var names [][]byte
	walk := sweepWalk{shard: sh, slots: slots, limit: limit}
	err = walk.advance(&from.headers, store.Headers, nil, nil, func(name, stored []byte) {
		header, malformed := partition.DecodeHeader(stored)
		if malformed == nil && !partition.IsFloor(name) && !partition.Hidden(from.headers.slot, name) && wanted(name, header) {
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
		owner, _ := Owner(slot, store.Records, key)
		found = bytes.Equal(owner, name)
		return !found
	}
	group := uint64(groupOf(name))
	from, to := hashBound(group), hashBound(group+hashesEnd-groupMask)
	if tx.Scan(store.Records, from, to, visit); !found {
		tx.ScanHistory(from, to, visit)
	}
	return found
}
