package status

import (
	"fmt"
	"maps"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// zones counts nodes by their failure zones.
type zones map[[2]string]int

// add takes a node without a zone for a zone of its own, as the planner does.
func (z zones) add(m Member) {
	if m.Zone == "" {
		z[[2]string{1: m.Name}]++
	} else {
		z[[2]string{m.Zone}]++
	}
}

// checkZones finds the cells that are in fewer zones than they could be. The founders' zones count for ever, so
// draining the last node of a zone hides nothing.
func (r *Region) checkZones(roster Roster, holders map[topology.Shard][]Member) {
	all := zones{}
	for _, n := range r.Nodes {
		all.add(n.Member)
	}
	for _, zone := range roster.FoundingZones[r.Name] {
		all.add(Member{Zone: zone})
	}
	r.FewZones = len(all) < topology.CellSize && len(r.Nodes) >= topology.CellSize
	for shard := range topology.Shard(roster.Shards) {
		own := zones{}
		for _, m := range holders[shard] {
			own.add(m)
		}
		voters := len(holders[shard]) // of which a move has four for a while
		if voters < topology.CellSize {
			continue
		}
		if len(own) < min(len(all), topology.CellSize) || !r.FewZones && 2*slices.Max(slices.Collect(maps.Values(own))) >= voters {
			r.CrowdedCells = append(r.CrowdedCells, shard)
		}
	}
}

func (r *Region) zoneTroubles() (lines []string) {
	if len(r.CrowdedCells) > 0 {
		lines = append(lines, fmt.Sprintf("%s: two replicas share a zone in %s. They move apart once each zone has an active node with room",
			r.Name, nameShards(r.CrowdedCells)))
	}
	if r.FewZones {
		lines = append(lines, r.Name+": has fewer than three zones, so the loss of one can stop its cells")
	}
	return lines
}
