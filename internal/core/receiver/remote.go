package receiver

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/snapshot"
)

// A damaged leader whose members are all stale can neither rebuild them nor commit a load. If standing aside has
// not helped, it is rebuilt itself, from another region's leader, and then rebuilds them.
//
// It ends up just as if it had appended a load to its log, presumed that, and let go of the log. So it keeps all
// its promises and entries, and no member gives anything up until it has a sound copy that has more.

// replayBytes bounds the entries that are read back to take such a copy on to where the replica was.
const replayBytes = 64 << 20

// remote is what a receiver knows of sources in other regions.
type remote struct {
	leaders [topology.MaxRegions]topology.NodeID // that have been heard since they were last asked
	asked   int                                  // the last, by distance
}

// Hear notes who leads another region's cell.
func (r *Receiver) Hear(region topology.Region, leader topology.NodeID) {
	r.remote.leaders[region] = leader
}

// beginRemote asks the regions in turn, from the nearest.
func (r *Receiver) beginRemote(now time.Duration) {
	level, others := r.env.Headroom(), r.cluster.ByDistance(r.self.Region)[1:]
	if now < r.retryAt || !r.hasRoomToRebuild() || r.noRoom.holds(level, now) || r.Crowded(now) {
		return
	}
	region := others[r.remote.asked%len(others)]
	from, link := r.remote.leaders[region], r.env.Link(region)
	if r.remote.asked++; from == 0 || !link.MayCopy(now) {
		return
	}
	if r.noRoom.level, r.remote.leaders[region] = level, 0; !r.refused {
		r.logger.Warn("rebuilding the replica from another region, as its data is damaged, and no member can follow it")
		r.rebuilds++
	}
	wants, send := snapshot.Wants{Needs: r.replica.Lanes().Replayable()}, func(m *snapshot.Request) { r.env.SendBulk(from, m) }
	r.rebuild = &rebuild{transfer: r.transfer(link, snapshot.Position{}, wants, send, now), from: from, remote: true}
	r.pursueRebuild(r.rebuild, now)
}

// wantsRemote reports whether such a rebuild is still of use. It outlasts elections and generations, unless another member wins.
func (r *Receiver) wantsRemote() bool {
	leader := r.replica.Group().Leader()
	return r.replica.Unsound() && (leader == 0 || leader == r.self.ID)
}

// finishRemote switches to a whole copy.
func (r *Receiver) finishRemote(b *rebuild) {
	g, lanes, summary := r.replica.Group(), r.replica.Lanes(), b.copied.Lanes
	switch {
	case !g.LeadsAlone() || b.reading:
		return
	case b.archive == nil:
		b.reading = true
		r.replica.ReadBack(lanes.SourcesBeyond(summary), replayBytes, func(a lane.Archive) { b.reading, b.archive = false, a })
		return
	case !lanes.Accepts(summary) || !lanes.ContinueFrom(b.archive, summary):
		r.logger.Warn("dropping another region's copy, as the replica's log does not go on from it")
		r.DropRebuild()
		r.retryAt = r.env.Now() + sourceTimeout
		return
	}
	if !summary.Meets(lanes.Applied()) {
		r.logger.Debug("applying entries again, on another region's copy")
	}
	next := g.SuspendAlone()
	if b.switching = true; lanes.Doubt || g.Provisional() {
		lanes.Stake(summary, lane.Generation(g.Term().Generation()))
	}
	r.switchBanks(false)
	r.EndLoad(summary)
	r.install(b, &Checkpoint{Group: next, Lanes: lanes})
}
