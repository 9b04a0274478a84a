package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/node/status"
)

// A gateway looks for cells for reachTime, which is long enough to turn to
// another region's and short enough for a health check that allows a second.
const (
	reachTime     = 900 * time.Millisecond
	reachInterval = 10 * time.Millisecond
)

func (n *node) status() status.Node {
	s := status.Node{Node: n.self.Name, Region: n.config.Cluster.Regions[n.self.Region], Version: n.version}
	s.Format, s.Reads = n.host.Format(), wire.Newest
	if n.stopping.Load() {
		s.Waiting = append(s.Waiting, status.Wait{For: "its shutdown to finish"})
	}
	var unreachable []topology.Shard
	if n.config.IsGateway() {
		unreachable = n.unreachableShards()
	}
	if n.reportFounding(&s) {
		for _, shard := range unreachable {
			s.Await(shard, "a cell that this gateway can reach")
		}
	}
	if s.Disk = n.diskTrouble(); n.storeHangs() {
		s.Waiting = append(s.Waiting, status.Wait{For: "the disk, which does not respond"})
	} else if n.store != nil {
		s.GivenUp = n.store.GivenUp()
	}
	if err := n.transport.Refusal(); err != nil {
		s.Refusal = fmt.Sprintf("a peer answers, but they cannot connect (compare their releases, certificates and cluster files, and check the MTU between them): %v", err)
	}
	s.Certificate = n.config.CertificateTrouble(time.Now())
	informed := true
	n.onHost(func() {
		informed = n.config.IsGateway() || n.host.Placed()
		s.Clock = n.host.Clock().Status()
		for _, c := range n.host.Cells() {
			if g := c.Group(); !g.Retired() && g.Members().Learner != n.self.ID { // nothing waits for a learner
				s.Cells = append(s.Cells, c.Status())
			} else if g.Leaving() {
				s.Await(c.Shard(), status.Successors)
			}
		}
	})
	for _, c := range s.Cells {
		if c.Waiting != "" {
			s.Await(c.Shard, c.Waiting)
		} else if c.Displaced {
			s.Await(c.Shard, "this region's own lane, which is handed back once the region has kept up for a few seconds")
		}
	}
	if !informed && len(s.Waiting) == 0 {
		s.Waiting = append(s.Waiting, status.Wait{For: "the directory to list it, and to say which replicas it holds"})
	}
	s.Ready = len(s.Waiting) == 0
	return s
}

// unreachableShards returns the shards for which no region's cell answers.
func (n *node) unreachableShards() (shards []topology.Shard) {
	for shard := range topology.Shard(n.config.Cluster.Shards) {
		shards = append(shards, shard)
	}
	for deadline := time.Now().Add(reachTime); ; time.Sleep(reachInterval) {
		n.onHost(func() {
			shards = slices.DeleteFunc(shards, func(s topology.Shard) bool { return n.host.Router().Shard(s).Reaches() })
		})
		if len(shards) == 0 || time.Now().After(deadline) {
			return shards
		}
	}
}

func (n *node) roster() status.Roster {
	cluster := n.config.Cluster
	r := status.Roster{Cluster: cluster.ID, Regions: cluster.Regions, Shards: cluster.Shards}
	n.onHost(func() {
		for region, name := range cluster.Regions {
			for _, listed := range n.host.Directory().Record(topology.Region(region)).Nodes {
				node, _ := n.lookup(listed.ID)
				r.Nodes = append(r.Nodes, status.Member{Name: node.Name, Region: name, Addr: node.ClientAddr})
			}
		}
	})
	return r
}
