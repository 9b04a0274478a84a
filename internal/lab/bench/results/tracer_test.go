package results

import (
	"maps"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/stages"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// One write in a hundred is slow on its way out. Others have a longer beat, which a p99 of each stage would blame too.
func TestTheSlowestWritesAreSplitWhole(t *testing.T) {
	const writes, ms = 1000, time.Millisecond
	tracer := NewTracer(workload.Reference())
	for i := range time.Duration(writes) {
		beat, lost := ms, 0*ms
		switch i % 100 {
		case 7:
			lost = 40 * ms
		case 8, 9:
			beat = 11 * ms
		}
		var home, partner []stages.Event
		at := time.Hour + i*200*ms
		for step, after := range [...]time.Duration{0, beat, 2 * ms, 29*ms + lost, ms, 3 * ms, 32 * ms} {
			at += after
			e := stages.Event{At: at, Position: lane.Position(i + 1), Step: stages.Step(step)}
			if e.Step < stages.Received || e.Step == stages.Applied {
				home = append(home, e)
			} else {
				e.Region = 1
				again := e
				again.At += 50 * ms
				partner = append(partner, again, e)
			}
		}
		tracer.Take(home)
		tracer.Take(partner)
	}
	waits := tracer.Close()
	if len(waits) != 2 || waits[1].Region != "us-west" || waits[0].Count != writes || waits[0].P99 != 108 {
		t.Fatalf("got %+v", waits)
	}
	want := Split{"whole": 108, "home_beat": 1, "round_trip": 60, "way_out": 41, "partner_beat": 1, "partner_commit": 3, "way_back": 2, "home_commit": 2}
	if got := waits[0]; !maps.Equal(got.Slowest, want) || got.All["home_beat"] != 1.2 {
		t.Errorf("got %+v, want the slowest to be %v", got, want)
	}
}
