package command

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Members are stored under an id, and only a key's record says whose they are. HS.LOAD may store a
// collection's members many writes before its record. Meanwhile the id is in its partition's loading
// list, so that HS.ERASE, a backup and a merge of two copies all find them.

// loadingPrefix begins a loading list's key. Like a tombstone's, that is in the index of expiring keys, after every real deadline.
const loadingPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x01"

func loadingKey(name []byte) []byte { return append([]byte(loadingPrefix), name...) }

// loadingIDs returns the ids in a stored list.
func loadingIDs(stored []byte) (ids []uint64) {
	for ; len(stored) >= idBytes; stored = stored[idBytes:] {
		ids = append(ids, binary.BigEndian.Uint64(stored))
	}
	return ids
}

// noteLoading updates the list after a write that has stored members of some ids, and the records of some.
// It stores even a list that is unchanged, as every write has to name its partition in some key.
func (r *Runner) noteLoading(members, records []uint64) {
	if len(members)+len(records) == 0 {
		return
	}
	key := loadingKey(r.env.Partition)
	stored, found := r.load(store.Members, key)
	var list []byte
	ids := append(loadingIDs(stored), members...)
	slices.Sort(ids)
	slices.Sort(records)
	for _, id := range slices.Compact(ids) {
		if _, keyed := slices.BinarySearch(records, id); !keyed {
			list = appendID(list, id)
		}
	}
	if len(list) > 0 {
		r.put(store.Members, key, list)
	} else if found {
		r.delete(store.Members, key)
	}
}

// dropLoading removes the members that a restore has stored of the program's partition, and has given no key.
func (r *Runner) dropLoading() {
	key := loadingKey(r.env.Partition)
	if stored, found := r.load(store.Members, key); found {
		for _, id := range loadingIDs(stored) {
			if r.step() {
				r.tx.DropMembers(appendID(nil, id))
			}
		}
		r.delete(store.Members, key)
	}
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
	return errors.Join(walk(store.Records, nil), walk(store.Members, []byte(loadingPrefix)))
}

// SpreadIDs returns the ids of the members that something stored makes its partition's: a key's record, or a loading list.
func SpreadIDs(space store.Space, key, stored []byte) []uint64 {
	var c record
	if space == store.Members && bytes.HasPrefix(key, []byte(loadingPrefix)) {
		return loadingIDs(stored)
	} else if space == store.Records && c.parse(stored) && c.spread() {
		return []uint64{c.id}
	}
	return nil
}
