package node

import (
	"github.com/homestead-db/homestead/internal/node/top"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// top answers HS.ADMIN TOP.
func (b backend) top() top.Report {
	cluster := b.config.Cluster
	p := top.Process{Name: b.self.Name, Region: cluster.Regions[b.self.Region], Gateway: b.config.IsGateway(), Clients: b.server.Stats().Connections}
	for _, shard := range cluster.Map().Shards() {
		if b.Layout().Shards[shard].Leader.Node == b.self.ID {
			p.Leads++
		}
	}
	report := top.Measure(p, cluster, &b.server.Activity().Samples, poll.Now)
	report.Gateways = b.transport.Gateways()
	return report
}
