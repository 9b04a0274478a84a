package store

import "bytes"

// A draw of the index finds a collection's member at least once in rarest, or else sampling is not tried.
const rarest = 16

// Sample returns the value of a random key of Members that has some prefix, of which there are about so many.
// It does so in a few accesses to memory, if all the slot's members are there and the collection is a good
// part of it. Otherwise the caller must scan.
func (tx *Tx) Sample(prefix []byte, count int, draw func() uint64) (value []byte, ok bool) {
	if tx.detached {
		tx.slot.Lock()
		defer tx.slot.Unlock()
	}
	s := tx.slot
	entries := s.Places()
	if !s.complete().has(Members) || entries == 0 || count*rarest < entries || s.applies != tx.applies || s.rewrites != tx.rewrites {
		return nil, false
	}
	places := uint64(entries)
	if tx.pending != nil {
		places += uint64(tx.pending.writes.Len())
	}
	for range 8 * rarest {
		var r record
		if place := draw() % places; place >= uint64(entries) {
			r = tx.onlyPending(tx.pending.writes.First() + place - uint64(entries))
		} else if ref := s.At(int(place)); ref != 0 {
			if r = s.recordAt(ref); !r.isOverlay() {
				tx.keep(ref)
			}
		}
		if r == nil || r.space() != Members || !bytes.HasPrefix(r.key(), prefix) {
			continue
		}
		if tx.pending != nil {
			if newer := tx.findPending(Members, r.key()); newer != nil {
				r = newer
			}
		}
		if value, ok = r.stored(); ok {
			return value, true
		}
	}
	return nil, false
}

// onlyPending returns a pending write, provided that it is the one place where its name can be drawn.
func (tx *Tx) onlyPending(number uint64) record {
	w := tx.pending.writes.At(number)
	space, key := w.record.space(), w.record.key()
	if w.slot != tx.slot.number || tx.pending.find(w.hash, w.slot, space, key) != w || tx.slot.get(space, key, false) != nil {
		return nil
	}
	return w.record
}
