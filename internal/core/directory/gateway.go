package directory

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/group"
)

// A gateway may outlive a restore of every node's folder, and then remembers members that the
// data has never had. So it passes on no record and no members, and follows the nodes back.

// outlivedTime is how long every node that a gateway hears must have an earlier record, for it to take that.
const outlivedTime = 3 * time.Second

// noteVersion notes which version of a region's record a node has.
func (d *Directory) noteVersion(region topology.Region, version uint64, now time.Duration) {
	if since := &d.gossip.aheadSince[region]; version >= d.records[region].Version {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

// outlived reports whether this is a gateway whose record of a region no node has any more.
func (d *Directory) outlived(region topology.Region) bool {
	since := d.gossip.aheadSince[region]
	return d.Gateway && since != 0 && d.Env.Now()-since >= outlivedTime
}

// tell sends facts. A gateway's leads have members of the lowest rank, so they settle nothing, but
// their serials still tell a leader what to outbid.
func (d *Directory) tell(to topology.NodeID, news News) {
	if d.Gateway {
		news.Leads = slices.Clone(news.Leads)
		for i, l := range news.Leads {
			news.Leads[i].Members = group.Members{Voters: l.Members.Voters}
		}
	}
	d.Env.Send(to, &news)
}

// hearsNoNode reports whether this is a gateway whose region has fallen silent. If all its nodes die at once, none is left to say so.
func (d *Directory) hearsNoNode() bool { return d.gossip.unanswered.Load() > missedPings+1 }
