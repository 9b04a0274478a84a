package directory

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Unlisted returns the nodes that saved records give replicas, or could, and that a cluster's file has no address for.
func Unlisted(saved []byte, cluster *topology.Cluster) (names []string, err error) {
	records, err := unpack(new(wire.Format), saved)
	listed := slices.Concat(cluster.Nodes, cluster.Newcomers)
	removed := membershipOf(cluster, records).Reached(membership.Removed)
	for _, r := range records {
		if removed.Has(r.Region) {
			continue
		}
		for _, n := range r.Nodes {
			same := func(o topology.Node) bool { return o.ID == n.ID && o.Name == n.Name && o.PeerAddr != "" }
			if (n.Active || r.Places(n.ID)) && !slices.ContainsFunc(listed, same) {
				names = append(names, n.Name)
			}
		}
	}
	return names, err
}
