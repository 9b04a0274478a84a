package directory

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Status describes a region's nodes to operators.
type Status struct {
	Region  string `json:"region"`
	Version uint64 `json:"version"`
	// Format is the version that the cluster writes in.
	Format wire.Version `json:"format"`
	// Moves counts the cells that are replacing a member now.
	Moves int `json:"moves"`
	// Awaited are the nodes that are down, and hold up all moves but drains until they are back or replaced.
	Awaited []string `json:"awaited,omitempty"`
	// Avoided are the nodes that lately had no room for a replica, or did not answer its cell's leader.
	Avoided []string     `json:"avoided,omitempty"`
	Nodes   []NodeStatus `json:"nodes"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	ID       topology.NodeID `json:"id"`
	Name     string          `json:"name"`
	Zone     string          `json:"zone,omitempty"`
	Address  string          `json:"address"`
	State    State           `json:"state"`
	Down     bool            `json:"down"`
	Replicas int             `json:"replicas"`
	Leads    int             `json:"leads"`
	// Reads is the newest format that the node knows.
	Reads wire.Version `json:"reads_format"`
}

// State says what a node is for.
type State string

// The states of a node.
const (
	Active   State = "active"
	Draining State = "draining"
	Standby  State = "standby" // it holds nothing
)

// Status describes this process's region.
func (d *Directory) Status() Status {
	r := d.local()
	s := Status{Region: d.Cluster.Regions[r.Region], Version: r.Version, Format: d.Format.Version()}
	replicas, leads := make(map[topology.NodeID]int), make(map[topology.NodeID]int)
	for shard, p := range r.Cells {
		for _, id := range p.Holders() {
			replicas[id]++
		}
		if leader := d.table.leads[shard].Leader; !d.absent(leader) && slices.Contains(p.Holders(), leader) {
			leads[leader]++
		}
		if p.Moving() {
			s.Moves++
		}
	}
	for _, n := range r.Nodes {
		state := Standby
		if n.Active {
			state = Active
		} else if replicas[n.ID] > 0 {
			state = Draining
		}
		if n.Active && d.absent(n.ID) && (replicas[n.ID] > 0 || d.Env.Now()-d.table.changedAt[n.ID] < d.LostAfter) {
			s.Awaited = append(s.Awaited, n.Name)
		}
		if n.Active && d.avoids(n.ID) {
			s.Avoided = append(s.Avoided, n.Name)
		}
		s.Nodes = append(s.Nodes, NodeStatus{n.ID, n.Name, n.Zone, n.ClientAddr, state, d.absent(n.ID), replicas[n.ID], leads[n.ID], d.reads(&n)})
	}
	return s
}
