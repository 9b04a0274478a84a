package group

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestOnlyAsManyFoundersDiscardAsAQuorumNeeds(t *testing.T) {
	type ids = []topology.NodeID
	for _, c := range []struct {
		name                         string
		voters, fit, outranked, want ids
	}{
		{"both others", ids{1, 2, 3}, ids{2}, ids{1, 3}, ids{2, 1}},
		{"a quorum without it", ids{1, 2, 3}, ids{2, 3}, ids{1}, ids{2, 3}},
		{"the second is absent", ids{1, 2, 3}, ids{2}, ids{1}, ids{2, 1}},
		{"the first is absent", ids{1, 2, 3}, ids{2}, ids{3}, ids{2}},
		{"during a move", ids{1, 2, 3, 4}, ids{2}, ids{1, 3, 4}, ids{2, 1, 3}},
	} {
		f := &Bootstrap{Floor: Point{Term: 1, Index: 9}}
		for _, id := range c.fit {
			f.Founders = append(f.Founders, Founder{ID: id, Last: f.Floor})
		}
		for _, id := range c.outranked {
			f.Founders = append(f.Founders, Founder{ID: id, Last: Point{Term: 2, Index: 8}})
		}
		if got := f.entrants(Members{Voters: c.voters}); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v enter, not %v", c.name, got, c.want)
		}
	}
}
