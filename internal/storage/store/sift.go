package store

import "github.com/homestead-db/homestead/internal/base/topology"

// Walk visits a slot's keys in a space other than History, from one on, until visit returns false. That is given copies.
func (sn *Snapshot) Walk(slot topology.Slot, space Space, from []byte, visit func(key, value []byte) bool) error {
	sn.mu.Lock()
	defer sn.mu.Unlock()
	if sn.err != nil {
		return sn.err
	}
	return sn.scan(slot, sn.memory.bound(space, from), func(r record) bool {
		if r.space() != space {
			return false
		}
		r = sn.memory.record(opPut, space, r.key(), r.value())
		return visit(r.key(), r.value())
	})
}

// A Picker chooses among the keys of a snapshot.
type Picker func(slot topology.Slot, space Space, key []byte) bool

// Select returns the part of a snapshot's chunk that puts the picked keys.
func Select(chunk []byte, pick Picker) (effects []byte) {
	for slot, body, rest, ok := cutTransaction(chunk); ok; slot, body, rest, ok = cutTransaction(rest) {
		effects = appendTransaction(effects, slot, func(buf []byte) []byte {
			for _, r := range records(body, 0) {
				if pick(slot, r.space(), r.name()[1:]) {
					buf = append(buf, r...)
				}
			}
			return buf
		})
	}
	return effects
}

// SelectTransactions returns the transactions of some effects that write any picked key, whole.
func SelectTransactions(effects []byte, pick Picker) (picked []byte) {
	for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
		for _, r := range records(body, 0) {
			if pick(slot, r.space(), r.name()[1:]) {
				picked = appendTransaction(picked, slot, func(buf []byte) []byte { return append(buf, body...) })
				break
			}
		}
	}
	return picked
}
