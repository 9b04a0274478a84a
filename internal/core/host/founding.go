package host

import (
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/provenance"
	"github.com/homestead-db/homestead/internal/transport"
)

// Until a host has a founding it opens no cell and does not gossip, so it leaves no trace
// in its folder or its marks.

const unfounded = "the cluster has not been founded, or its nodes' folders are missing: see `homestead status`"

// Marks are a node's. They are bound to its founding, as those of another say nothing of its folder.
type Marks interface {
	provenance.Watermarks
	Bind(founding uint64)
	// TakeProgress precedes a sync of the log. It returns nil, or else work on the machine's disk that must follow the sync.
	TakeProgress() (save func())
}

// Founding returns the host's part in the cluster's founding.
func (h *Host) Founding() *founding.Member { return h.founding }

func (e cellEnv) Unfinished() bool { return e.host.founding.Unfinished() }

func (e cellEnv) Unopened() bool {
	_, open := e.host.cfg.Cluster.Map().SlotsOf(e.id)
	return !open
}

func (e cellEnv) Founding() uint64 { return uint64(e.host.founding.ID()) }

func (h *Host) founded() bool { return h.founding.ID() != 0 }

// fromStranger reduces the events of a frame from another founding to what may pass between two.
func fromStranger(from topology.NodeID, id founding.ID, events []Event) []Event {
	events = slices.DeleteFunc(events, func(e Event) bool { return !founding.IsMessage(e.message) })
	if len(events) == 0 {
		events = append(events, Event{from: from, message: &founding.Query{ID: id}})
	}
	return events
}

// foundingEnv presents a host to its founding.
type foundingEnv struct{ directoryEnv }

func (e foundingEnv) Send(to topology.NodeID, message wire.Value) {
	e.host.outbox.add(to, transport.Control, 0, message)
}

func (e foundingEnv) IsNode(id topology.NodeID) bool {
	return id < cmp.Or(e.host.cfg.FirstGateway, transport.FirstGatewayID)
}

func (e foundingEnv) Reads(id topology.NodeID) wire.Version {
	if reads := e.host.cfg.PeerReads; reads != nil {
		return reads(id, transport.Control)
	}
	return wire.Newest
}

func (e foundingEnv) Founded() {
	e.host.adoptFormat()
	e.host.exclusively(func() {
		if err := e.host.openCells(); err != nil {
			e.Fail(err)
		}
		e.host.tickAtOnce()
	})
}
