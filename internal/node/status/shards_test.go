package status

import (
	"strings"
	"testing"
)

func TestARegionThatTheShardsCannotFillIsToldToSplitThem(t *testing.T) {
	for _, c := range []struct {
		nodes, cores int
		limit, want  string
	}{
		{3, 32, "", ""},
		{6, 3, "shard", ""},
		{7, 1, "", "r: has 7 nodes for 6 shards"},
		{3, 32, "processors", "r: has 96 cores for 18 replicas"},
	} {
		region := Region{Name: "r"}
		for range c.nodes {
			region.Nodes = append(region.Nodes, NodeHealth{Cores: c.cores, LimitsMet: []string{c.limit}})
		}
		text := strings.Join(Cluster{Shards: 6, Regions: []Region{region}}.causes(), "\n")
		if !strings.Contains(text, c.want) || strings.Contains(text, "homestead shards split") != (c.want != "") {
			t.Errorf("%+v gives:\n%s", c, text)
		}
	}
}
