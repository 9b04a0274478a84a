package restores

import (
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Members are stored under an id, and only a key's record says whose they are. HS.LOAD may store a
// collection's members many writes before its record. Meanwhile the id is in its partition's loading
// list, so that HS.ERASE, a backup and a merge of two copies all find them.

// noteLoading updates the list after a write that has stored members of some ids, and the records of some.
// It stores even a list that is unchanged, as every write has to name its partition in some key.
func noteLoading(tx *engine.Tx, members, records []uint64) {
	if len(members)+len(records) == 0 {
		return
	}
	key := layout.LoadingKey(tx.Env.Partition)
	stored, found := tx.Load(store.Members, key)
	var list []byte
	ids := append(layout.LoadingIDs(stored), members...)
	slices.Sort(ids)
	slices.Sort(records)
	for _, id := range slices.Compact(ids) {
		if _, keyed := slices.BinarySearch(records, id); !keyed {
			list = layout.AppendID(list, id)
		}
	}
	if len(list) > 0 {
		tx.Put(store.Members, key, list)
	} else if found {
		tx.Delete(store.Members, key)
	}
}

// DropLoading removes the members that a restore has stored of the program's partition, and has given no key.
func DropLoading(tx *engine.Tx) {
	key := layout.LoadingKey(tx.Env.Partition)
	if stored, found := tx.Load(store.Members, key); found {
		for _, id := range layout.LoadingIDs(stored) {
			if tx.Step() {
				tx.Store.DropMembers(layout.AppendID(nil, id))
			}
		}
		tx.Delete(store.Members, key)
	}
}
