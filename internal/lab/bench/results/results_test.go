package results

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

// record makes a 20 s recording in which every class of request is quick, in
// every region, until change says otherwise.
func record(pass workload.Pass, change func(*Sample)) *Recording {
	w := workload.Reference()
	w.Phases[0].Seconds, w.Pass = 20, pass
	w.Faults = []workload.Fault{{Do: workload.WipeRegion, Target: "eu-north", AtSeconds: 1, ForSeconds: 1}}
	recording := &Recording{Format: Format, Workload: w, Parts: []Part{{Count: 1}}}
	var samples []Sample
	for i := range 4000 {
		s := Sample{Scheduled: time.Duration(i) * 5 * time.Millisecond, Wait: time.Millisecond, Class: Class(i % int(classes)), Region: uint8(i % 4)}
		change(&s)
		samples = append(samples, s)
	}
	recorder := NewRecorder(recording, time.Now(), io.Discard)
	recorder.Submit(samples)
	recorder.Close()
	return recording
}

func TestEveryLimitActs(t *testing.T) {
	limit := new(10.0)
	slow := func(class Class) func(*Sample) {
		return func(s *Sample) {
			if s.Class == class && s.Region == 2 {
				s.Wait = 11 * time.Millisecond
			}
		}
	}
	refuse := func(class Class) func(*Sample) {
		return func(s *Sample) {
			if s.Class == class && s.Region == 2 {
				s.Wait = Refused
			}
		}
	}
	degraded := workload.Pass{DegradedHomeWriteP99Millis: map[string][]*float64{"eu-north": {nil, nil, limit, nil}}}
	for _, c := range []struct {
		pass   workload.Pass
		change func(*Sample)
		want   string
	}{
		{workload.Pass{ReadP99Millis: limit}, slow(Read), "p99 of reads"},
		{workload.Pass{WriteP99Millis: limit}, slow(AwayWrite), "p99 of writes"},
		{workload.Pass{WriteP99Millis: limit}, refuse(HomeWrite), "is ∞ ms"},
		{workload.Pass{WindowWriteP99Millis: limit}, slow(HomeWrite), "10 s from second"},
		{workload.Pass{AwayWriteP99Millis: limit}, slow(AwayWrite), "away writes"},
		{workload.Pass{FirstWriteP99Millis: limit}, slow(FirstWrite), "first writes"},
		{workload.Pass{HomeWriteP99Millis: []*float64{new(5.0), nil, new(10.0), new(5.0)}}, slow(HomeWrite), "home writes in eu-west"},
		{workload.Pass{RefusedShare: new(0.1)}, refuse(Read), "reads were refused"},
		{workload.Pass{RefusedShare: new(0.01)}, refuse(FirstWrite), "writes were refused"},
		{workload.Pass{RefusedShare: new(0.1)}, refuse(Probe), "probes were refused"},
		{degraded, func(s *Sample) { s.Condition.Degraded = 1; slow(HomeWrite)(s) }, "eu-west during a fault"},
	} {
		if failures := record(c.pass, c.change).Report().Failures; len(failures) != 1 || !strings.Contains(failures[0], c.want) {
			t.Errorf("got %q, want one failure about %q", failures, c.want)
		}
		waived := func(s *Sample) { c.change(s); s.Condition = Condition{Waived: true} }
		for _, change := range []func(*Sample){func(*Sample) {}, waived} {
			if report := record(c.pass, change).Report(); !report.Pass {
				t.Errorf("%q: a quick or waived run failed with %q", c.want, report.Failures)
			}
		}
	}
}

func TestVerdictsBeyondWaits(t *testing.T) {
	recovery := Recovery{Fault: workload.Fault{Do: workload.WipeRegion}, WritableSeconds: new(1.0), WritableAgainSeconds: new(1.0), ReadySeconds: new(9.0)}
	for want, change := range map[string]func(*Recording){
		"void": func(r *Recording) {
			for range 100 {
				r.Lateness.Record(Refused)
			}
		},
		"answers were wrong":       func(r *Recording) { r.Violate("stale") },
		"final audit":              func(r *Recording) { r.Unaudited++ },
		"writable 3.50 s after it": func(r *Recording) { r.Recoveries[0].WritableSeconds = new(3.5) },
		"never after it ended":     func(r *Recording) { r.Recoveries[0].WritableAgainSeconds = nil },
		"not rebuilt":              func(r *Recording) { r.Recoveries[0].ReadySeconds = nil },
	} {
		recording := record(workload.Pass{SafetyViolations: new(int64(0)), RecoverSeconds: new(3.0)}, func(*Sample) {})
		recording.Recoveries = []Recovery{recovery}
		change(recording)
		if failures := recording.Report().Failures; len(failures) != 1 || !strings.Contains(failures[0], want) {
			t.Errorf("got %q, want one failure about %q", failures, want)
		}
	}
}

func TestMergedPercentilesAreNotAverages(t *testing.T) {
	var quick, slow Histogram
	for range 985 {
		quick.Record(time.Millisecond)
	}
	for range 10 {
		slow.Record(100 * time.Millisecond)
	}
	for range 5 {
		slow.Record(Refused)
	}
	data, _ := json.Marshal(slow)
	if err := json.Unmarshal(data, &slow); err != nil {
		t.Fatal(err)
	}
	got := sum(&quick, &slow).Waits()
	if math.Abs(float64(got.P50)-1) > 0.01 || math.Abs(float64(got.P99)-100) > 0.1 || !math.IsInf(float64(got.P999), 1) {
		t.Fatalf("got %+v", got)
	}
}

func TestLastLineIsJSON(t *testing.T) {
	var out bytes.Buffer
	if err := record(workload.Pass{ReadP99Millis: new(1.0)}, func(s *Sample) { s.Wait = Refused }).Report().Print(&out); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	var report struct {
		Pass   bool
		Series []struct{ Reads struct{ Refused int } }
	}
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &report); err != nil || report.Pass || len(report.Series) != 20 || report.Series[19].Reads.Refused != 40 {
		t.Fatalf("got %+v, %v", report, err)
	}
}

func FuzzParse(f *testing.F) {
	data, _ := json.Marshal(record(workload.Pass{}, func(s *Sample) { s.Scheduled = 0 }))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if recording, err := Parse(data); err == nil {
			if err := recording.Report().Print(io.Discard); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestServersThatDroppedOutOfSightHaveNoCost(t *testing.T) {
	recording := record(workload.Pass{}, func(*Sample) {})
	recording.Usage = []Usage{{CPUSeconds: 1}, {CPUSeconds: 2}}
	if recording.Report().OpsPerCoreSecond == 0 {
		t.Fatal("servers that were observed have no cost")
	}
	recording.Usage[1] = Usage{CPUSeconds: 1, Unseen: true}
	if got := recording.Report().OpsPerCoreSecond; got != 0 {
		t.Fatalf("part of their CPU time gave %v operations a core-second", got)
	}
}

func TestSummaryEndsTheReport(t *testing.T) {
	recording := record(workload.Pass{}, func(s *Sample) {
		if s.Class == HomeWrite && s.Scheduled > 15*time.Second {
			s.Wait = 90 * time.Millisecond
		}
		if s.Class == Read && s.Scheduled < 150*time.Millisecond {
			s.Wait = 7 * time.Millisecond
		}
		if s.Scheduled == 0 {
			s.Wait = Refused
		}
	})
	recording.Stolen, recording.GeneratorCPUSeconds, recording.Usage = []float64{0, 1, 3}, 30, []Usage{{CPUSeconds: 40}}
	other := &Recording{Workload: recording.Workload, Stolen: []float64{2, 1}}
	if err := recording.Merge(other); err != nil {
		t.Fatal(err)
	}
	_, summary, _ := strings.Cut(recording.Report().Text(), "\nsummary")
	for _, want := range []string{
		"160 operations a second", "reads 1.0", "writes in the worst 10 s 90.", "reads in the worst 10 s 7.0", "1 reads (0.125%)", "servers 2.0 (80 operations a core), generator 1.5, stolen 0.30 (3.00 in the worst second)\n",
	} {
		if !strings.Contains(summary, want) || strings.Count(summary, "\n") != 4 {
			t.Errorf("want four lines with %q, got:\n%s", want, summary)
		}
	}
}
