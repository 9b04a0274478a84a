package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/split"
)

// maxNodes bounds a region's nodes, and so the size of its record.
const maxNodes = 4096

// clusterPortsSince is the first format whose records have the nodes' cluster ports.
const clusterPortsSince wire.Version = 6

// A Record is one version of one region's directory. Once shared it is immutable.
type Record struct {
	Region topology.Region
	// Version is zero for the record that the cluster's file implies.
	Version uint64
	Nodes   []Node      // by ID
	Cells   []Placement // by shard
	// Format is a version that all of the region's nodes read, and always will.
	Format wire.Version
	// Drained says that an operator has asked the region to own no lane.
	Drained bool
	// Membership has the orders to add and remove regions, and the stages that those have reached in every shard.
	Membership membership.Membership
	// Watched says that the region has had clients which may be parted from a WATCH.
	Watched bool
}

// A Node is a node that the directory knows.
type Node struct {
	topology.Node
	// Active nodes are given replicas. The others give theirs up, and then only
	// pass calls on.
	Active bool
	// Reads is the newest version that the node knows.
	Reads wire.Version
	// Added is how many regions its file lists beyond the founding ones.
	Added int
	// Room is for how many doublings of the shards it has.
	Room int
}

// A Placement says where a cell is, and where it is going.
type Placement struct {
	// Settled are the members as of the last move that is known to be complete.
	Settled group.Members
	// Wanted has the preferred leader first.
	Wanted []topology.NodeID
	// Stage is split.Filled or split.Done once a new shard is known to have come that far.
	Stage split.Stage
}

// Moving reports whether the cell has yet to reach the wanted nodes.
func (p *Placement) Moving() bool {
	return slices.ContainsFunc(p.Wanted, func(id topology.NodeID) bool { return !p.Settled.Has(id) })
}

// stuck reports whether the cell lacks a quorum.
func (p *Placement) stuck(down func(topology.NodeID) bool) bool {
	first := slices.IndexFunc(p.Settled.Voters, down)
	return first >= 0 && slices.ContainsFunc(p.Settled.Voters[first+1:], down)
}

// Holders returns the nodes that may have a replica. The caller must not change it.
func (p *Placement) Holders() []topology.NodeID {
	holders := slices.Clip(p.Wanted)
	for _, id := range p.Settled.Voters {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

// Cell returns a shard's placement, which is empty until the region has heard of the shard.
func (r *Record) Cell(shard topology.Shard) *Placement {
	if int(shard) >= len(r.Cells) {
		return &unplaced
	}
	return &r.Cells[shard]
}

var unplaced Placement

// Places reports whether a node may have a replica of any cell.
func (r *Record) Places(id topology.NodeID) bool {
	return slices.ContainsFunc(r.Cells, func(p Placement) bool { return slices.Contains(p.Holders(), id) })
}

func foundingRecord(cluster *topology.Cluster, region topology.Region) *Record {
	r := &Record{Region: region, Format: wire.Oldest}
	for _, n := range cluster.NodesIn(region) {
		r.Nodes = append(r.Nodes, Node{Node: n, Active: true, Reads: wire.Oldest})
	}
	slices.SortFunc(r.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	for _, founders := range cluster.Founders(region) {
		r.Cells = append(r.Cells, Placement{Settled: group.Members{Voters: founders}, Wanted: founders})
	}
	return r
}

// Code implements wire.Value.
func (r *Record) Code(c *wire.Codec) {
	wire.Int(c, &r.Region)
	wire.Int(c, &r.Version)
	wire.Slice(c, &r.Nodes, maxNodes, func(n *Node, c *wire.Codec) {
		wire.Int(c, &n.ID)
		c.String(&n.Name)
		wire.Int(c, &n.Region)
		c.String(&n.Zone)
		c.String(&n.ClientAddr)
		c.String(&n.PeerAddr)
		c.Bool(&n.Active)
		codeVersion(c, &n.Reads)
		if c.Since(clusterPortsSince) {
			c.String(&n.ClusterAddr)
		}
		if c.Since(regionsSince) {
			wire.Int(c, &n.Added)
		}
		if c.Since(split.Since) {
			wire.Int(c, &n.Room)
		}
		c.Require(n.Region == r.Region)
	})
	wire.Slice(c, &r.Cells, topology.Slots, func(p *Placement, c *wire.Codec) {
		p.Settled.Code(c)
		wire.Ints(c, &p.Wanted, topology.CellSize)
		if c.Since(split.Since) {
			wire.Int(c, &p.Stage)
		}
		c.Require(p.Settled.Steady() && len(p.Wanted) == topology.CellSize && p.Stage <= split.Done)
	})
	codeVersion(c, &r.Format)
	if c.Since(5) {
		r.codeFlags(c)
	}
	if c.Since(regionsSince) {
		r.Membership.Code(c)
	}
}

// codeFlags has Drained and Watched share a byte.
func (r *Record) codeFlags(c *wire.Codec) {
	const drained, watched = 1, 2
	var flags uint8
	if r.Drained {
		flags |= drained
	}
	if r.Watched && c.Since(watchesSince) {
		flags |= watched
	}
	if wire.Int(c, &flags); c.Decoding() {
		r.Drained, r.Watched = flags&drained != 0, flags&watched != 0
	}
	c.Require(flags <= drained || flags <= drained|watched && c.Since(watchesSince))
}

// codeVersion codes what nodes read. Those that go on from version 1 all read 2.
func codeVersion(c *wire.Codec, v *wire.Version) {
	if c.Since(2) {
		wire.Int(c, v)
	} else if c.Decoding() {
		*v = 2
	}
}

// fits reports whether a record from elsewhere can be this cluster's.
func (r *Record) fits(cluster *topology.Cluster) bool {
	unknown := func(id topology.NodeID) bool { return r.node(id) == nil }
	return int(r.Region) < len(cluster.Regions) && len(r.Cells) == cluster.Shards<<r.splits(cluster) &&
		!slices.ContainsFunc(r.Cells, func(p Placement) bool { return slices.ContainsFunc(p.Wanted, unknown) })
}

// clone returns a copy whose nodes and placements can be replaced.
func (r *Record) clone() *Record {
	return &Record{r.Region, r.Version, slices.Clone(r.Nodes), slices.Clone(r.Cells), r.Format, r.Drained, r.Membership, r.Watched}
}

func (r *Record) find(id topology.NodeID) (i int, found bool) {
	return slices.BinarySearchFunc(r.Nodes, id, func(n Node, id topology.NodeID) int { return cmp.Compare(n.ID, id) })
}

func (r *Record) node(id topology.NodeID) *Node {
	if i, found := r.find(id); found {
		return &r.Nodes[i]
	}
	return nil
}

// register lists a node as it describes itself. A new one is not active.
func (r *Record) register(self topology.Node, reads wire.Version) error {
	i, found := r.find(self.ID)
	switch {
	case reads < r.Format:
		return fmt.Errorf("the region has gone on to format %d, so this node needs a later release", r.Format)
	case slices.ContainsFunc(r.Nodes, func(n Node) bool { return (n.ID == self.ID) != (n.Name == self.Name) }):
		return fmt.Errorf("the directory has the id %d under another name than %q, or that name under another id: mend the cluster's file", self.ID, self.Name)
	case found:
		r.Nodes[i].Node, r.Nodes[i].Reads = self, reads
	case len(r.Nodes) == maxNodes:
		return fmt.Errorf("a region has at most %d nodes", maxNodes)
	default:
		r.Nodes = slices.Insert(r.Nodes, i, Node{Node: self, Reads: reads})
	}
	return nil
}

// Reassign makes the nodes named in add active, and those in drain not.
func (r *Record) Reassign(add, drain []string) error {
	for i, name := range slices.Concat(add, drain) {
		at := slices.IndexFunc(r.Nodes, func(n Node) bool { return n.Name == name })
		if at < 0 {
			return fmt.Errorf("this region has no node %q; a new node is known a few seconds after it starts", name)
		}
		if i < len(add) && slices.Contains(drain, name) {
			return fmt.Errorf("node %q cannot replace itself; to rebuild it, empty its folder and start it", name)
		}
		r.Nodes[at].Active = i < len(add)
	}
	active := 0
	for _, n := range r.Nodes {
		if n.Active {
			active++
		}
	}
	if active < topology.CellSize {
		return fmt.Errorf("that would leave %d active nodes, and a region needs %d", active, topology.CellSize)
	}
	return nil
}

// archive is the form in which records are stored.
type archive []*Record

func (a *archive) Code(c *wire.Codec) {
	c.StampNumbered()
	wire.Slice(c, (*[]*Record)(a), math.MaxInt8, func(r **Record, c *wire.Codec) {
		if c.Decoding() {
			*r = new(Record)
		}
		(*r).Code(c)
	})
}

// pack encodes records behind a checksum. Without one, a damaged version number
// on a single disk would spread to the whole cluster.
func pack(version wire.Version, records ...*Record) []byte {
	body := version.Append(nil, (*archive)(&records))
	return append(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(body)), body...)
}

func unpack(format *wire.Format, data []byte) (records archive, err error) {
	const checksumBytes = 8
	if len(data) < checksumBytes || binary.BigEndian.Uint64(data) != xxhash.Sum64(data[checksumBytes:]) {
		return nil, errors.New("the directory's checksum is wrong")
	}
	if err := format.Decode(data[checksumBytes:], &records); err != nil {
		return nil, fmt.Errorf("the directory: %w", err)
	}
	return records, nil
}
