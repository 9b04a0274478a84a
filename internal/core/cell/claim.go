package cell

import (
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/receiver"
)

// The group carries the lanes' claims between the members: see lane.LoadedEnds.

func (m machine) Claim() []byte {
	if claim := m.lanes.Claim(); claim.Ends != nil {
		return wire.Append(nil, new(claim))
	}
	return nil
}

func (m machine) FallsShortOf(data []byte) bool {
	var claim lane.LoadedEnds
	return wire.Decode(data, &claim) == nil && m.lanes.FallsShortOf(claim)
}

func (l *leader) Claims() (claims []lane.LoadedEnds) {
	for _, id := range l.group.Members().Voters {
		if claim, data := new(lane.LoadedEnds), l.group.Claim(id); data != nil && wire.Decode(data, claim) == nil {
			claim.Node = id
			claims = append(claims, *claim)
		}
		if claim, ok := l.logged[id]; ok {
			claims = append(claims, claim)
		}
	}
	return claims
}

// heedLoads has the leader note the claims that a member would have made, had it applied some records.
func (l *leader) heedLoads(from topology.NodeID, logged []wire.Value) {
	claim := l.logged[from]
	for _, record := range logged {
		switch r := record.(type) {
		case *receiver.Chunk:
			if len(r.Next) == 0 && !r.InPlace() {
				claim = l.lanes.JoinClaims(claim, replica{l.Cell}.Decode(r.Checkpoint).Lanes.Claim())
			}
		case *lane.Batch:
			claim.Raise(r.Lane, r.End())
		}
	}
	if claim.Node = from; claim.Ends != nil {
		l.logged[from] = claim
	}
}
