// Package topology names the parts of a cluster: regions, nodes, hash slots
// and shards.
package topology

import (
	"cmp"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// MaxRegions is the most regions that a cluster can have.
	MaxRegions = 8
	// Slots is the number of hash slots, as in Redis Cluster.
	Slots = 16384
	// CellSize is the number of replicas in a cell.
	CellSize = 3
)

// Region is an index into Cluster.Regions.
type Region uint8

// NodeID identifies a node within its cluster. Zero is no node.
type NodeID uint32

// Slot is a hash slot. All keys of a partition share one.
type Slot uint16

// Shard is the number of a range of slots. Every region holds every shard.
type Shard uint16

// SlotRange is the slots from First up to, but not including, End.
type SlotRange struct{ First, End Slot }

// Has reports whether a slot is in the range.
func (r SlotRange) Has(slot Slot) bool { return r.First <= slot && slot < r.End }

// Node describes one storage process.
type Node struct {
	ID         NodeID
	Name       string
	Region     Region
	Zone       string // failure zone within the region; may be empty
	ClientAddr string // host:port that Redis clients dial
	PeerAddr   string // host:port that other nodes and gateways dial
	// ClusterAddr is the host:port that slot maps name, for clients that route by slot. It may be empty.
	ClusterAddr string
}

// Cluster describes a cluster as its file does. It is immutable, but for its Map.
type Cluster struct {
	// ID tells this cluster's nodes, disks and session tokens from another's.
	ID      string
	Regions []string
	// Added is how many of them, at the end, were listed after the founding. Package membership says which take part.
	Added int
	// RTT is the expected round trip between each pair of regions. It only
	// guides choices; no promise depends on it.
	RTT [][]time.Duration
	// Shards is how many it was founded with. Room is how many doublings of those this process has sized its tables for.
	Shards, Room int
	Nodes        []Node
	// Newcomers are the later nodes that this process's copy of the cluster's file
	// lists. The directory knows of all that are running.
	Newcomers []Node

	split *atomic.Pointer[ShardMap] // nil without Room
}

// Founded returns the regions that the cluster began with, whether or not it still has them.
func (c *Cluster) Founded() []string { return c.Regions[:len(c.Regions)-c.Added] }

// WasAdded reports whether a region is not one of those.
func (c *Cluster) WasAdded(region Region) bool { return int(region) >= len(c.Founded()) }

// RegionNamed looks a region up by its name.
func (c *Cluster) RegionNamed(name string) (Region, bool) {
	i := slices.Index(c.Regions, name)
	return Region(i), i >= 0
}

// ByDistance lists all regions by their round trip from the given one, which
// comes first.
func (c *Cluster) ByDistance(from Region) []Region {
	order := []Region{from}
	for r := range Region(len(c.Regions)) {
		if r != from {
			order = append(order, r)
		}
	}
	slices.SortStableFunc(order[1:], func(a, b Region) int {
		return cmp.Compare(c.RTT[from][a], c.RTT[from][b])
	})
	return order
}

// NodesIn lists a region's nodes.
func (c *Cluster) NodesIn(region Region) []Node {
	var nodes []Node
	for _, n := range c.Nodes {
		if n.Region == region {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// LeftOut reports whether a region has been taken out of the description, so that its nodes have no addresses.
func (c *Cluster) LeftOut(region Region) bool {
	described := func(n Node) bool { return n.Region == region && n.PeerAddr != "" }
	return !slices.ContainsFunc(c.Nodes, described) && !slices.ContainsFunc(c.Newcomers, described) && len(c.NodesIn(region)) > 0
}

// RegionSet is a set of regions.
type RegionSet uint8

// Has reports whether r is in the set.
func (s RegionSet) Has(r Region) bool { return s&(1<<r) != 0 }

// With returns the set with r added.
func (s RegionSet) With(r Region) RegionSet { return s | 1<<r }

// Without returns the set with r taken out.
func (s RegionSet) Without(r Region) RegionSet { return s &^ (1 << r) }

// All yields the regions in the set, by number.
func (s RegionSet) All(yield func(Region) bool) {
	for r := range Region(MaxRegions) {
		if s.Has(r) && !yield(r) {
			return
		}
	}
}

// Len returns the number of regions in the set.
func (s RegionSet) Len() int { return bits.OnesCount8(uint8(s)) }
