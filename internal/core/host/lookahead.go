package host

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/cell"
)

var lookaheads = sync.Pool{New: func() any { return new(cell.Lookahead) }}

// Expect says that calls on these keys are about to be made, so that the memory
// behind them can be loaded all at once. Any goroutine may call it.
func (h *Host) Expect(keys [][]byte) {
	l := lookaheads.Get().(*cell.Lookahead)
	for _, key := range keys {
		name := partition.Of(key)
		slot := partition.Slot(name)
		if replica := h.byShard[h.cfg.Cluster.ShardOf(slot)].Load(); replica != nil {
			l.Add(replica, slot, name, key)
		}
	}
	l.Load()
	lookaheads.Put(l)
}
