package lane

import (
	"log/slog"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/flow"
)

// Env is what a replicator needs from its cell.
type Env interface {
	// Now reads a monotonic clock, on which zero is long ago.
	Now() time.Duration
	// Next is group.Env's.
	Next(period time.Duration) time.Duration
	Random() uint64
	Shard() topology.Shard
	// Format returns the version that the cluster writes in, and Date the latest that it can be, if the node can tell.
	Format() wire.Version
	Date() (latest Date, known bool)
	// Leads reports whether the replica provably still leads its cell.
	Leads() bool
	// Delay returns how long records are waiting to be applied.
	Delay() time.Duration
	// Propose appends a record to the cell's log. Records are applied in order,
	// and none is lost while the replicator lasts.
	Propose(record wire.Value)
	// Send may lose, repeat or reorder messages. SendBulk is for those that must
	// not delay the others.
	Send(to topology.Region, message wire.Value)
	SendBulk(to topology.Region, message wire.Value)
	// ReadBack reads the sources, or the first few, from the cell's log in the background.
	// It calls done unless the replicator has ended.
	ReadBack(sources []Source, maxBytes int, done func(Archive))
	// Link returns the way from a region, which the node's cells share to catch up.
	Link(from topology.Region) *flow.Link
	// Load replaces the cell's data with a copy of another region's.
	Load()
	// Term and Generation are those in which the replica leads.
	Term() Term
	Generation() Generation
	// Provisional reports whether the cell's log may lack what earlier generations committed.
	// If so, Absent returns the members that have no part in this one.
	Provisional() bool
	Absent() []topology.NodeID
	// HasServed reports whether any member's machine has ever had the shard's data.
	HasServed() bool
	// Endorsed reports whether the generation has recovered, or a leader of it has called Endorse: see endorsement.go.
	Endorsed() bool
	Endorse()
	// DiskSummary returns what one of those has said of its disk, if anything.
	DiskSummary(node topology.NodeID) *DiskSummary
	// Claims returns the members'.
	Claims() []LoadedEnds
	// Damaged returns those that damage has cost entries, if no member is whole.
	Damaged() []topology.NodeID
	// Keepers returns the former members that run, and still have the shard's data.
	Keepers() []topology.NodeID
	// Members returns the generation's founders: those that have a part in it, and those that may yet.
	Members() (present, silent []Member)
	// Renew has each of them record that a member has changed folders, or only may have. Unaware returns those that have yet to.
	Renew(node topology.NodeID, forgot bool)
	Unaware() []topology.NodeID
	// Plans returns, by region, the number of the last known plan for where its cell should
	// be. A cell that lacks its own latest may not know who its members were.
	Plans() []uint64
	// RegionDrained reports whether the region is drained, which a cell that has lost its disks has forgotten.
	RegionDrained() bool
	// ClosedFrom returns the first slot that the replica has closed in every lane, for a split, or else zero.
	ClosedFrom() topology.Slot
	// Unfinished reports whether the cluster's founding is, for all that this node knows.
	Unfinished() bool
	// Membership returns the stages that the directory knows regions to have reached in every shard.
	Membership() membership.Membership
	// Establish is Propose for a record that makes the cell's log supersede those of all
	// members, and so ends a provisional generation. It reports false if that has to wait.
	// Some record of the generation must be committed first, so that no quorum of members
	// can go on from the last generation without a recovery.
	Establish(record wire.Value) bool
	// Reform starts a new generation of the cell, above the given one.
	Reform(above Generation)
	// Fail stops the replica on ErrDiverged, and returns. On any other error it stops the node.
	Fail(err error)
}

// An Archive returns the records at a source that was read back, or else none.
type Archive func(Source) []wire.Value

// A Replicator speaks for a cell to the other regions, for as long as one replica
// leads it. Its cell calls Receive, Applied and Tick as things happen, and
// Flush once it has dealt with them.
type Replicator struct {
	env     Env
	state   *State
	cluster *topology.Cluster
	logger  *slog.Logger
	self    topology.Region
	id      uint64 // see Stamp
	// batchBytes bounds a batch, unless its only entry is larger.
	batchBytes int

	regions
	peers []*peer // that are present: voters first, and then the nearest
	lanes []*track

	started     time.Duration
	beaconAt    time.Duration
	spreadAt    time.Duration
	predecessor predecessor
	found       finding       // see retention.go
	steadySince time.Duration // zero while some lane is not keeping up
	recovery    *recovery     // set while the cell is in doubt
	orders      orders
	endorsers   topology.RegionSet
	superseded  bool       // it has proposed the record that says so
	declared    Generation // the cell's own Lineage.Declared, as other cells have it
	// missedRecovery says that another cell knows of one of this cell that its log lacks.
	missedRecovery bool
	// These are the latest that it has heard of, and has proposed: see rollback.go.
	rollback, proposedRollback Date

	takeovers Takeovers

	// These are for digests.
	codec    wire.Codec
	timeless Beacon
	encoded  []byte
}

// track is a replicator's work on one lane.
type track struct {
	id      ID
	log     *Log
	nearest []topology.Region // all, by their distance from its own
	// open says that its region has been added, and inhabited that it has become a member, and so may have users.
	open, inhabited bool

	tenure   *tenure   // set while this cell owns the lane
	takeover *takeover // set while it tries to
	intake   intake
	transit  transit
	grant    grant
	fresh    freshness
	finals   history // of how far the lane was final here

	recorded Position      // how far the cell's followers know the lane to be final
	spreadAt time.Duration // when the other regions last made progress, or had no need to

	owed       *owedPromise  // for a seal that waits to be committed, or for a lease to end
	quietUntil time.Duration // before which it supports no new bid
}

// NewReplicator starts a replicator. The state must reflect all that earlier leaders of
// the cell committed.
func NewReplicator(cluster *topology.Cluster, state *State, batchBytes int, env Env, logger *slog.Logger) *Replicator {
	e := &Replicator{
		env: env, state: state, cluster: cluster, logger: logger,
		self: state.Region, id: env.Random() | 1, batchBytes: batchBytes,
	}
	now := env.Now()
	e.started = now
	for _, region := range cluster.ByDistance(e.self)[1:] {
		e.listed = append(e.listed, newPeer(region, cluster.RTT[e.self][region], len(state.Logs)))
	}
	for id := range state.Logs {
		t := &track{id: ID(id), log: &state.Logs[id], nearest: cluster.ByDistance(ID(id).Native())}
		t.intake.expected = t.log.Last()
		t.finals.note(t.log.PointAt(t.log.Final), 0)           // for all it knows, since long ago
		t.grant = grant{until: now + leaseTime, assumed: true} // the last leader may have just granted one
		e.lanes = append(e.lanes, t)
	}
	e.founding = membership.Founding(cluster)
	e.membership = e.committedMembership()
	e.assignRoles()
	if e.resumeTenures(); e.InDoubt() {
		e.startRecovery()
	}
	return e
}

// active reports whether the cell takes full part in the protocol.
func (e *Replicator) active() bool { return !e.InDoubt() && !e.state.Loading }

// Receive handles one of this package's messages.
func (e *Replicator) Receive(from topology.Region, message wire.Value) {
	p := e.peer(from)
	if p == nil {
		return
	}
	switch m := message.(type) {
	case *Beacon:
		e.onBeacon(p, m, e.env.Now())
	case *RecoveryRequest:
		e.onRecoveryRequest(p, m)
	case *Report:
		e.onReport(p, m)
	case *Batch:
		onLane(e, m.Lane, p, m, e.onBatch)
	case *LogEnd:
		onLane(e, m.Lane, p, m, e.onLogEnd)
	case *BatchNotice:
		onLane(e, m.Lane, p, m, e.onBatchNotice)
	case *Ack:
		onLane(e, m.Lane, p, m, e.onAck)
	case *Fetch:
		onLane(e, m.Lane, p, m, e.onFetch)
	case *Prepare:
		onLane(e, m.Lane, p, m, e.onPrepare)
	case *Promise:
		onLane(e, m.Lane, p, m, e.onPromise)
	}
}

func onLane[M any](e *Replicator, id ID, from *peer, message M, handle func(*track, *peer, M)) {
	if int(id) < len(e.lanes) {
		handle(e.lanes[id], from, message)
	}
}

// Applied tells the replicator that State has taken a record.
func (e *Replicator) Applied(record wire.Value, accepted bool) {
	switch r := record.(type) {
	case *Batch:
		e.stored(e.lanes[r.Lane], r, accepted)
	case *Stages:
		e.assignRoles()
	case *Doubt:
		e.superseded = false
		e.startRecovery()
	case *Reset:
		e.env.Reform(0) // for all else that this replicator knows is out of date
		return
	}
	for _, t := range e.lanes {
		if t.tenure != nil && (t.log.Promised > t.tenure.epoch || !e.active()) {
			e.endTenure(t, "the lane is sealed")
		}
		e.clearLobby(t)
	}
	e.admit()
}

// Tick acts on the passing of time. It wants a call every 10 ms or so.
func (e *Replicator) Tick() {
	now := e.env.Now()
	if !e.env.Leads() {
		return
	}
	if e.tickStages(now); !e.present(e.self) {
		return
	}
	for _, t := range e.lanes {
		t.fresh.advance(t.log)
		t.finals.note(t.log.PointAt(t.log.Final), now)
		e.tickTransit(t, now)
		e.tickTenure(t, now)
		e.tickTakeover(t, now)
		e.pull(t, now)
		e.clearLobby(t)
	}
	e.askOutsiders(now)
	e.tickRecovery(now)
	e.trackSteadiness(now)
	e.tickSpread(now)
	if now >= e.beaconAt {
		e.beaconAt = e.env.Next(beaconInterval)
		e.beaconAll()
		e.recordFinals()
	}
}

// Flush sends what has become due.
func (e *Replicator) Flush() {
	now, leads := e.env.Now(), e.env.Leads()
	for _, t := range e.lanes {
		t.fresh.advance(t.log)
		e.ship(t, now)
		e.acknowledge(t)
		if leads {
			e.payPromise(t, now)
			e.advanceTakeover(t, now)
		}
	}
	if !leads || !e.present(e.self) {
		return
	}
	e.recordForPredecessor(now)
	for _, p := range e.peers {
		e.payReport(p)
		if p.beaconDue {
			e.sendBeacon(p, now)
		}
	}
}

func (e *Replicator) peer(region topology.Region) *peer {
	for _, p := range e.listed {
		if p.region == region {
			return p
		}
	}
	return nil
}
