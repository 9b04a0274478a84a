package store

import (
	"iter"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// SlotsWritten yields the slot of each transaction in some effects.
func SlotsWritten(effects []byte) iter.Seq[topology.Slot] {
	return func(yield func(topology.Slot) bool) {
		for slot, _, rest, ok := cutTransaction(effects); ok && yield(slot); {
			slot, _, rest, ok = cutTransaction(rest)
		}
	}
}
