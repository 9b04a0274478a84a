package dev

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/homestead-db/homestead/internal/lab/port"
)

// spawnNodes starts one new node for each time that a region is named.
func (c *Cluster) spawnNodes(regions []string) error {
	if len(regions) == 0 {
		return errors.New("spawn needs a region")
	}
	m, known := c.Manifest(), len(c.processes)
	for _, region := range regions {
		if _, err := m.region(region); err != nil {
			return err
		}
		count := len(m.NodesIn(region))
		if count == maxNodes {
			return fmt.Errorf("a region has at most %d nodes", maxNodes)
		}
		n := ManifestNode{Name: region + "-" + strconv.Itoa(count+1), Region: region, Added: true}
		n.settleIn(c.dir)
		m.Nodes = append(m.Nodes, n)
	}
	for i := range m.Nodes[known:] {
		n := &m.Nodes[known+i]
		addresses := []*string{&n.Addr, &n.Peer, &n.HTTP}
		if !m.NoClusterPorts {
			addresses = append(addresses, &n.ClusterAddr)
		}
		for _, address := range addresses {
			reserved, err := c.ports.Reserve(0)
			if err != nil {
				return err
			}
			*address = reserved.String()
		}
	}
	if !port.CanShare {
		c.ports.Release()
	}
	if err := m.writeConfiguration(c.dir); err != nil {
		return err
	}
	c.update(func() {
		c.manifest.Nodes = append(c.manifest.Nodes, m.Nodes[known:]...)
		c.processes = append(c.processes, make([]*process, len(regions))...)
	})
	return c.launch(c.allNodes()[known:])
}
