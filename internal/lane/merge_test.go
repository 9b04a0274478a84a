package lane

import (
	"testing"

	"github.com/homestead-db/homestead/internal/topology"
)

func TestChoiceOfAMergesSource(t *testing.T) {
	const self = 1
	for name, c := range map[string]struct {
		region        topology.Region
		frozen, begun Vector
		chosen        bool
	}{
		"a higher region":                   {region: 2, frozen: Vector{0, 0, 5}, chosen: true},
		"one that has nothing that is gone": {region: 2, frozen: Vector{0, 5, 0}},
		"a lower one, which merges instead": {region: 0, frozen: Vector{0, 0, 5}},
		"a lower one, once it has begun":    {region: 0, frozen: Vector{0, 0, 5}, begun: Vector{0, 0, 5}, chosen: true},
		"one that is less far ahead":        {region: 2, frozen: Vector{0, 0, 1}, begun: Vector{0, 0, 5}, chosen: true},
		"one that is ahead in another lane": {region: 2, frozen: Vector{5, 0, 0}, begun: Vector{0, 0, 5}},
	} {
		e := &Envoy{env: &testCell{shard: new(shard)}, self: self, state: NewState(self, 3), peers: []*peer{{region: c.region, beacon: Beacon{Frozen: c.frozen}}}}
		if c.begun != (Vector{}) {
			if _, err := e.state.Apply(&Merge{Source: c.begun}, 0); err != nil {
				t.Fatal(err)
			}
		}
		if _, m := e.MergeSource(Vector{0, 0, 1}); (m != nil) != c.chosen {
			t.Errorf("%s: got %+v", name, m)
		}
	}
}
