// Package outbox carries a shard's events to other partitions: each send to its receiver, and each
// change to the streams of its feeds.
//
// Every replica has a relay, and one is on duty: that of the leader which owns a certain lane. It works by
// ordinary calls, and each of those may be repeated, or be made by two relays at once. So duty needs no
// fence, and a relay keeps nothing that the next cannot find in the shard.
package outbox

import (
	"bytes"
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/clock"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/mover"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/core/stream"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/feeds"
	"github.com/homestead-db/homestead/internal/data/sends"
	"github.com/homestead-db/homestead/internal/storage/store"
)

const (
	// maxSkew is the most that two nodes' dates differ by, as each is within a second of other regions' or else unknown.
	maxSkew = 2 * time.Second
	// retryPause follows a call that has failed.
	retryPause = 100 * time.Millisecond

	defaultHeldBytes = 32 << 20
)

// Env is what a relay needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	Background(work, done func())
	Call(c *call.Call, done func())
	Lookup(topology.NodeID) (_ topology.Node, found bool)
}

// A Replica is the one that a relay belongs to.
type Replica interface {
	// Unfit says what keeps its data from being relied on, if anything.
	Unfit() string
	Lanes() *lane.State
	Store() *store.Bank
	Stream() *stream.Server
	// Owns reports whether it leads a cell that takes a lane's writes.
	Owns(lane.ID) bool
	// ClosedEverywhere is mover.Replica's.
	ClosedEverywhere(from topology.Slot) bool
	Date() (_ clock.Date, known bool)
	// OldestData returns the oldest one that its data may have been written in.
	OldestData() wire.Version
	// ShowAncestry follows a change of Splits, before any call is served by them.
	ShowAncestry()
}

// A Relay is one replica's. It is a state machine.
type Relay struct {
	cluster *topology.Cluster
	shard   topology.Shard
	duty    lane.ID
	env     Env
	replica Replica
	logger  *slog.Logger
	// heldBytes of sends may be in memory, a quarter of that for one shard, and an eighth as much of changes for each follower.
	heldBytes    int
	keptSegments uint32

	// Splits says which slots the replica serves. It is read and kept up to date along with the knowledge.
	Splits split.State
	mover  *mover.Mover

	*knowledge
	// horizon is the latest date of any entry that has been applied. A restore to then or later has them all.
	horizon   time.Duration
	sends     bool // the shard has had one, which its progress is to say too
	deliverAt time.Duration
	installAt [topology.MaxRegions]time.Duration // see tickLanes

	// These are nil unless they are at work. What a former one still has under way changes nothing here.
	courier *courier
	pump    *pump
	repair  *repair
	counts  Counts
}

// knowledge is what a replica's data says of feeds. Events keep it up to date, even while it is being read.
type knowledge struct {
	known, reading bool
	readAt         time.Duration
	dated          bool // the horizon allows for the entries that were applied before
	catalogs       [topology.MaxRegions]event.Catalog
	progress       event.Progress
	// changed has each lane's last entry with something for a feed, of those after unheard.
	changed, unheard lane.Vector
	// behindSince is when progress last moved, or had nothing to do. This replica steps in after patience.
	behindSince, patience time.Duration
	retirements           retirements
	parting               parting
	backlogs              backlogs
}

// New returns a relay, which needs a Reset.
func New(cluster *topology.Cluster, shard topology.Shard, heldBytes int, env Env, replica Replica, logger *slog.Logger) *Relay {
	r := &Relay{
		cluster: cluster, shard: shard, duty: dutyLane(cluster, shard), heldBytes: cmp.Or(heldBytes, defaultHeldBytes),
		env: env, replica: replica, logger: logger, Splits: split.State{Cluster: cluster, Shard: shard},
	}
	r.mover = mover.New(&r.Splits, r.heldBytes/64, env, replica, moving{r}, logger)
	return r
}

// dutyLane shares the shards among the more central half of the founding regions, since every event goes by way of its relay.
func dutyLane(cluster *topology.Cluster, shard topology.Shard) lane.ID {
	lanes := make([]lane.ID, len(cluster.Founded()))
	for i := range lanes {
		lanes[i] = lane.ID(i)
	}
	farthest := func(id lane.ID) time.Duration { return slices.Max(cluster.RTT[id][:len(lanes)]) }
	slices.SortStableFunc(lanes, func(a, b lane.ID) int { return cmp.Compare(farthest(a), farthest(b)) })
	return lanes[int(shard)%((len(lanes)+1)/2)]
}

// Reset says that the replica has data that does not continue from what it had.
func (r *Relay) Reset() {
	r.knowledge, r.courier, r.pump, r.repair = new(knowledge), nil, nil, nil
	r.unheard = r.replica.Lanes().Applied()
	r.known = r.unheard == lane.Vector{}
	r.dated = r.known
	r.Splits.Reset(r.known)
	r.mover.Stop()
}

// Applied follows each entry, and keeps nothing of its effects.
func (r *Relay) Applied(id lane.ID, position lane.Position, date time.Duration, events, effects []byte) {
	if r.horizon = max(r.horizon, date); len(events) > 0 {
		r.take(id, position, events, &sends.Posted{Effects: effects})
	}
}

func (r *Relay) take(id lane.ID, position lane.Position, events []byte, posted *sends.Posted) {
	for e := range event.All(events) {
		switch e.Kind {
		case event.Changed, event.Erased:
			r.changed[id] = position
		case event.Sent, event.Restored:
			if r.noteSend(); r.courier != nil {
				r.courier.hear(e, posted)
			}
		case event.Backlogged:
			r.backlogs.hear(e, r.env.Now())
		case event.Fenced, event.Unfenced:
			if r.courier != nil {
				r.courier.fences.hear(string(e.Body), e.Kind == event.Fenced, r.env.Now())
			}
		case event.Installed:
			if g := new(event.Catalog); event.Decode(bytes.Clone(e.Body), g) == nil {
				r.learnCatalog(id, g)
			}
		case event.Split:
			r.takeSplit(id, position, e.Body)
		case event.Progressed:
			if p := new(event.Progress); event.Decode(e.Body, p) == nil {
				if r.progress.Cursor.Raise(&p.Cursor) {
					if r.behindSince = r.env.Now(); r.pump != nil {
						r.pump.hear(p.Cursor)
					}
				}
				r.progress.Raise(p)
			}
		}
	}
}

func (k *knowledge) learnCatalog(id lane.ID, g *event.Catalog) {
	if g.Version > k.catalogs[id].Version {
		k.catalogs[id] = *g
	}
}

// read fills the knowledge from the store.
func (r *Relay) read(now time.Duration) {
	k, data, slot := r.knowledge, r.replica.Store(), r.cluster.SlotsOf(r.shard).First
	var catalogs [topology.MaxRegions]event.Catalog
	var progress [topology.MaxRegions]event.Progress // duty follows the round trips, which an operator may change
	var splits split.Records
	var err error
	k.reading, k.readAt = true, now+retryPause
	r.env.Background(func() {
		splits, err = split.Read(r.cluster, r.shard, split.InBank(data))
		for id := 0; id < len(r.cluster.Regions) && err == nil; id++ {
			catalogs[id], progress[id], err = feeds.Read(data, slot, event.LanePartition(r.cluster, lane.ID(id)))
		}
	}, func() {
		k.reading, k.known, k.behindSince = false, err == nil, r.env.Now()
		if k.known && k == r.knowledge {
			r.Splits.Learn(&splits, r.env.Now())
			r.replica.ShowAncestry()
		}
		for id := 0; id < len(catalogs) && k.known; id++ {
			k.learnCatalog(lane.ID(id), &catalogs[id])
			k.progress.Raise(&progress[id])
		}
	})
}

// Feeds returns those for which a lane logs changes, as of its last applied entry.
func (r *Relay) Feeds(id lane.ID) (_ *event.Catalog, known bool) { return &r.catalogs[id], r.known }

func (k *knowledge) hasFeeds() bool {
	for id := range k.catalogs {
		if len(k.catalogs[id].Feeds) > 0 {
			return true
		}
	}
	return false
}

// feeds returns those of the latest catalog.
func (k *knowledge) feeds() *event.Catalog {
	latest := &k.catalogs[0]
	for id := range k.catalogs {
		if k.catalogs[id].Version > latest.Version {
			latest = &k.catalogs[id]
		}
	}
	return latest
}

// Start returns the cursor after which the log may have something that a feed lacks.
func (r *Relay) Start() (c stream.Cursor) {
	logs := r.replica.Lanes().Logs
	for id := range logs {
		switch g := &r.catalogs[id]; {
		case len(g.Feeds) == 0:
			c[id] = logs[id].PointAt(logs[id].Applied)
		case g.Since > r.progress.Cursor[id].Position:
			c[id] = logs[id].PointAt(g.Since)
		default:
			c[id] = r.progress.Cursor[id]
		}
	}
	return c
}

func (r *Relay) applied() (c stream.Cursor) {
	for id, logs := 0, r.replica.Lanes().Logs; id < len(logs); id++ {
		c[id] = logs[id].PointAt(logs[id].Applied)
	}
	return c
}

// Wanted returns the first source that feeds may need, if any. Unlike a reader's hold, that outlasts a restart.
func (r *Relay) Wanted() (first lane.Source, found bool) {
	switch {
	case !r.known:
		return r.replica.Lanes().SourceAfter(lane.Vector{})
	case r.hasFeeds():
		start := r.Start()
		return r.replica.Lanes().SourceAfter(start.Positions())
	}
	return 0, false
}

// Widen allows for other nodes' dates in what a backup takes from this one's. Otherwise its log could end
// without a send, or its copy begin with a delivery, at a date when another shard's says the opposite.
func (r *Relay) Widen(date clock.Date) clock.Date {
	if r.sends || r.progress.Sends {
		date.Earliest -= maxSkew
	}
	date.Latest = max(date.Latest, r.horizonAt(date))
	return date
}

// noteSend holds a shard's very first back, if a backup may have been given a date that was not widened.
func (r *Relay) noteSend() {
	if !r.sends && !r.progress.Sends && len(r.replica.Stream().Holds()) > 0 {
		r.deliverAt = r.env.Now() + maxSkew
	}
	r.sends = true
}

// horizonAt keeps one entry with a wild date from holding everything up.
func (r *Relay) horizonAt(date clock.Date) time.Duration { return min(r.horizon, date.Latest+maxSkew) }

// Tick acts on the passing of time.
func (r *Relay) Tick(now time.Duration) {
	if !r.known && !r.reading && now >= r.readAt {
		r.read(now)
	}
	r.mover.Tick(now)
	onDuty := r.replica.Owns(r.duty)
	if r.dated && !onDuty && !r.hasFeeds() && !r.fenceStands() {
		r.courier, r.pump, r.repair, r.behindSince = nil, nil, nil, now
		return
	}
	date, dated := r.replica.Date()
	if dated && !r.dated {
		r.dated, r.horizon = true, max(r.horizon, date.Latest+maxSkew)
	}
	if !r.known || !dated || r.replica.Unfit() != "" {
		r.courier, r.pump, r.repair, r.behindSince = nil, nil, nil, now
		return
	}
	if !onDuty || r.Splits.Progress().Stage < split.Open {
		r.courier = nil
	} else if r.courier == nil || r.courier.slots != r.Splits.Served() {
		r.courier = newCourier(r)
	}
	if !r.mustPump(onDuty, now) {
		r.pump = nil
	} else if r.pump == nil || r.pump.onDuty && !onDuty || !r.pump.onDuty && onDuty && len(r.progress.Stragglers) > 0 {
		r.pump = newPump(r, now, onDuty)
	}
	r.tickRepair(onDuty, now)
	r.tickLanes(now)
	if onDuty {
		r.tickRetired(now)
	}
	if r.courier != nil {
		r.courier.tick(now, date)
	}
	if r.pump != nil {
		r.pump.tick(now, onDuty)
	}
}

func (r *Relay) tickRepair(onDuty bool, now time.Duration) {
	if !onDuty || !r.needsRepair() {
		r.repair = nil
		return
	} else if r.repair == nil || r.repair.rollback != r.replica.Lanes().RolledBack() {
		r.repair = newRepair(r, now)
	}
	r.repair.tick(now)
}

// mustPump has any replica step in while progress stands still, as the log of the one on duty may not go back far enough.
func (r *Relay) mustPump(onDuty bool, now time.Duration) bool {
	if !r.hasFeeds() || r.awaitsCatalogs() || r.awaitsParent() {
		r.behindSince = now
		return false
	} else if r.patience == 0 {
		r.patience = standbyTime + time.Duration(r.env.Random()%uint64(standbyTime))
	}
	start, patience := r.Start(), r.patience
	if start.Covers(r.replica.Lanes().Applied()) {
		r.behindSince = now
	} else if start.Covers(r.changed) {
		patience += idleInterval
	}
	return onDuty || now-r.behindSince > patience || r.pump != nil && r.pump.standsIn()
}

// SetLogBudget says how many segments the node keeps at most.
func (r *Relay) SetLogBudget(segments uint32) { r.keptSegments = segments }

// Allowance returns the first source that feeds need, and how many segments may follow it before further changes must
// wait. A bulk load waits sooner. It is zero for no limit, as waiting does nothing for a feed that stands still,
// or whose backlog this log has lost.
func (r *Relay) Allowance(bulk bool) (first lane.Source, segments uint32) {
	const stillTime = 2 * (standbyTime + progressInterval)
	start := r.Start()
	first, found := r.replica.Lanes().SourceAfter(start.Positions())
	logs, feeds := r.replica.Lanes().Logs, 1
	for id := range logs {
		if start[id].Position < logs[id].Applied && !logs[id].Keeps(start[id].Position+1) {
			return 0, 0
		}
		feeds = max(feeds, len(r.catalogs[id].Feeds))
	}
	switch {
	case !r.known || !found || start.Covers(r.changed) || r.awaitsCatalogs() || r.env.Now()-r.behindSince > stillTime:
		return 0, 0
	case bulk: // each feed may append its own copy of the backlog to the same log
		return first, max(1, r.keptSegments/2/uint32(feeds))
	}
	return first, r.keptSegments * 3 / 4
}

// Idle reports whether the relay can do with the ticks of a shard at rest.
func (r *Relay) Idle() bool {
	return r.repair == nil && r.mover.Idle() && (r.courier == nil || len(r.courier.queues) == 0) && (r.pump == nil || r.pump.idle())
}
