package lane

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Two cells may each be ahead in a lane that neither can send, so that no copy of one could
// replace the other. Either then merges: it stages the partitions in which the other is ahead,
// and its own for the rest. That spoils neither as a source, so both may do so at once.

// Fills returns the entries of a cell's Needs that a live region has applied and let go of.
// If any is gone, some region has.
func (e *Replicator) Fills(region topology.Region, needs Vector) (filled Vector) {
	p, own := e.peer(region), e.state.Applied()
	for id, s := range p.beacon.Lanes {
		if p.live(e.env.Now()) && own[id] < needs[id] && needs[id] < s.First {
			filled[id] = needs[id]
		}
	}
	return filled
}

// HearsAnyBut reports whether some other region is alive.
func (e *Replicator) HearsAnyBut(region topology.Region) bool {
	return slices.ContainsFunc(e.peers, func(p *peer) bool { return p.region != region && p.live(e.env.Now()) })
}

// Working returns the voters, this one included, whose cells are alive and take entries.
func (e *Replicator) Working() (regions topology.RegionSet) {
	if !e.state.Loading {
		regions = regions.With(e.self)
	}
	for _, p := range e.peers {
		if p.live(e.env.Now()) && !p.beacon.Loading {
			regions = regions.With(p.region)
		}
	}
	return regions & e.membership.Voters()
}

// Fingerprint is the same for two cells only if they have applied the same entries. It is never zero.
func (s *State) Fingerprint() uint64 {
	var points []byte
	for id := range s.Logs {
		points = wire.Append(points, new(s.Logs[id].PointAt(s.Logs[id].Applied)))
	}
	return xxhash.Sum64(points) | 1
}

// Mix makes a source's summary describe a merge of its data with this cell's.
func (s *State) Mix(summary *State) {
	for id, own := range s.Summary().Logs {
		if other := &summary.Logs[id]; own.Applied > other.Applied {
			own.Promised = max(own.Promised, other.Promised)
			*other = own
		}
	}
}
