package bench

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/driver"
	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

func TestAllGeneratorsTogetherBoundTheirConnections(t *testing.T) {
	const workers, pools = 2, 6
	toOneNode := func(harsh bool) (total int) {
		o := Options{Workload: workload.Reference(), Harsh: harsh}
		for _, region := range o.Workload.Regions {
			for index := range 4 {
				o.Part = results.Part{Index: index, Count: 4, Region: region}
				total += workers * o.poolSize(workers, pools)
			}
		}
		return total
	}
	if fleet, harsh := toOneNode(false), toOneNode(true); fleet != fleetConnections || harsh <= fleet {
		t.Errorf("a node may get %d connections, or %d from harsh callers; want %d, and more", fleet, harsh, fleetConnections)
	}
}

// scriptedHealth gives its answers in turn.
type scriptedHealth struct {
	Servers
	answers []bool
	asked   func()
}

func (s *scriptedHealth) Serving(context.Context, int) (serving, known bool) {
	s.asked()
	serving, s.answers = s.answers[0], s.answers[1:]
	return serving, true
}

func TestCallersReturnAfterTwoPassesInARow(t *testing.T) {
	t.Parallel()
	w := workload.Reference()
	w.Faults = []workload.Fault{{Do: workload.KillRegion, Target: "eu-north", ForSeconds: 1}}
	r := &run{Options: &Options{Progress: io.Discard}, timeline: newTimeline(w), origin: driver.Now() - time.Second}
	health := &scriptedHealth{answers: []bool{true, false, true, true, true}, asked: func() {
		if region := r.timeline.refuge(3, r.elapsed()); region != 2 {
			t.Errorf("the callers are in region %d while the balancer is still checking", region)
		}
	}}
	r.Servers = health
	r.timeline.outages[0].balanced.Store(true)
	if back := r.awaitServing(t.Context(), r.timeline.outages[0]); back == nil || len(health.answers) != 1 || r.timeline.refuge(3, r.elapsed()) != 3 {
		t.Errorf("the callers returned at %v, with the answers %v to come", back, health.answers)
	}
	if r.Harsh = true; r.balancer() != nil {
		t.Error("harsh callers wait for a balancer")
	}
}

func TestARegionServesIfMostOfItsNodesDo(t *testing.T) {
	for _, test := range []struct {
		passing []string // the check that each node passes
		others  string   // the answer to any other
		want    bool
	}{
		{[]string{"/servingz", "/servingz", ""}, "not yet", true},
		{[]string{"/servingz", "", ""}, "not yet", false},
		{[]string{"/readyz", "/readyz", "/readyz"}, "not yet", false},
		{[]string{"/readyz", "/readyz", "/readyz"}, "404 page not found", true},
	} {
		c := &cluster{manifest: &dev.Manifest{}, regions: []string{"eu"}}
		for _, path := range test.passing {
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != path {
					http.Error(w, test.others, http.StatusServiceUnavailable)
				}
			}))
			t.Cleanup(node.Close)
			c.manifest.Nodes = append(c.manifest.Nodes, dev.ManifestNode{Region: "eu", HTTP: strings.TrimPrefix(node.URL, "http://")})
		}
		if serving, known := c.Serving(t.Context(), 0); serving != test.want || !known {
			t.Errorf("with nodes that pass %q, serving is %v and known is %v", test.passing, serving, known)
		}
	}
}
