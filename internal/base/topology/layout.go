package topology

import (
	"maps"
	"slices"
)

// A Layout says where a region's clients should send the requests for each shard. It is immutable, and no
// promise depends on it: any node passes any call on.
type Layout struct {
	// Serial counts a process's layouts.
	Serial uint64
	// Direct says that all the region's nodes have a cluster port, so that slot maps can name the primaries.
	Direct bool
	// Drained says that this node has no replicas, and is given none. So no map names it until an operator adds it.
	Drained bool
	Shards  []ShardLayout
	// Running has the cluster port of each node that is up, whether or not it leads. One that is taken for down stays
	// for a while, as it may only have stalled.
	Running []Endpoint
	// AnyKeyPorts has the port that takes every key, of each of the region's nodes.
	AnyKeyPorts []Endpoint
	// Orphaned is that of a ShardLayout, for a client that had sent every slot to the node that failed.
	Orphaned uint64
}

// Equal reports whether two differ in no more than their Serial.
func (l *Layout) Equal(m *Layout) bool {
	return l.Direct == m.Direct && l.Drained == m.Drained && l.Orphaned == m.Orphaned && slices.Equal(l.Running, m.Running) &&
		slices.Equal(l.AnyKeyPorts, m.AnyKeyPorts) && slices.EqualFunc(l.Shards, m.Shards, ShardLayout.Equal)
}

// A ShardLayout is one shard's part of a Layout.
type ShardLayout struct {
	// Leader has the port that takes every key. While the cell has no leader, it is some node that is up, if any is.
	Leader Endpoint
	// Primary is what slot maps name. It follows the leader, and has its cluster port.
	Primary Endpoint
	// Kept are the slots for which maps still name an earlier primary, as they are watched there.
	Kept  map[Slot]Endpoint
	Phase Phase
	// Turned is the Serial at which any of its slots last went to the node that has it.
	Turned uint64
	// Gained is the latest Serial at which this node became its Primary, if any.
	Gained uint64
	// Orphaned is the Serial at which a node failed that may have had a WATCH on one of its slots. It is zero unless that was
	// lately, and in format 7: package watches has since taken its place.
	Orphaned uint64
}

// PrimaryOf returns what maps name for one of the shard's slots.
func (s *ShardLayout) PrimaryOf(slot Slot) Endpoint {
	if keeper, kept := s.Kept[slot]; kept {
		return keeper
	}
	return s.Primary
}

// Equal reports whether two are the same.
func (s ShardLayout) Equal(t ShardLayout) bool {
	return s.Leader == t.Leader && s.Primary == t.Primary && s.Phase == t.Phase && s.Turned == t.Turned && s.Gained == t.Gained && s.Orphaned == t.Orphaned &&
		maps.Equal(s.Kept, t.Kept)
}

// An Endpoint is a port of a node.
type Endpoint struct {
	Node NodeID
	Addr string
}

// A Phase says how a shard's primary stands to its leader.
type Phase uint8

// The phases.
const (
	// Leaderless means that no leader is known to be up.
	Leaderless Phase = iota
	// Turning means that the primary is about to change, or that other nodes may not yet know that it has.
	Turning
	// Settled means that the primary leads, and that every node's slot map says so.
	Settled
)
