package restores

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// HasLeftovers reports whether a shard has a key, or what outlasts those: a ONCE id, or a record of sends. Either would
// make a write that a whole restore has taken back pass for having run. It reads as a copy does, since nothing else lists the ids in files.
func HasLeftovers(sn *store.Snapshot) (bool, error) {
	for place, more := []byte(nil), true; more; more = len(place) > 0 {
		chunk, next, err := sn.Chunk(place, LoadedPieceBytes)
		if place = next; err != nil {
			return false, err
		}
		for w := range store.Writes(chunk) {
			if left, err := isLeftover(w, sn); left || err != nil {
				return left, err
			}
		}
	}
	return false, nil
}

// isLeftover passes over the ids of erased users. Operators repeat erasures before a restore, perhaps under an id.
func isLeftover(w store.Write, sn *store.Snapshot) (bool, error) {
	if key, isKey := layout.UserKey(w.Space, w.Key); isKey {
		return !partition.Hidden(w.Slot, key), nil
	} else if w.Space != store.Outcomes || once.IsMarker(w.Key) {
		return sends.Owns(w), nil
	}
	name, _ := layout.CutField(w.Key)
	tombstone, erased := layout.AppendTombstoneKey(nil, name), false
	err := sn.Walk(w.Slot, store.Members, tombstone, func(key, _ []byte) bool {
		erased = bytes.Equal(key, tombstone)
		return false
	})
	return !erased, err
}
