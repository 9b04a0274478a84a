package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A pointer says where a record of History lies outside the base. The base holds all of them
// itself so far, so every pointer is zero, and lists can only tell that a key is absent.
type pointer struct {
	Address uint64
	Length  uint32
}

var errGone = errors.New("store: nothing is at that pointer")

func (sh *Shard) readEntry(pointer) (key, value []byte, err error) { return nil, nil, errGone }

// pointers visits the History keys that the base has in part of a slot.
func (sh *Shard) pointers(slot topology.Slot, from, to []byte, visit func(key []byte, at pointer, head byte) bool) error {
	return sh.walk(slot, History, from, to, func(key []byte, _ iterator) bool { return visit(key, pointer{}, 0) })
}

// placements returns those of a frozen memtable's puts in History.
func placements(m *memtable) (placed []placement) {
	for _, r := range m.since(position{}) {
		if r.space() == History && r.operation() == opPut {
			placed = append(placed, placement{key: r.key()})
		}
	}
	slices.SortFunc(placed, func(a, b placement) int { return bytes.Compare(a.key, b.key) })
	return placed
}
