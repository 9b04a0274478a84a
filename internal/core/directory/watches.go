package directory

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/watches"
)

// watchesSince is the first format in which nodes tell each other of a WATCH.
const watchesSince wire.Version = 7

// Watches returns this process's part in finding lost ones. A gateway knows only its own.
func (d *Directory) Watches() *watches.Exchange {
	if d.layouts.watches == nil {
		d.layouts.watches = &watches.Exchange{Ledger: watches.NewLedger(d.Env.Random()), Env: d.Env, Peers: d.watchingPeers, Up: d.up}
	}
	return d.layouts.watches
}

func (d *Directory) watchingPeers() (peers []topology.NodeID) {
	if d.Gateway || d.Format.Version() < watchesSince {
		return nil
	}
	for _, n := range d.local().Nodes {
		if n.ID != d.Self.ID {
			peers = append(peers, n.ID)
		}
	}
	return peers
}
