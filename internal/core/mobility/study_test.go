package mobility

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

// variant returns the reference workload at 110,000 operations a second, changed.
func variant(name string, change func(*scenario)) scenario {
	s := scenario{
		Workload: workload.Reference(), name: name,
		rate: 110_000, shards: 6, warmup: 100 * time.Second, duration: 300 * time.Second,
	}
	change(&s)
	return s
}

func onMap(rtts ...[]float64) func(*scenario) {
	return func(s *scenario) { s.Regions, s.RTTMillis = make([]string, len(rtts)), rtts }
}

func scenarios() []scenario {
	return []scenario{
		variant("reference", func(*scenario) {}),
		variant("few-users", func(s *scenario) { s.Users = 100_000 }),
		variant("tenfold", func(s *scenario) { s.rate, s.Users, s.duration = 1_100_000, 10_000_000, time.Minute }),
		variant("tenfold-few-users", func(s *scenario) { s.rate, s.duration = 1_100_000, time.Minute }),
		variant("short-trips", func(s *scenario) { s.Travel.VisitsPerTrip = 1 }),
		variant("short-visits", func(s *scenario) { s.Travel.VisitsPerTrip, s.VisitOps = 2, 11 }),
		variant("shared", func(s *scenario) { s.Travel.TwoRegionShare = 0.3 }),
		variant("new-users", func(s *scenario) { s.NewUserShare = 0.05 }),
		variant("untagged", func(s *scenario) { s.untagged = true }),
		variant("write-heavy", func(s *scenario) { s.ReadsPerWrite = 1 }),
		variant("plain-probes", func(s *scenario) { s.plainProbes = true }),
		variant("elections", func(s *scenario) { s.electionInterval = 30 * time.Second }),
		variant("export", func(s *scenario) { s.exportRate = 5000 }),
		variant("three-regions", onMap([]float64{0, 20, 75}, []float64{20, 0, 90}, []float64{75, 90, 0})),
		variant("three-continents", onMap(
			[]float64{0, 25, 90, 100, 170, 200}, []float64{25, 0, 110, 120, 150, 180},
			[]float64{90, 110, 0, 20, 230, 170}, []float64{100, 120, 20, 0, 240, 160},
			[]float64{170, 150, 230, 240, 0, 65}, []float64{200, 180, 170, 160, 65, 0})),
		variant("as-measured", func(s *scenario) {
			s.rate, s.Users, s.shards, s.warmup, s.duration = 220_000, 2_000_000, 6, 10*time.Second, 40*time.Second
		}),
	}
}

// BenchmarkStudy reports what the model makes of each scenario.
func BenchmarkStudy(b *testing.B) {
	for _, s := range scenarios() {
		b.Run(s.name, func(b *testing.B) {
			var t tally
			for b.Loop() {
				t = play(s)
			}
			b.ReportMetric(100*t.slow/t.writes, "%slow")
			b.ReportMetric(100*t.hops/t.writes, "hops/100writes")
			b.ReportMetric(t.moves/t.trips, "moves/trip")
			b.ReportMetric(t.moves/s.duration.Seconds(), "moves/s")
			b.ReportMetric(t.asks/s.duration.Seconds(), "asks/s")
		})
	}
}
