package layout

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// LoadingIDs returns the ids in a stored list.
func LoadingIDs(stored []byte) (ids []uint64) {
	for ; len(stored) >= IDBytes; stored = stored[IDBytes:] {
		ids = append(ids, binary.BigEndian.Uint64(stored))
	}
	return ids
}

// WalkSpread visits a slot's keys that have SpreadIDs.
func WalkSpread(data *store.Snapshot, slot topology.Slot, visit func(space store.Space, key []byte, id uint64)) error {
	walk := func(space store.Space, prefix []byte) error {
		return data.Walk(slot, space, prefix, func(key, stored []byte) bool {
			for _, id := range SpreadIDs(space, key, stored) {
				visit(space, key, id)
			}
			return bytes.HasPrefix(key, prefix)
		})
	}
	return errors.Join(walk(store.Records, nil), walk(store.Members, []byte(LoadingPrefix)))
}

// SpreadIDs returns the ids of the members that something stored makes its partition's: a key's record, or a loading list.
func SpreadIDs(space store.Space, key, stored []byte) []uint64 {
	var c Record
	if space == store.Members && bytes.HasPrefix(key, []byte(LoadingPrefix)) {
		return LoadingIDs(stored)
	} else if space == store.Records && c.Parse(stored) && c.Spread() {
		return []uint64{c.ID}
	}
	return nil
}
