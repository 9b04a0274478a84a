package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// The lane of a region that is added begins without a catalog. Its owner copies the shard's latest, and until then no
// partition moves there, as its changes would go unlogged.

// lanes returns the regions that have one.
func (r *Relay) lanes() topology.RegionSet {
	listed := topology.RegionSet(1<<len(r.cluster.Regions) - 1)
	return membership.Founding(r.cluster).Merge(r.replica.Lanes().Membership).Lanes() & listed
}

// LacksFeeds reports whether an added lane may not log all the changes that the others do.
func (r *Relay) LacksFeeds(id lane.ID) bool {
	return r.cluster.WasAdded(id.Native()) && (!r.known || r.hasFeeds() && r.catalogs[id].Version < r.feeds().Version)
}

func (r *Relay) tickAddedLanes(now time.Duration) {
	if now < r.installAt {
		return
	}
	for id := range lane.ID(len(r.cluster.Regions)) {
		if r.LacksFeeds(id) && r.replica.Owns(id) {
			r.installAt = now + call.Timeout
			r.call(laneCall(call.Write, r.cluster, r.shard, id, event.Install, event.Encode(r.feeds())), func(resp.Value, error) {})
		}
	}
}

func (r *Relay) loggedEverywhere(feed event.FeedID) bool {
	for id := range r.lanes().All {
		if r.catalogs[id].Find(feed) == nil {
			return false
		}
	}
	return true
}
