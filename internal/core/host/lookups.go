package host

import (
	"sync"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
)

var finders = sync.Pool{New: func() any { return new(cell.Finder) }}

// LookUp is that of a call.Handler. Any goroutine may call it.
func (h *Host) LookUp(lookups *call.Lookups) {
	finder := finders.Get().(*cell.Finder)
	for i := range lookups.Keys {
		l := &lookups.Keys[i]
		shard := h.cfg.Cluster.ShardOf(l.Slot)
		if replica := h.byShard[shard].Load(); replica != nil && (l.Cursors == nil || h.cfg.Cluster.Route(l.Slot, l.Cursors.Target) == shard) {
			hash := partition.Hash(l.Partition)
			l.Plain = l.Plain && h.router.Shard(shard).Unhindered(l.Stream, hash)
			finder.Add(replica, l, hash)
		}
	}
	finder.Find(lookups)
	finders.Put(finder)
}

// Unhindered reports whether a stream's read is owed no more than its shard's leader would show anyone. Any goroutine may call it.
func (h *Host) Unhindered(stream call.Stream, l *call.Lookup) bool {
	return h.router.Shard(h.cfg.Cluster.ShardOf(l.Slot)).Unhindered(stream, partition.Hash(l.Partition))
}
