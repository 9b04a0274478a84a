package status

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/transport"
)

func TestRefusedFilesAndGatewaysAreNotHealthy(t *testing.T) {
	for want, change := range map[string]func(*Node){
		"Correct the files of r-3":                 func(n *Node) { n.Reload = "cut short" },
		"Correct the files of door":                func(n *Node) { n.Gateways = []transport.GatewayReport{{Name: "door", Reload: "cut short"}} },
		"Upgrade or stop the gateways at 10.0.0.7": func(n *Node) { n.Gateways = []transport.GatewayReport{{Name: "10.0.0.7", Outdated: true}} },
	} {
		roster, answers := healthyRegion()
		answers[2].Status.Format = wire.Newest
		change(&answers[2].Status)
		if c := Summarize(roster, answers); c.Healthy || !strings.Contains(c.String(), "TO DO: "+want) {
			t.Errorf("want %q in %v", want, c)
		}
	}
}

func TestAnUnfinishedRemovalIsNotHealthy(t *testing.T) {
	roster, answers := healthyRegion()
	roster.Stages = map[string]string{"r": "draining"}
	if c := Summarize(roster, answers); c.Healthy || !strings.Contains(c.String(), "r: is still draining") {
		t.Error(c)
	}
	roster.Stages = map[string]string{"never-added": "draining"}
	if c := Summarize(roster, answers); c.Healthy || !strings.Contains(c.String(), "never-added: is still draining") {
		t.Error(c)
	}
	roster.Stages = map[string]string{"old": "removed", "new": "not added"}
	if c := Summarize(roster, answers); !c.Healthy {
		t.Error(c)
	}
}
