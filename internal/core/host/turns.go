package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/transport"
)

// tickTurns asks for turns on the links that the node's cells want to copy data over.
func (h *Host) tickTurns(now time.Duration) {
	steward, ok := h.regionSteward()
	h.stewardID.Store(uint64(steward))
	m := h.links.Tick(now)
	if m == nil {
		return
	}
	if ok && steward == h.cfg.Self.ID {
		h.links.Granted(h.answerTurns(steward, m), now)
	} else if ok {
		h.outbox.add(steward, transport.Control, 0, m)
	}
}

// regionSteward returns the first of the region's active nodes that is up.
func (h *Host) regionSteward() (id topology.NodeID, ok bool) {
	for _, n := range h.directory.Record(h.cfg.Self.Region).Nodes {
		if n.Active && (n.ID == h.cfg.Self.ID || !h.directory.Down(n.ID)) {
			return n.ID, true
		}
	}
	return 0, false
}

func (h *Host) answerTurns(node topology.NodeID, m *flow.TurnRequest) *flow.TurnGrant {
	return h.steward.Answer(node, m, h.cfg.Cluster.ByDistance(h.cfg.Self.Region)[1:], h.env.Now())
}

func (e cellEnv) Link(from topology.Region) *flow.Link { return e.host.links.From(from) }

func (e cellEnv) Bay() *flow.Bay { return &e.host.links.Bay }
