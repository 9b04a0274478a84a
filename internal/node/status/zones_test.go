package status

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/cell"
)

func TestHealthyMeansAsManyZonesAsTheRegionHas(t *testing.T) {
	const crowded, few = "two replicas share a zone in shard 0", "has fewer than three zones"
	for name, test := range map[string]struct {
		holders, spare, founding string // a letter for each zone
		healthy                  bool
		says                     string
	}{
		"three zones":              {holders: "abc", founding: "abc", healthy: true},
		"a third zone is unused":   {holders: "aab", spare: "c", says: crowded},
		"a third zone was drained": {holders: "aab", founding: "abc", says: crowded},
		"a second zone is unused":  {holders: "aaa", spare: "b", says: crowded},
		"there never was a third":  {holders: "aab", founding: "ab", healthy: true, says: few},
	} {
		roster, answers := healthyRegion()
		for i, zone := range test.holders {
			roster.Nodes[i].Zone = string(zone)
		}
		if test.spare != "" {
			roster.Nodes, answers = append(roster.Nodes, Member{Name: "r-4", Region: "r", Zone: test.spare}), append(answers, Answer{Status: Node{Ready: true}})
		}
		roster.FoundingZones = map[string][]string{"r": strings.Split(test.founding, "")}
		c := Summarize(roster, answers)
		if text := c.String(); c.Healthy != test.healthy || !strings.Contains(text, test.says) || test.says == "" && strings.Contains(text, "zone") {
			t.Errorf("%s: %v", name, c)
		}
	}
}

// A replica moves to zone a.
func TestAMoveIsHealthyOnlyIfAnyZoneCouldStop(t *testing.T) {
	for voters, healthy := range map[string]bool{"bbc": false, "bbca": false, "abc": true, "bc": false} {
		roster, answers := healthyRegion()
		newcomer := answers[2]
		newcomer.Status.Node, newcomer.Status.Cells = "r-4", []cell.Status{{Nonvoter: len(voters) < 4}}
		roster.Nodes, answers = append(roster.Nodes, Member{Name: "r-4", Region: "r", Zone: "a"}), append(answers, newcomer)
		for i, zone := range voters {
			roster.Nodes[i].Zone = string(zone)
		}
		if len(voters) < 3 {
			answers[2].Status.Cells = nil
		}
		if c := Summarize(roster, answers); c.Healthy != healthy {
			t.Errorf("with voters in %s: %v", voters, c)
		}
	}
}
