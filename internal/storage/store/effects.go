package store

import (
	"iter"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Write is one of the records in some effects.
type Write struct {
	Slot  topology.Slot
	Space Space
	Key   []byte
	// Put says that it sets the key to Value. Any other write deletes or patches.
	Put   bool
	Value []byte
}

// WellFormed reports whether effects from elsewhere may be given to the functions that take them apart.
func WellFormed(effects []byte) bool {
	for len(effects) > 0 {
		slot, body, rest, ok := cutTransaction(effects)
		if effects = rest; !ok || slot >= topology.Slots || !wellFormed(body) {
			return false
		}
	}
	return true
}

// Transactions yields each of some effects', as effects of its own.
func Transactions(effects []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for {
			_, _, rest, ok := cutTransaction(effects)
			if !ok || !yield(effects[:len(effects)-len(rest)]) {
				return
			}
			effects = rest
		}
	}
}

// Writes yields those of some effects, in order.
func Writes(effects []byte) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
			for _, r := range records(body, 0) {
				if value, put := r.stored(); !yield(Write{slot, r.space(), r.key(), put, value}) {
					return
				}
			}
		}
	}
}

// Apart yields each write of some effects with a transaction that makes it alone, which is valid until the next.
func Apart(effects []byte) iter.Seq2[Write, []byte] {
	return func(yield func(Write, []byte) bool) {
		var one []byte
		for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
			for _, r := range records(body, 0) {
				one = append(beginTransaction(one[:0], slot), r...)
				endTransaction(one)
				if value, put := r.stored(); !yield(Write{slot, r.space(), r.key(), put, value}, one) {
					return
				}
			}
		}
	}
}

// AppendPut appends a transaction that makes a write, which is a put.
func AppendPut(effects []byte, w Write) []byte {
	start := len(effects)
	effects = appendRecord(beginTransaction(effects, w.Slot), opPut, w.Space, w.Key, w.Value)
	endTransaction(effects[start:])
	return effects
}

// AppendDelete appends a transaction that deletes a write's key.
func AppendDelete(effects []byte, w Write) []byte {
	return appendTransaction(effects, w.Slot, func(buf []byte) []byte { return appendRecord(buf, opDelete, w.Space, w.Key, nil) })
}

// AppendRange appends the transactions of some effects that are in a range of slots. Each header that they put is edited.
func AppendRange(picked, effects []byte, slots topology.SlotRange, edit func(header []byte) []byte) []byte {
	for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
		if !slots.Has(slot) {
			continue
		}
		picked = appendTransaction(picked, slot, func(buf []byte) []byte {
			for _, r := range records(body, 0) {
				if value, put := r.stored(); put && r.space() == Headers {
					buf = appendRecord(buf, opPut, Headers, r.key(), edit(value))
				} else {
					buf = append(buf, r...)
				}
			}
			return buf
		})
	}
	return picked
}
