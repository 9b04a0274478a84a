package machine

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

func TestProbeTimesEverythingAndLeavesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer Echo(listener)()
	dir := t.TempDir()
	report, err := Probe(t.Context(), Options{Duration: 2 * time.Second, Dir: dir, Peers: []Peer{{listener.Addr().String(), 60 * time.Millisecond}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, timing := range report.Timings {
		if timing.Count == 0 {
			t.Errorf("%s was not timed", timing.Name)
		}
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 || report.Timings[2].Limit != 65 || report.HashMicros[0] == 0 {
		t.Errorf("left %v, and found:\n%s", left, report)
	}
}

func TestEachLimitVoidsARun(t *testing.T) {
	for want, report := range map[string]Report{
		"":          {Timings: []Timing{{"a sync", results.Waits{P99: 5, P999: 55}, 5}}, HashMicros: [2]float64{100, 150}},
		"p99 of":    {Timings: []Timing{{"a sync", results.Waits{P99: 6, P999: 6}, 5}}},
		"p99.9 of":  {Timings: []Timing{{"a sync", results.Waits{P99: 1, P999: 56}, 5}}},
		"processor": {HashMicros: [2]float64{100, 151}},
	} {
		if got := strings.Join(report.Faults(), "; "); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
