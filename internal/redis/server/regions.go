package server

import (
	"cmp"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
)

// Regions says which of the cluster's take part.
type Regions interface {
	Membership() membership.Membership
	// Lanes is outbox.Admin's. It may block.
	Lanes() (topology.RegionSet, error)
}

type foundingRegions struct{ cluster *topology.Cluster }

func (f foundingRegions) Membership() membership.Membership  { return membership.Founding(f.cluster) }
func (f foundingRegions) Lanes() (topology.RegionSet, error) { return f.Membership().Lanes(), nil }

func (s *Server) regions() Regions {
	return cmp.Or[Regions](s.options.Regions, foundingRegions{s.options.Cluster})
}

// regionNames lists those that take part.
func (s *Server) regionNames() (names []string) {
	for region, name := range s.options.Cluster.Regions {
		if s.regions().Membership().Present().Has(topology.Region(region)) {
			names = append(names, name)
		}
	}
	return names
}
