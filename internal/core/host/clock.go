package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/transport"
)

// canvassInterval is how often a host that does not know the date asks around.
const canvassInterval = 100 * time.Millisecond

// Clock returns the host's sense of time.
func (h *Host) Clock() *clock.Clock { return h.clock }

// steady reports whether the clock's era still lasts. Any goroutine may call it.
func (h *Host) steady() bool {
	_, steady := h.clock.In(h.clock.Era())
	return steady
}

// watchClock comes before anything else that the host does, as the machine may have
// been suspended since the last thing. A new era must find every lease void, so it cannot
// begin while another part is amid a turn. The clock is then not steady, and no turn may begin.
func (h *Host) watchClock() (steady bool) {
	if !h.alone {
		if steady = h.steady(); !steady {
			h.exclusively(func() {}) // which comes back here
		}
		return steady || len(h.exclusive) == 0
	}
	if h.clock.Leapt() {
		h.wakeAll()
		for _, c := range h.cells {
			c.VoidLeases()
			s := &h.shards[c.Shard()]
			s.report.leaseEnd = 0
			s.stir()
		}
		h.tickAtOnce()
	}
	return true
}

// tickAtOnce is for exclusive work.
func (h *Host) tickAtOnce() {
	h.canvassAt = 0
	for i := range h.parts {
		h.parts[i].tickAt, h.parts[i].idleTickAt = 0, 0
	}
}

// tickClock looks for witnesses if the nodes that the directory pings will not do. It
// asks one shard's replicas in every region. No write is confirmed with fewer than four
// of those, so a cell that can write can also tell the date.
func (h *Host) tickClock(now time.Duration) {
	h.clock.Tick()
	if _, known := h.clock.Date(now); known || now < h.canvassAt {
		return
	}
	h.canvassAt = now + canvassInterval
	var shard topology.Shard
	if len(h.cells) > 0 {
		shard = h.cells[h.env.Random()%uint64(len(h.cells))].Shard()
	}
	for region := range topology.Region(len(h.cfg.Cluster.Regions)) {
		for _, id := range h.Holders(region, shard) {
			h.askTime(id)
		}
	}
}

func (h *Host) askTime(node topology.NodeID) {
	if node != h.cfg.Self.ID {
		h.outbox.add(node, transport.Control, 0, h.clock.Ask())
	}
}
