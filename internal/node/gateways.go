package node

import (
	"math/rand/v2"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/transport"
)

// reportTroubles has a gateway tell a few of its region's nodes what is wrong with its files, for as long as anything is.
func (n *node) reportTroubles(stopping <-chan struct{}) {
	ticker := time.NewTicker(transport.ReportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stopping:
			return
		case <-ticker.C:
		}
		report := transport.GatewayReport{Name: n.self.Name, Reload: n.credentials.Refusal(), Certificate: n.credentials.Expiring()}
		if report.Reload+report.Certificate == "" {
			continue
		}
		listed := n.host.Directory().Record(n.self.Region).Nodes
		for _, i := range rand.Perm(len(listed))[:min(len(listed), topology.CellSize)] {
			if to, known := n.lookup(listed[i].ID); known {
				go func() { _ = n.transport.Report(to, report) }() // the next ones go to other nodes
			}
		}
	}
}
