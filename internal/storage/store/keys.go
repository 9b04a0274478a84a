package store

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

// Keys returns the bank's counter, which any goroutine may use.
func (sh *Bank) Keys() *keycount.Counter { return &sh.keys }

// ApplyCounted is Apply for effects that are known to change the number of keys by so much.
func (sh *Bank) ApplyCounted(effects []byte, change keycount.Count) error {
	return sh.applyCounted(effects, change, false)
}

// ApplyForeign is ApplyCounted for the writes of users whom another region serves. Once saved, the values of their history leave memory.
func (sh *Bank) ApplyForeign(effects []byte, change keycount.Count) error {
	return sh.applyCounted(effects, change, true)
}

func (sh *Bank) applyCounted(effects []byte, change keycount.Count, foreign bool) error {
	err := sh.apply(effects, foreign)
	if err == nil {
		sh.countKeys(change)
	}
	return err
}

func (sh *Bank) countKeys(change keycount.Count) {
	if change != (keycount.Count{}) {
		sh.keys.Add(change)
	}
}

// EachKey visits the keys of some space in every slot, from one up to another, until visit returns
// false. A nil bound is no bound. It reads no history file.
func (sn *Snapshot) EachKey(space Space, from, to []byte, visit func(slot topology.Slot, key []byte) bool) error {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	b, more, err := newBounds(&sn.memory, space, from, to), true, sn.err
	b.heads = space == History
	for slot := sn.bounds.First; slot < sn.bounds.End && more && err == nil; slot++ {
		if slot, err = sn.occupiedFrom(slot, sn.shard.tierOf(appendKey(nil, slot, b.lower.name()))); slot == sn.bounds.End || err != nil {
			break
		}
		v := sn.viewOf(slot)
		v.base = sn.base
		err = v.scan(b, nil, &sn.memory, func(r record) bool {
			more = r.operation() != opPut || visit(slot, r.key())
			return more
		})
	}
	return err
}
