package status

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Probe is the reply to HS.ADMIN PROBE. For each region, it counts the shards in which the process
// has just read a key whose home is there.
type Probe struct {
	Region   string         `json:"region"`
	Answered map[string]int `json:"answered"`
}

// Service counts the shards in which a region's users are served.
type Service struct {
	Readable int `json:"readable"`
	Writable int `json:"writable"`
	// Locally is Readable for the region's own nodes alone.
	Locally int `json:"locally"`
}

// Probers returns the addresses of a few live nodes of each region, unless all is well.
func (c Cluster) Probers() (addrs []string) {
	for _, r := range c.Regions {
		live := r.live()
		for _, n := range live[:min(len(live), topology.CellSize)] {
			if !c.Healthy {
				addrs = append(addrs, n.Addr)
			}
		}
	}
	return addrs
}

func (r Region) live() []NodeHealth {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n NodeHealth) bool { return n.Unreachable != "" })
}

// JudgeService works out who can read and write. Without probes, which v0.6.0 does not make, it goes by the lanes' owners.
func (c Cluster) JudgeService(probes []Probe) {
	for i := range c.Regions {
		r, owned := &c.Regions[i], c.Shards-c.Lanes[i].Unowned
		best := func(asked func(Probe) bool, fallback int) int {
			var counts []int
			for _, p := range probes {
				if asked(p) {
					counts = append(counts, p.Answered[r.Name])
				}
			}
			if len(counts) == 0 {
				return fallback
			}
			return slices.Max(counts)
		}
		readable := best(func(p Probe) bool { return p.Region != "" }, owned)
		r.Service = Service{Readable: readable, Writable: min(readable, owned)}
		if len(r.live()) > 0 {
			r.Service.Locally = best(func(p Probe) bool { return p.Region == r.Name }, readable)
		}
	}
}

// describe completes "its users can".
func (s Service) describe(shards int, full bool) string {
	text, served := "read and write", s.Writable
	switch {
	case s.Readable == 0:
		return "NOT read or write"
	case s.Writable == 0:
		text, served = "ONLY read", s.Readable
	case full:
		text = "ONLY read and delete"
	}
	if served < shards {
		text += fmt.Sprintf(" in %d of %d shards", served, shards)
	}
	switch {
	case s.Locally == 0:
		text += ", ONLY through other regions"
	case s.Locally < s.Readable:
		text += ", some ONLY through other regions"
	}
	return text
}
