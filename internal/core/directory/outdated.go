package directory

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
)

// Nodes on snapshots from before a region was added have neither a file nor data that names it. They can learn of it only
// from that region, which goes on calling them. A node that does so tells those that it gossips with, as the region may not
// reach them all, and stops. It saves what it has heard first, so that it cannot start again with that file.

// outdated is what a node has heard of regions that its file lacks.
type outdated struct {
	// orders has only the first stage of each, as no other is sure to have been reached in every shard.
	orders membership.Membership
	stopAt time.Duration
}

// HearOfRegions takes the stages that any shard or record of this founding knows of.
func (d *Directory) HearOfRegions(m membership.Membership) {
	if d.Gateway || m.Check(d.Cluster) == nil || d.outdated.orders != 0 {
		return
	}
	for region := range m.Lanes().All {
		d.outdated.orders = d.outdated.orders.With(region, membership.Copying)
	}
	d.outdated.stopAt, d.unsaved = d.Env.Now()+pingInterval, true
	word := &Record{Region: d.Self.Region, Membership: d.outdated.orders} // which has no cells, and so is adopted by nobody
	for _, watches := range [][]watch{d.gossip.successors, d.gossip.partners} {
		for _, w := range watches {
			if w.node != 0 {
				d.Env.Send(w.node, word)
			}
		}
	}
}

// Outdated returns an error once the node is to stop.
func (d *Directory) Outdated() error {
	if d.outdated.orders == 0 || d.Env.Now() < d.outdated.stopAt || d.saving || d.unsaved && d.Save != nil {
		return nil
	}
	return membership.ErrUnlisted
}
