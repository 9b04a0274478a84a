package status

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/cell"
)

func healthyRegion() (roster Roster, answers []Answer) {
	roster = Roster{Regions: []string{"r"}, Shards: 1}
	for i, name := range []string{"r-1", "r-2", "r-3"} {
		roster.Nodes = append(roster.Nodes, Member{Name: name, Region: "r"})
		answers = append(answers, Answer{Status: Node{Node: name, Ready: true, Cells: []cell.Status{{Leads: i == 0, Lanes: []cell.LaneStatus{{}}}}}})
	}
	return roster, answers
}

func TestHealthyMeansThreeLiveReplicas(t *testing.T) {
	if c := Summarize(healthyRegion()); !c.Healthy {
		t.Fatal(c)
	}
	for want, change := range map[string]func(*Node){
		`r-3: unreachable: "r-4" answers at its address`:   func(n *Node) { n.Node = "r-4" },
		"r: fewer than three replicas are live of shard 0": func(n *Node) { n.Cells = nil },
	} {
		roster, answers := healthyRegion()
		change(&answers[2].Status)
		if c := Summarize(roster, answers); c.Healthy || !strings.Contains(c.String(), want) {
			t.Errorf("want %q in %v", want, c)
		}
	}
}

func TestTheClockIsNotBlamedForARefusal(t *testing.T) {
	roster, answers := healthyRegion()
	answers[2].Status.Clock.Unknown, answers[2].Status.Refusal = true, "its certificate was revoked"
	if text := Summarize(roster, answers).String(); strings.Contains(text, "clock") || !strings.Contains(text, "r-3: its certificate was revoked") {
		t.Error(text)
	}
}

func TestARegionWithoutAnyReplicaIsExplained(t *testing.T) {
	roster, answers := healthyRegion()
	for i := range answers {
		answers[i].Status.Cells = nil
	}
	if c := Summarize(roster, answers); c.Healthy || !strings.Contains(c.String(), "`directory`") {
		t.Error(c)
	}
}
