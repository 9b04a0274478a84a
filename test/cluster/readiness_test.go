package cluster

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/node/status"
)

func TestARegionThatIsReadyAgainTakesMoves(t *testing.T) {
	w := start(t)
	w.fault("kill", euNorth)
	w.awaitHome(euWest, euNorth, false, newKeys(euNorth)...)
	w.fault("start", euNorth)
	w.awaitReady()
	w.must(w.pipeline(usWest, newKeys(usWest), func(key string) []any { return []any{"HS.MOVE", key, euNorth} }).err)
}

func TestHealthChecksSayWhetherUsersAreServed(t *testing.T) {
	w := start(t)
	gateway, err := w.cluster.StartGateway(t.Context(), euNorth, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	client := w.connect(gateway.Addr)
	awaitServing := func(want bool) {
		w.eventually("the health checks to change", func() error {
			var s status.Node
			reply, err := client.Do(t.Context(), "HS.ADMIN", "STATUS").Text()
			if err != nil || json.Unmarshal([]byte(reply), &s) != nil || s.Ready != want || !want && !strings.Contains(reply, "cut off") {
				return fmt.Errorf("the gateway says %s, %v", reply, err)
			}
			for _, n := range w.cluster.NodesOf(euNorth) {
				if page, err := w.page(n.Name, "/servingz"); err != nil || (page == "serving\n") != want {
					return fmt.Errorf("%s says %q, %v", n.Name, page, err)
				}
			}
			return nil
		})
	}
	awaitServing(true)
	w.fault("cut", euNorth)
	awaitServing(false)
	w.fault("heal")
	w.awaitReady()

	w.fault("kill", usWest, usEast) // whose lanes cannot be taken over
	w.eventually("a node to be unready", func() error {
		var pages string
		for _, n := range w.cluster.NodesOf(euNorth) {
			page, _ := w.page(n.Name, "/readyz")
			pages += page
		}
		if !strings.Contains(pages, "an owner for lane") {
			return fmt.Errorf("they say %q", pages)
		}
		return nil
	})
	awaitServing(true)
	w.incrementAll(euNorth, newKeys(euNorth)...)
}

func TestARegionThatOnlyPassesCallsOnSendsItsUsersAway(t *testing.T) {
	w := start(t)
	nodes := w.cluster.NodesOf(euNorth)
	w.fault("kill", nodes[1].Name, nodes[2].Name)
	w.eventually("only the check for a balancer with no other region to pass", func() error {
		here, _ := w.page(nodes[0].Name, "/servingz")
		anywhere, _ := w.page(nodes[0].Name, "/servingz/anywhere")
		if !strings.Contains(here, "another region answers") || anywhere != "serving\n" {
			return fmt.Errorf("it says %q and %q", here, anywhere)
		}
		return nil
	})
}
