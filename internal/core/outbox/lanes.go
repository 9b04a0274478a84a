package outbox

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
)

// The lane of a region that is added begins without a catalog, and an order may reach only some lanes. So the owner of
// each copies the shard's latest. Until then no partition moves to an added lane, as its changes would go unlogged.

// lanes returns the regions that have one.
func (r *Relay) lanes() topology.RegionSet {
	listed := topology.RegionSet(1<<len(r.cluster.Regions) - 1)
	return membership.Founding(r.cluster).Merge(r.replica.Lanes().Membership).Lanes() & listed
}

// LacksFeeds reports whether an added lane may not log all the changes that the others do.
func (r *Relay) LacksFeeds(id lane.ID) bool {
	return r.cluster.WasAdded(id.Native()) && (!r.known || r.outdated(id))
}

func (k *knowledge) outdated(id lane.ID) bool {
	latest := k.feeds()
	return k.catalogs[id].Version < latest.Version && (k.hasFeeds() || latest.Fence != event.NeverRaised)
}

// NewestFeed returns the last in the latest catalog of any lane, or zero. While a lane is fenced, it returns that catalog's
// version, or a restore could write to a partition that has come from a lane which serves clients.
func (r *Relay) NewestFeed() event.FeedID {
	if fenced, _ := r.FencedLanes(); fenced != 0 {
		return event.FeedID(r.feeds().Version)
	} else if all := r.feeds().Feeds; len(all) > 0 {
		return all[len(all)-1].ID
	}
	return 0
}

func (r *Relay) tickLanes(now time.Duration) {
	for id := range lane.ID(len(r.cluster.Regions)) {
		if now >= r.installAt[id] && r.outdated(id) && r.replica.Owns(id) {
			r.installAt[id] = now + call.Timeout
			r.call(laneCall(call.Write, r.cluster, r.shard, id, event.Install, event.Encode(r.feeds())), func(resp.Value, error) {
				r.installAt[id] = r.env.Now() + retryPause
			})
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
