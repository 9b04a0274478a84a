package slotmap

import (
	"cmp"
	"slices"
	"sync"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A Set has a process's maps for one layout. Each is made when it is first asked for.
type Set struct {
	Layout *topology.Layout
	// A client that routes by slot counts on MOVED and CROSSSLOT, which only the cluster port sends. Unless every
	// node has one, it is left no choice: its map gives all slots to the port that it asks at.
	OfAnyKeyPort, OfClusterPort func() *Map
	// Sole gives all slots to this process's port for every key.
	Sole func() *Map
	// Leaders names the ports that take every key.
	Leaders func() *Map
	// OmitSelf says that every shard goes to another node's cluster port.
	OmitSelf bool
}

// NewSet returns the maps of a process, whose ports take TLS if it is secure.
func NewSet(cluster *topology.Cluster, self topology.Node, secure bool, layout *topology.Layout) *Set {
	source := func(addr string) Source {
		return Source{Cluster: cluster, Self: topology.Endpoint{Node: self.ID, Addr: addr}, Secure: secure}
	}
	whole := func(addr string) func() *Map { return sync.OnceValue(source(addr).Whole) }
	sole := whole(self.ClientAddr)
	set := &Set{Layout: layout, Sole: sole, OfAnyKeyPort: sole, OfClusterPort: whole(self.ClusterAddr)}
	if layout.Direct {
		set.OfAnyKeyPort = sync.OnceValue(func() *Map {
			s := source(cmp.Or(self.ClusterAddr, self.ClientAddr))
			m := s.ByShard(func(shard topology.Shard) (topology.Endpoint, map[topology.Slot]topology.Endpoint) {
				return layout.Shards[shard].Primary, layout.Shards[shard].Kept
			})
			m.idle = s.withoutSlots(m, layout.Running)
			m.otherPorts = map[topology.NodeID]*primary{}
			for _, port := range append(slices.Clip(layout.AnyKeyPorts), source(self.ClientAddr).Self) {
				m.otherPorts[port.Node] = s.primary(port)
			}
			return m
		})
		set.OfClusterPort = set.OfAnyKeyPort
		set.OmitSelf = !slices.ContainsFunc(layout.Shards, func(s topology.ShardLayout) bool { return s.Primary.Node == self.ID })
	}
	set.Leaders = sync.OnceValue(func() *Map {
		return source(self.ClientAddr).ByShard(func(shard topology.Shard) (topology.Endpoint, map[topology.Slot]topology.Endpoint) {
			return layout.Shards[shard].Leader, nil
		})
	})
	return set
}
