package clients

import (
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// A node is added, and takes leads from nodes that stay up. So no connection fails, and only MOVED tells the Node.js
// clients. The Go clients get none, and ask by themselves.
func TestClusterClientsGoStraightToLeaders(t *testing.T) {
	const requests, catchUpTime = 200, 15 * time.Second
	t.Setenv(pollingVariable, "1")
	cluster := devtest.Start(t, dev.Options{})
	region := cluster.Manifest().Regions[2]
	must(t, cluster.Fault("spawn", region))
	nodes, clients := cluster.Manifest().NodesIn(region), map[string]sender{}
	for name, connect := range senders(t) {
		clients[name] = connect(t, nodes[0].Addr, true)
	}
	delete(clients, "redis-py") // which is given one node for all slots
	awaitReady(t, nodes[3])
	witness := connectGoRedis(t, nodes[0].Addr, false)
	layout := func() string { return fmt.Sprint(witness.Do(t.Context(), "HS.LAYOUT").Val()) }

	// Each sends so many requests. All of them together may take as many hops as a twentieth of one's.
	hops := func() int {
		before := passedOn(t, nodes)
		var sending sync.WaitGroup
		for name, send := range clients {
			sending.Go(func() {
				for i := range requests {
					words := []string{"GET", fmt.Sprintf("{%s/%d}%s", region, i, name)}
					if i%10 == 0 {
						words[0] = "INCR"
					}
					outcomes, err := send(t.Context(), batch{Commands: [][]string{words}})
					if err != nil || strings.Contains(outcomes[0], "MOVED") {
						t.Errorf("%s: %v gave %v, %v", name, words, outcomes, err)
						return
					}
				}
			})
		}
		sending.Wait()
		return passedOn(t, nodes) - before
	}
	expectDirect := func(when string) {
		for last, movedAt := layout(), time.Now(); !t.Failed(); {
			began, n := time.Now(), hops()
			if t.Logf("%s, and %v since leads moved: %d hops", when, began.Sub(movedAt).Round(time.Second), n); layout() != last {
				last, movedAt = layout(), time.Now()
			} else if n <= requests/20 {
				return
			} else if began.Sub(movedAt) > catchUpTime {
				t.Fatalf("%s, %d of %d requests took a hop", when, n, requests*len(clients))
			}
		}
	}

	expectDirect("at the start")
	if output, err := exec.Command(devtest.Binary(t), "nodes", "add", nodes[3].Name, "--addr", nodes[0].Addr).CombinedOutput(); err != nil {
		t.Fatalf("nodes add: %v\n%s", err, output)
	}
	await(t, "the new node to lead", func() bool { return strings.Contains(layout(), strings.Replace(nodes[3].Addr, ":", " ", 1)+" ") })
	expectDirect("with a node added")
}

var passedOnLine = regexp.MustCompile(`(?m)^homestead_calls_passed_on_total (\S+)$`)

func passedOn(t *testing.T, nodes []dev.ManifestNode) (total int) {
	for _, node := range nodes {
		response, err := http.Get("http://" + node.HTTP + "/metrics")
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, err)
		must(t, response.Body.Close())
		n, err := strconv.ParseFloat(string(passedOnLine.FindSubmatch(body)[1]), 64)
		must(t, err)
		total += int(n)
	}
	return total
}
