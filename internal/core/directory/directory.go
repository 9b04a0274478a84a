// Package directory knows a cluster's nodes, and decides which of them hold each
// cell.
//
// Each region's decisions are one versioned Record. It is stored in Homestead
// itself, in a partition that no client can name, and is changed by
// compare-and-set (amend.go). So it needs no consensus of its own, and outlives
// its region's disks. Whoever leads the region's cell of that partition, or else the
// next that has a quorum, plans the moves (manager.go, goal.go, steps.go and stalls.go).
//
// Nothing waits for that partition. Every process has a copy of every region's
// record, and a table of who leads and who is down in its own (table.go). Both
// spread by gossip among a fixed number of peers (gossip.go).
//
// From those it works out where clients should send each shard's requests (layout.go).
// The records also settle which format the cluster writes in (format.go), and which regions (regions.go)
// and shards (shards.go) it has.
//
// A Directory is a state machine without goroutines.
package directory

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
)

// Env is what a directory needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Send may lose, repeat or reorder messages.
	Send(to topology.NodeID, message wire.Value)
	// Submit runs a call as a client's would be, and ends it on the host's goroutine.
	Submit(c *call.Call)
	// Background runs work on another goroutine, and then done on the host's.
	Background(work, done func())
	// Replanned reports that this region has a new record.
	Replanned()
}

// Config describes a process's directory as it starts.
type Config struct {
	Cluster *topology.Cluster
	Self    topology.Node
	Gateway bool
	// Saved is what was last given to Save, if anything.
	Saved []byte
	// Save keeps the records for the next start, and may be nil. It is called one
	// call at a time, and but for the first in the background.
	Save func([]byte)
	// LostAfter is how long a node is down before its replicas are rebuilt elsewhere.
	LostAfter time.Duration
	// Format is raised as the records allow.
	Format *wire.Format
	Env    Env
	Logger *slog.Logger
}

// A Directory is one process's view of the cluster.
type Directory struct {
	Config
	// Opening says that the node has yet to open its replicas, and so cannot say which format it reads.
	Opening bool

	records   []*Record                 // by region
	published atomic.Pointer[[]*Record] // a copy of those, for other goroutines
	addresses atomic.Pointer[map[topology.NodeID]topology.Node]
	residence atomic.Pointer[Record]   // see residence.go
	filed     map[topology.NodeID]bool // whether this process's file has a node's address
	regions   atomic.Uint64            // see Membership
	unsaved   bool
	saving    bool

	table      table
	gossip     gossip
	amendments []*amendment // the first is under way
	manager    manager
	layouts    layouts
	watches    watching
	moves      moves
	outdated   outdated
	shards     shards
}

// New returns a directory with the saved records, or else the founding ones.
func New(cfg Config) *Directory {
	d := &Directory{Config: cfg, table: newTable(cfg.Cluster.MaxShards()), moves: newMoves(cfg.Cluster.MaxShards(), cfg.Env.Now())}
	d.filed = make(map[topology.NodeID]bool)
	for _, n := range slices.Concat(cfg.Cluster.Nodes, cfg.Cluster.Newcomers) {
		d.filed[n.ID] = n.PeerAddr != ""
	}
	for region := range cfg.Cluster.Regions {
		d.records = append(d.records, foundingRecord(cfg.Cluster, topology.Region(region)))
	}
	if len(cfg.Saved) > 0 {
		saved, err := unpack(d.Format, cfg.Saved)
		if err != nil {
			d.Logger.Warn("ignoring the saved directory, which other nodes will supply", "error", err)
		}
		for _, r := range saved {
			if d.hasRoomFor(r) {
				d.records[r.Region] = r
			}
		}
	}
	d.publish()
	d.raiseFormat()
	d.gossip.partners, d.gossip.fetchAt = make([]watch, len(d.records)), make([]time.Duration, len(d.records))
	d.openWatches()
	d.tickLayout(0)
	d.HearOfRegions(d.Membership())
	return d
}

// Tick acts on the passing of time. It wants a call every 10 ms or so.
func (d *Directory) Tick() {
	now := d.Env.Now()
	d.tickGossip(now)
	d.tickManager(now)
	d.tickAmendments(now)
	d.tickShards()
	d.tickLayout(now)
	if len(d.Saved) == 0 && d.Save != nil {
		// Once, at the first start. The founding records have the nodes' addresses, which a later file may not.
		d.Saved = pack(d.Format.Version(), d.records...)
		d.Save(d.Saved)
	}
	if d.unsaved && !d.saving && d.Save != nil {
		d.unsaved, d.saving = false, true
		records := d.recordsToSave()
		d.Env.Background(func() { d.Save(pack(d.Format.Version(), records...)) }, func() { d.saving = false })
	}
}

// adopt takes on a record, if it is news.
func (d *Directory) adopt(r *Record) {
	d.HearOfRegions(r.Membership)
	if !d.hasRoomFor(r) || r.Version <= d.records[r.Region].Version && !d.outlived(r.Region) {
		return
	}
	if d.gossip.aheadSince[r.Region] = 0; r.Region == d.Self.Region {
		d.noteMoves(d.local(), r)
	}
	d.records[r.Region], d.unsaved = r, true
	d.publish()
	d.raiseFormat()
	d.gossip.urgent = true
	if r.Region == d.Self.Region {
		d.Env.Replanned()
	}
}

// publish shows the records to other goroutines. It lets the cluster's file have the last word, as that is where an
// operator corrects an address.
func (d *Directory) publish() {
	d.published.Store(new(slices.Clone(d.records)))
	d.noteResidence()
	d.publishMembership()
	d.noteShards()
	addresses := make(map[topology.NodeID]topology.Node)
	for _, r := range d.records {
		for _, n := range r.Nodes {
			addresses[n.ID] = n.Node
		}
	}
	for _, n := range slices.Concat(d.Cluster.Nodes, d.Cluster.Newcomers) {
		if _, listed := addresses[n.ID]; !listed || n.PeerAddr != "" {
			addresses[n.ID] = n
		}
	}
	d.addresses.Store(&addresses)
}

// Lookup describes a node of any region. Any goroutine may call it.
func (d *Directory) Lookup(id topology.NodeID) (topology.Node, bool) {
	n, ok := (*d.addresses.Load())[id]
	return n, ok
}

// Announced returns the address for peers that a node last gave for itself. While addresses are being
// changed, it may be there and not where the cluster's file says. Any goroutine may call it.
func (d *Directory) Announced(id topology.NodeID) string {
	for _, r := range *d.published.Load() {
		if n := r.node(id); n != nil {
			return n.PeerAddr
		}
	}
	return ""
}

// Record returns the latest record that this process has of a region. Any goroutine may call it.
func (d *Directory) Record(region topology.Region) *Record { return (*d.published.Load())[region] }

func (d *Directory) local() *Record { return d.records[d.Self.Region] }

// Informed reports whether the record of this region lists this node, and has been compared with another node's.
func (d *Directory) Informed() bool { return d.gossip.caughtUp && d.local().node(d.Self.ID) != nil }

// Plan returns the plan for a cell of this region.
func (d *Directory) Plan(shard topology.Shard) group.Plan {
	cells := d.local().Cells
	if int(shard) >= len(cells) {
		return group.Plan{}
	}
	plan := group.Plan{Number: d.local().Version, Settled: cells[shard].Settled, Wanted: cells[shard].Wanted, SharesHeir: true}
	stranger := func(id topology.NodeID) bool { return !slices.Contains(plan.Wanted, id) }
	for i := range cells {
		if wanted := cells[i].Wanted; wanted[0] == plan.Wanted[0] {
			plan.Reversed = plan.Reversed != (i < int(shard))
			plan.SharesHeir = plan.SharesHeir && !slices.ContainsFunc(wanted, stranger)
		}
	}
	return plan
}

// Claim says that this node holds a cell's lease. It wants a call before each Tick.
func (d *Directory) Claim(shard topology.Shard, members group.Members, regions membership.Membership, progress split.Progress) {
	if int(shard) < d.Cluster.Shards {
		progress = split.Progress{}
	}
	if d.plans(shard) {
		d.manager.appointed = true
	}
	if known := d.table.leads[shard]; known.Leader != d.Self.ID || known.Members.Rank() != members.Rank() || known.Membership != regions || known.Progress != progress {
		d.table.noteLead(Lead{Shard: shard, Serial: known.Serial + 1, Leader: d.Self.ID, Members: members, Membership: regions, Progress: progress})
	}
}

// Leader returns the last node to have claimed a cell of this region, or zero.
func (d *Directory) Leader(shard topology.Shard) topology.NodeID { return d.table.leads[shard].Leader }

// Down reports whether a node of this region has stopped answering. Any goroutine may call it.
func (d *Directory) Down(id topology.NodeID) bool { return d.table.absence(id).Down }

// absent reports whether a node's replicas take no part, as it is down or has yet to open them.
func (d *Directory) absent(id topology.NodeID) bool { return d.table.absence(id).absent() }

// Stuck reports whether too many members of a cell of this region are down for it to elect a leader. Any goroutine may call it.
func (d *Directory) Stuck(shard topology.Shard) bool {
	return d.hearsNoNode() || d.Record(d.Self.Region).Cell(shard).stuck(d.absent)
}
