package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/transport"
)

// tickTurns asks for turns on the links that the node's cells want to copy data over.
func (h *Host) tickTurns(now time.Duration) {
	coordinator, ok := h.regionCoordinator()
	h.coordinatorID.Store(uint64(coordinator))
	h.links.Pace.Tick(h.vitals.longestWait(), h.env.Supply().Unattended && h.leads.Rate() < health.FewCalls, now)
	m := h.links.Tick(now)
	if m == nil {
		return
	}
	if ok && coordinator == h.cfg.Self.ID {
		h.links.Granted(h.answerTurns(coordinator, m), now)
	} else if ok {
		h.outbox.add(coordinator, transport.Control, 0, m)
	}
}

// regionCoordinator returns the first of the region's active nodes that is up.
func (h *Host) regionCoordinator() (id topology.NodeID, ok bool) {
	for _, n := range h.directory.Record(h.cfg.Self.Region).Nodes {
		if n.Active && (n.ID == h.cfg.Self.ID || !h.directory.Down(n.ID)) {
			return n.ID, true
		}
	}
	return 0, false
}

func (h *Host) answerTurns(node topology.NodeID, m *flow.TurnRequest) *flow.TurnGrant {
	return h.coordinator.Answer(node, m, h.cfg.Cluster.ByDistance(h.cfg.Self.Region)[1:], h.env.Now())
}

func (e cellEnv) Link(from topology.Region) *flow.Link { return e.host.links.From(from) }

func (e cellEnv) Bay() *flow.StagingSlot { return &e.host.links.Bay }
