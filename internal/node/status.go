package node

import (
	"fmt"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/node/status"
)

var shuttingDown = status.Wait{For: "its shutdown to finish"}

func (n *node) status() status.Node {
	s := status.Node{Node: n.self.Name, Region: n.config.Cluster.Regions[n.self.Region], Version: n.version}
	s.Format, s.Reads, s.Cores = n.host.Format(), wire.Newest, runtime.GOMAXPROCS(0)
	if n.stopping.Load() {
		s.Waiting = append(s.Waiting, shuttingDown)
	}
	if !n.opening.done.Load() && !n.config.IsGateway() {
		s.Waiting = append(s.Waiting, n.opening.wait())
	}
	var probed status.Node
	if cluster := n.config.Cluster; n.config.IsGateway() {
		n.probeShards(&probed, call.BoundedRead, n.self.Region, cluster.Map().Shards())
	}
	if n.reportFounding(&s) {
		s.Waiting = append(s.Waiting, probed.Waiting...)
	}
	if s.Disk = n.diskTrouble(); n.storeHangs() {
		s.Waiting = append(s.Waiting, status.Wait{For: "the disk, which does not respond"})
	} else if n.store != nil {
		s.GivenUp, s.SparedList, s.Unnoted = n.store.GivenUp(), n.sparedList(), n.marks.Unnoted()
		s.Buckets = n.bucketStatus()
		if n.opening.done.Load() && n.store.Tier().Unaudited() && n.store.RemoteBytes() > 0 {
			s.Waiting = append(s.Waiting, status.Wait{For: "a first look at its objects in the bucket"})
		}
	}
	if err := n.transport.Refusal(); err != nil {
		s.Refusal = fmt.Sprintf("a peer answers, but they cannot connect (compare their releases, certificates and cluster files, and check the MTU between them): %v", err)
	}
	s.Certificate, s.Reload = n.credentials.Expiring(), n.credentials.Refusal()
	s.LimitsMet, s.Gateways = n.server.Refusals.LimitsMet(), n.transport.GatewayReports()
	informed := true
	n.onHost(func() {
		informed = n.config.IsGateway() || n.host.Placed()
		s.Clock, s.Backup = n.host.Clock().Status(), n.backupStatus()
		s.Slow = status.Slowness(n.host.Fitness())
		for _, c := range n.host.Cells() {
			s.Events.Add(c.Relay().Status())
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

func (n *node) roster() status.Roster {
	cluster := n.config.Cluster
	r := status.Roster{Cluster: cluster.ID, Shards: cluster.ShardCount(), FoundingZones: map[string][]string{}, Stages: map[string]string{}}
	if n.config.LinksFile != "" {
		r.DevDir = filepath.Dir(n.config.LinksFile)
	}
	for _, founder := range cluster.Nodes {
		if name := cluster.Regions[founder.Region]; founder.Zone != "" && !slices.Contains(r.FoundingZones[name], founder.Zone) {
			r.FoundingZones[name] = append(r.FoundingZones[name], founder.Zone)
		}
	}
	n.onHost(func() {
		m := n.host.Directory().Membership()
		r.Whole = m.Check(cluster) == nil
		if id := n.host.Founding().ID(); id != 0 {
			r.Founding = id.String()
		}
		for region, name := range cluster.Regions {
			if stage := m.Stage(topology.Region(region)); stage != membership.Member {
				r.Stages[name] = stage.String()
			}
			if !m.Present().Has(topology.Region(region)) {
				continue
			}
			r.Regions = append(r.Regions, name)
			for _, listed := range n.host.Directory().Record(topology.Region(region)).Nodes {
				node, _ := n.lookup(listed.ID)
				member := status.Member{Name: node.Name, Region: name, Addr: node.ClientAddr, Zone: node.Zone}
				if listed.ClientAddr != member.Addr {
					member.Announced = listed.ClientAddr
				}
				r.Nodes = append(r.Nodes, member)
			}
		}
	})
	return r
}
