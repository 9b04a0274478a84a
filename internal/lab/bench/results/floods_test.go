package results

import (
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

// recordFlood offers a load of 2 from second 2 to second 6. The store works at its
// capacity, in order, and queues the rest.
func recordFlood(capacity float64) *Recording {
	w := workload.Reference()
	w.ReadsPerWrite, w.Pass.FloodLoad, w.Pass.SettleSeconds, w.Pass.Incidents = 1, new(0.8), new(2.0), new(int64(0))
	w.Phases = []workload.Phase{{Seconds: 2}, {Seconds: 4, ReadLoad: 2, WriteLoad: 2, Flood: true}, {Seconds: 14}}
	recording := &Recording{Format: Format, Workload: w, Rate: 1000, Parts: []Part{{Count: 1}}}
	var samples []Sample
	for at, free := time.Duration(0), time.Duration(0); at < 20*time.Second; {
		free = max(free, at) + time.Duration(float64(time.Millisecond)/capacity)
		samples = append(samples, Sample{Scheduled: at, Wait: free - at, Class: Class(len(samples) % 2), Condition: Condition{Waived: true}})
		if at += 10 * time.Millisecond; at > 2*time.Second && at < 6*time.Second {
			at -= 9500 * time.Microsecond
		}
	}
	recorder := NewRecorder(recording, time.Now(), io.Discard)
	recorder.Submit(samples)
	recorder.Close()
	return recording
}

func TestAFloodIsJudgedByWhatItCompletesAndHowSoonItIsOver(t *testing.T) {
	for _, c := range []struct {
		capacity, settled float64
		failures          int
	}{{1.5, 2, 0}, {1, 5, 1}, {0.6, 12, 3}} {
		report := recordFlood(c.capacity).Report()
		f := report.Floods[0]
		if math.Abs(f.WriteLoad-c.capacity) > 0.02 || math.Abs(f.ReadLoad-c.capacity) > 0.02 || *f.SettledSeconds != c.settled || len(report.Failures) != c.failures {
			t.Errorf("at a capacity of %g: %+v, settled after %g s, failing %q", c.capacity, f, *f.SettledSeconds, report.Failures)
		}
	}
}

func TestAFloodsAdmittedAttemptsAreTimedWithoutTheirBackoff(t *testing.T) {
	recording := record(workload.Pass{}, func(*Sample) {})
	recording.Workload.Phases[0].Flood, recording.Workload.Pass.FloodReadP99Millis, recording.Workload.Pass.FloodWriteP99Millis = true, new(20.0), new(120.0)
	other := &Recording{Workload: recording.Workload}
	recorder := NewRecorder(other, time.Now(), io.Discard)
	recorder.Submit([]Sample{
		{Class: Read, Wait: 510 * time.Millisecond, Backoff: 500 * time.Millisecond},
		{Class: Read, Wait: Refused},
		{Class: HomeWrite, Wait: 130 * time.Millisecond},
		{Class: HomeWrite, Scheduled: 6 * time.Second, Wait: 8 * time.Millisecond},
	})
	recorder.Close()
	if err := recording.Merge(other); err != nil {
		t.Fatal(err)
	}
	report := recording.Report()
	if len(report.Failures) != 1 || !strings.Contains(report.Failures[0], "writes that phases[0] admitted") || !strings.Contains(report.Text(), "admitted: reads 10.0, writes 130.0; after its first 6 s, 0.0 and 8.0") {
		t.Errorf("got %s", report.Text())
	}
}

func TestIncidentsFailARun(t *testing.T) {
	recording := recordFlood(1.5)
	recording.Totals, recording.Unknown = Totals{Elections: 1, Takeovers: 2}, 4
	if failures := recording.Report().Failures; len(failures) != 1 || !strings.Contains(failures[0], "were 7 elections") {
		t.Errorf("got %q", failures)
	}
}

func TestAPlannedHandoverIsNoIncident(t *testing.T) {
	recording := recordFlood(1.5)
	recording.Totals = Totals{Elections: 9, Handovers: 9}
	if failures := recording.Report().Failures; len(failures) != 0 {
		t.Errorf("got %q", failures)
	}
}
