package dispute

import (
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// support is who makes a claim.
type support struct {
	regions topology.RegionSet
	nodes   []topology.NodeID
}

func (s support) compare(other support) int {
	return cmp.Or(cmp.Compare(s.regions.Len(), other.regions.Len()), cmp.Compare(len(s.nodes), len(other.nodes)))
}

// count returns the nodes that make a claim, whether it wins, and whether all have made one at its positions.
//
// A cell's members copy their leader, so it is regions that count, and a region is for every claim that any of its
// members makes. A claim wins if it has more than half of all regions, heard or not, and more support than any other.
// A region whose members all abstain is not among them.
func count(claim Claim, claims map[topology.NodeID]Claim, cells [][]topology.NodeID) (nodes []topology.NodeID, wins, complete bool) {
	if claim.At == (lane.Vector{}) {
		return nil, false, false
	}
	byDigest, complete, voting := map[uint64]support{}, true, len(cells)
	for region, members := range cells {
		if len(members) > 0 && !slices.ContainsFunc(members, func(id topology.NodeID) bool { return claims[id] != abstention }) {
			voting--
			continue
		}
		for _, id := range members {
			if made := claims[id]; made.At == claim.At {
				s := byDigest[made.Digest]
				byDigest[made.Digest] = support{s.regions.With(topology.Region(region)), append(s.nodes, id)}
			} else {
				complete = false
			}
		}
	}
	own := byDigest[claim.Digest]
	wins = 2*own.regions.Len() > voting
	for digest, other := range byDigest {
		wins = wins && (digest == claim.Digest || own.compare(other) > 0)
	}
	return own.nodes, wins, complete
}
