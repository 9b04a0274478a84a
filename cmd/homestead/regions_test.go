package main

import (
	"io"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/node/status"
)

func TestAnAdditionEndsOnlyOnceTheRegionOwnsItsLanes(t *testing.T) {
	for owned := range 3 {
		c := regionChange{
			region: directory.RegionStatus{Stage: membership.Member.String()},
			change: change{name: "asia", cluster: status.Cluster{Shards: 2, Lanes: []status.Lane{{Name: "asia", Owners: map[string]int{"asia": owned, "eu": 2 - owned}}}}},
		}
		if err := c.remaining(membership.Member); (err == nil) != (owned == 2) {
			t.Errorf("with %d of 2 lanes: %v", owned, err)
		}
	}
}

func TestARegionThatAllListIsGivenUpBesideANodeThatIsNotReady(t *testing.T) {
	unready := status.Member{Name: "eu-3", Region: "eu", Addr: serveAdmin(t, map[string]any{"STATUS": status.Node{}, "PROBE": status.Probe{}})}
	region := directory.RegionStatus{Name: "asia", Stage: membership.Listed.String(), Unlisting: []string{"asia-1"}}
	addr := serveAdmin(t, map[string]any{"NODES": status.Roster{Regions: []string{"eu"}, Nodes: []status.Member{unready}, Whole: true}, "REMOVE-REGION": "OK"})
	c := regionChange{region: region, change: change{name: "asia", detach: true, options: redis.Options{Addr: addr}, out: io.Discard, progress: io.Discard}}
	if err := c.remove(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestRemovingAnUnknownRegionDoesNotAdviseDescribingIt(t *testing.T) {
	node := status.Member{Name: "eu-1", Region: "eu", Addr: serveAdmin(t, map[string]any{
		"STATUS": status.Node{Node: "eu-1", Ready: true}, "PROBE": status.Probe{}, "REGIONS": []directory.RegionStatus{{Name: "eu"}},
		"LIST-REGION": directory.Refuse(`the topology.toml of eu-1 lists no region "mars": describe that`),
	})}
	addr := serveAdmin(t, map[string]any{"NODES": status.Roster{Regions: []string{"eu"}, Nodes: []status.Member{node}, Whole: true}})
	c := regionChange{change: change{name: "mars", options: redis.Options{Addr: addr}, out: io.Discard, progress: io.Discard}}
	if err := c.remove(t.Context()); err == nil || !strings.Contains(err.Error(), `knows no region "mars"`) {
		t.Error(err)
	}
}
