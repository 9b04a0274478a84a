package host

import (
	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// Stream returns the event that serves a reader's request, in its shard's run. Done must not
// block, and is not called if the host stops first. Any goroutine may call Stream.
func (h *Host) Stream(r *stream.Request, done func(*stream.Response)) Event {
	return Task(func() {
		if int(r.Shard) >= len(h.shards) || h.shards[r.Shard].cell == nil {
			done(&stream.Response{Failure: stream.Unavailable, Cause: "the node has no replica of the shard"})
			return
		}
		s := &h.shards[r.Shard]
		s.post(Task(func() { s.cell.Stream().Serve(r, done) }))
	})
}

// Held lists the shards that the node has a replica of, or has had. Any goroutine may call it.
func (h *Host) Held() (shards []topology.Shard) {
	for shard := range h.byShard {
		if h.byShard[shard].Load() != nil {
			shards = append(shards, topology.Shard(shard))
		}
	}
	return shards
}

func (e cellEnv) Held() []topology.Shard { return e.host.Held() }

// Holders lists the nodes that a region's cell is expected to be on. Any goroutine may call it.
func (h *Host) Holders(region topology.Region, shard topology.Shard) []topology.NodeID {
	if region != h.cfg.Self.Region && h.directory.Membership().Reached(membership.Removed).Has(region) {
		return nil
	}
	return h.placement(region, shard).Holders()
}
