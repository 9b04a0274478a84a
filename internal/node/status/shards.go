package status

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
)

// Shards is the reply to HS.ADMIN SHARDS.
type Shards struct {
	directory.ShardStatus
	// Obstacle says what at this node rules a split out for now, if anything.
	Obstacle string `json:"obstacle,omitempty"`
}

// shardWarnings names the regions that have more machines than the shards can use.
func (c Cluster) shardWarnings() (lines []string) {
	const remedy = ": double the shards with `homestead shards split`"
	for _, r := range c.Regions {
		cores := 0
		for _, n := range r.Nodes {
			cores += n.Cores
		}
		busy := slices.ContainsFunc(r.Nodes, func(n NodeHealth) bool {
			return slices.Contains(n.LimitsMet, "processors") || slices.Contains(n.LimitsMet, "shard")
		})
		switch replicas := topology.CellSize * c.Shards; {
		case len(r.Nodes) > max(c.Shards, topology.CellSize):
			lines = append(lines, fmt.Sprintf("%s: has %d nodes for %d shards, so some serve no read%s", r.Name, len(r.Nodes), c.Shards, remedy))
		case busy && cores > replicas && c.DevDir == "":
			lines = append(lines, fmt.Sprintf("%s: has %d cores for %d replicas, each of which writes on one%s", r.Name, cores, replicas, remedy))
		}
	}
	return lines
}
