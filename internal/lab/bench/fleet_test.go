package bench

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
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
	answers []float64
	asked   func()
}

func (s *scriptedHealth) Serving(context.Context, int) (serving float64, known bool) {
	s.asked()
	serving, s.answers = s.answers[0], s.answers[1:]
	return serving, true
}

func TestCallersReturnAfterTwoPassesInARow(t *testing.T) {
	t.Parallel()
	w := workload.Reference()
	w.Faults = []workload.Fault{{Do: workload.KillRegion, Target: "eu-north", ForSeconds: 1}}
	r := &run{Options: &Options{Progress: io.Discard}, timeline: newTimeline(w), origin: driver.Now() - time.Second}
	wantBack := []int{0, 0, 0, 0, 50}
	health := &scriptedHealth{answers: []float64{1, 0, 1.0 / 3, 1, 1, 1}, asked: func() {
		back := 0
		for slot := range topology.Slot(100) {
			if r.timeline.refugeOf(&user{slot: slot}, 3, r.elapsed()) != 2 {
				back++
			}
		}
		if back != wantBack[0] {
			t.Errorf("%d%% of the callers are back while the balancer is still checking, not %d%%", back, wantBack[0])
		}
		wantBack = wantBack[1:]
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

func TestARegionServesAsFarAsItsNodesDo(t *testing.T) {
	for _, test := range []struct {
		passing []string // the check that each node passes
		others  string   // the answer to any other
		want    float64
	}{
		{[]string{"/servingz", "/servingz", ""}, "not yet", 2.0 / 3},
		{[]string{"/servingz", "", ""}, "not yet", 1.0 / 3},
		{[]string{"/readyz", "/readyz", "/readyz"}, "not yet", 0},
		{[]string{"/readyz", "/readyz", "/readyz"}, "404 page not found", 1},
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
