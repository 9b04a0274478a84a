package directory

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/watches"
)

// watchesSince is the first format in which nodes tell each other of a WATCH.
const watchesSince wire.Version = 7

// Watches returns this process's part in finding lost ones.
func (d *Directory) Watches() *watches.Exchange {
	if d.watches.Ledger == nil {
		d.watches.Ledger = watches.NewLedger(d.Env.Random())
	}
	return &d.watches
}

// openWatches follows the reading of the saved records.
func (d *Directory) openWatches() {
	d.watches = watches.Exchange{
		Env: d.Env, Peers: d.watchingPeers, Gateway: d.Gateway, Forgetful: d.local().Watched, StartedAt: d.Env.Now(),
		Up:        func(id topology.NodeID) bool { return d.up(id) && !d.hearsNoNode() },
		Unwatched: func() bool { return d.Gateway && d.gossip.caughtUp && !d.local().Watched }, // as other regions would have told it
	}
}

func (d *Directory) tickWatches() {
	if d.watches.Ledger != nil {
		d.watches.Tick()
	}
}

// receiveOfWatches also notes the region's first, as its nodes can forget some from then on.
func (d *Directory) receiveOfWatches(from topology.NodeID, message wire.Value) {
	d.gossip.unanswered.Store(0) // so that a gateway waits for the other nodes again
	d.Watches().Receive(from, message)
	if q, ok := message.(*watches.Question); ok && len(q.Entries) > 0 && !d.local().Watched && len(d.amendments) == 0 {
		d.Amend(func(r *Record) error {
			r.Watched = true
			return nil
		}, func(error) {}) // the next one tries again
	}
}

func (d *Directory) watchingPeers() (peers []topology.NodeID) {
	for _, n := range d.local().Nodes {
		if n.ID != d.Self.ID {
			peers = append(peers, n.ID)
		}
	}
	return peers
}
