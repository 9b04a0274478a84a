package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/node/status"
)

func TestARollingRestartCostsNoErrors(t *testing.T) {
	w := start(t)
	before := w.forcedTakeovers()
	for _, victim := range w.cluster.NodesOf(usEast) {
		// Callers beside the node and far from it, writing at home and away.
		ctx, stop := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		t.Cleanup(callers.Wait) // after a failure, they must not outlive the test
		for _, at := range append(w.followersOf(usEast, victim.Name), usWest) {
			for _, home := range []string{usEast, usEast, usWest, euNorth} {
				keys := newKeys(home)
				w.must(w.pipeline(at, keys, func(key string) []any { return []any{"HS.MOVE", key, home, "PIN"} }).err)
				callers.Go(func() {
					for count := int64(1); ctx.Err() == nil; count++ {
						got := w.pipeline(at, keys, increment)
						if last := got.at(len(keys) - 1).Val(); t.Context().Err() == nil && (got.err != nil || last != count) {
							t.Errorf("as %s stopped, write %d from %s to %s gave %v, %v", victim.Name, count, at, home, last, got.err)
							return
						}
					}
				})
			}
		}
		time.Sleep(300 * time.Millisecond) // for calls to be at every stage
		w.must(syscall.Kill(w.process(victim.Name).PID, syscall.SIGTERM))
		w.awaitExit(victim.Name)
		w.fault("start", victim.Name)
		w.awaitReady()
		// The lead comes back to the node, by another handover.
		w.eventually("the node to lead again", func() error { return w.expectPage(victim.Name, "/metrics", "homestead_cells_led 2") })
		stop()
		callers.Wait()
	}
	if forced := w.forcedTakeovers() - before; forced != 0 {
		t.Errorf("the restarts caused %v takeovers", forced)
	}
}

// forcedTakeovers counts in the logs, as a restart resets a node's metrics. It includes each lane's first.
func (w world) forcedTakeovers() (forced int) {
	w.Helper()
	for _, n := range w.cluster.Nodes {
		for line := range strings.Lines(w.logOf(n.Name)) {
			if strings.Contains(line, `"msg":"taking the lane over"`) && strings.Contains(line, `"planned":false`) {
				forced++
			}
		}
	}
	if lanes := w.cluster.Shards * len(w.cluster.Regions); forced < lanes {
		w.Fatalf("the logs show %d takeovers, for %d lanes", forced, lanes)
	}
	return forced
}

func TestWhatAnOperatorSees(t *testing.T) {
	w := start(t)
	key := newKey(usWest)
	w.incrementAll(usWest, key)
	w.must(w.do(euNorth, "HS.MOVE", key, usEast, "PIN").Err())
	w.incrementAll(euNorth, key)
	for series, least := range map[string]float64{
		`homestead_calls_total{kind="write",outcome="answered"}`: 3,
		"homestead_write_wait_seconds_count":                     3,
		"homestead_write_wait_seconds_sum":                       0.060 + 0.180 + 0.110,
		"homestead_moves_total":                                  1,
		"homestead_forwarded_writes_total":                       2,
		"homestead_elections_total":                              24,
		"homestead_log_sync_seconds_count":                       12,
		"process_resident_memory_bytes":                          1,
	} {
		if got := w.metric(series); got < least {
			t.Errorf("%s adds up to %v, want at least %v", series, got, least)
		}
	}
	w.eventually("top to name a hot user", func() error {
		w.pipeline(usEast, slices.Repeat([]string{key}, 2000), func(key string) []any { return []any{"GET", key} })
		if said, _ := w.order(euWest, "top"); !strings.Contains(said, "FROM\n\""+strings.Trim(key, "{}")) {
			return fmt.Errorf("it says:\n%s", said)
		}
		return nil
	})
	for _, file := range []string{"dashboard.json", "alerts.yml"} {
		text, err := os.ReadFile("../../deploy/" + file)
		w.must(err)
		page, err := w.page(usWest, "/metrics")
		w.must(err)
		for _, name := range regexp.MustCompile(`(homestead|process)_\w+`).FindAllString(string(text), -1) {
			if optional := regexp.MustCompile("backup|certificate").MatchString(name); !optional && !strings.Contains(page, "\n"+name) {
				t.Errorf("%s uses %s, which is not a metric", file, name)
			}
		}
	}
	w.awaitStatus("a healthy cluster", func(c status.Cluster) bool {
		return c.Healthy && c.Lanes[0].Owners[usWest] == c.Shards
	})

	w.fault("cut", usWest, usEast)
	w.awaitStatus("the cut link to show", func(c status.Cluster) bool {
		return strings.Contains(c.String(), "us-west: reaches us-east only through a third region")
	})
	w.fault("heal")

	w.fault("kill", usWest)
	w.awaitStatus("a takeover", func(c status.Cluster) bool {
		return !c.Healthy && c.Regions[0].Nodes[0].Unreachable != "" && c.Lanes[0].Unowned == 0 && c.Lanes[0].Owners[usWest] == 0
	})
	if forced := w.metric(`homestead_takeovers_total{kind="forced"}`); forced < float64(w.cluster.Shards) {
		t.Errorf("%v takeovers were counted, for %d shards", forced, w.cluster.Shards)
	}

	w.fault("wipe", usEast)
	w.fault("start", usEast)
	w.awaitPage(usEast, "/readyz", "waiting for word from us-west")
	// A declaration covers one generation, and a cell that was founded again starts
	// another when it first hears from the live regions.
	w.awaitStatus("every cell to wait for us-west alone", func(c status.Cluster) bool {
		waiting := 0
		for _, n := range c.Regions[1].Nodes {
			for _, wait := range n.Waiting {
				if strings.HasPrefix(wait.For, "word from us-west on") {
					waiting += len(wait.Shards)
				}
			}
		}
		return waiting == c.Shards
	})
	w.must(w.cluster.Admin(t.Context(), usEast, "LOST", usWest))
	w.awaitPage(usEast, "/readyz", "waiting for the folders that us-east-1, us-east-2, us-east-3 last served from")
	w.must(w.cluster.Admin(t.Context(), usEast, "LOST", usEast))
	w.expectAll(usEast, "strong", 2, key)
}

func TestAGatewayIsReadyWhileItReachesCells(t *testing.T) {
	w := start(t)
	gateway, err := w.cluster.StartGateway(t.Context(), usWest, devtest.Binary(t))
	w.must(err)
	defer func() { w.must(gateway.Stop()) }()
	client := w.connect(gateway.Addr)
	awaitReady := func(want bool) (s status.Node) {
		w.eventually("the gateway's readiness to change", func() error {
			s = status.Node{}
			reply, err := client.Do(t.Context(), "HS.ADMIN", "STATUS").Text()
			if err != nil || json.Unmarshal([]byte(reply), &s) != nil || s.Ready != want {
				return fmt.Errorf("it says %s, %v", reply, err)
			}
			return nil
		})
		return s
	}
	awaitReady(true)
	w.fault("kill", usWest)
	w.fault("cut", usWest)
	awaitReady(false)
	w.fault("heal")
	awaitReady(true) // by way of another region

	w.fault("cut", usWest)
	w.must(gateway.Stop())
	restarted, err := w.cluster.StartGateway(t.Context(), usWest, devtest.Binary(t))
	w.must(err)
	gateway, client = restarted, w.connect(restarted.Addr)
	if s := awaitReady(false); !slices.ContainsFunc(s.Waiting, func(w status.Wait) bool { return w.For == status.Unreached }) {
		t.Errorf("a gateway that has reached no node waits for %v", s.Waiting)
	}
}

func (w world) awaitStatus(what string, holds func(status.Cluster) bool) {
	w.Helper()
	w.eventually(what, func() error {
		output, exit := exec.Command(devtest.Binary(w), "status", "--json", "--addr", w.cluster.NodesOf(euNorth)[0].Addr).Output()
		var c status.Cluster
		if err := json.Unmarshal(output, &c); err != nil || c.Healthy != (exit == nil) {
			w.Fatalf("homestead status ended with %v, and printed %s", exit, output)
		}
		if !holds(c) {
			return fmt.Errorf("the status is:\n%s", c)
		}
		return nil
	})
}

func (w world) page(name, path string) (string, error) {
	client := http.Client{Timeout: 5 * time.Second}
	response, err := client.Get("http://" + w.cluster.NodesOf(name)[0].HTTP + path)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func (w world) expectPage(name, path, text string) error {
	page, err := w.page(name, path)
	if err == nil && !strings.Contains(page, text) {
		return fmt.Errorf("%s of %s says %q", path, name, page)
	}
	return err
}

func (w world) awaitPage(name, path, text string) {
	w.Helper()
	w.eventually(text, func() error { return w.expectPage(name, path, text) })
}

// metric adds up a series over the nodes that answer.
func (w world) metric(series string) (sum float64) {
	w.Helper()
	for _, n := range w.cluster.Nodes {
		page, _ := w.page(n.Name, "/metrics")
		for line := range strings.Lines(page) {
			if text, ok := strings.CutPrefix(line, series+" "); ok {
				value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				w.must(err)
				sum += value
			}
		}
	}
	return sum
}
