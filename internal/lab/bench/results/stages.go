package results

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// Durations is one of the histograms that a server keeps.
type Durations struct {
	Count   float64  `json:"count"`
	Seconds float64  `json:"seconds"` // their sum
	Buckets []Bucket `json:"buckets"`
}

// A Bucket counts the durations up to a bound, those of earlier buckets included.
type Bucket struct {
	Seconds float64 `json:"le"`
	Count   float64 `json:"count"`
}

// plus returns the sum of d and a multiple of a histogram with the same bounds.
func (d Durations) plus(factor float64, other Durations) Durations {
	sum := Durations{d.Count + factor*other.Count, d.Seconds + factor*other.Seconds, slices.Clone(d.Buckets)}
	for i, b := range other.Buckets {
		if i == len(sum.Buckets) {
			sum.Buckets = append(sum.Buckets, Bucket{Seconds: b.Seconds})
		}
		sum.Buckets[i].Count += factor * b.Count
	}
	return sum
}

// quantile takes the durations in a bucket to be spread evenly, so that of 1 is a bound.
func (d Durations) quantile(q float64) Millis {
	var below Bucket
	for _, b := range d.Buckets {
		if rank := q * d.Count; b.Count >= rank && b.Count > 0 {
			return Millis(1e3 * (below.Seconds + (b.Seconds-below.Seconds)*(rank-below.Count)/(b.Count-below.Count)))
		}
		below = b
	}
	return Millis(math.Inf(1))
}

// The names of the histograms, beside those of the stages.
const (
	SyncTimes   = "log_sync"
	ReactorPass = "reactor_pass"
)

// stageRows are the histograms that are printed, in order.
var stageRows = []struct{ name, label string }{
	{"home_beat", "the home's beat"},
	{"home_commit", "the home's commit"},
	{"abroad", "abroad, less the round trip"},
	{"partner_beat", "  the partner's beat"},
	{"partner_commit", "  the partner's commit"},
	{SyncTimes, "a sync of the log"},
	{ReactorPass, "a pass of the reactor"},
}

// NodeTimings are one node's histograms, by name.
type NodeTimings struct {
	Region     string               `json:"region"`
	Histograms map[string]Durations `json:"histograms"`
}

// Timings are those of each node, by its name.
type Timings map[string]NodeTimings

// Since returns what was timed after an earlier reading. Of a node that has restarted, that is all.
func (t Timings) Since(before Timings) Timings {
	growth := Timings{}
	for node, now := range t {
		growth[node] = NodeTimings{now.Region, maps.Clone(now.Histograms)}
		for name, from := range before[node].Histograms {
			if to := now.Histograms[name]; to.Count >= from.Count {
				growth[node].Histograms[name] = to.plus(-1, from)
			}
		}
	}
	return growth
}

// A Spread summarizes a histogram. Longest is the upper bound of a bucket.
type Spread struct {
	Count   int64  `json:"count"`
	Mean    Millis `json:"mean_ms"`
	P99     Millis `json:"p99_ms"`
	Longest Millis `json:"longest_ms"`
}

// Stages say where some nodes' time went.
type Stages struct {
	Region  string            `json:"region"` // or "all"
	Spreads map[string]Spread `json:"stages"`
	// The share of the time for which their reactors were busy: on average, and the busiest.
	ReactorBusy    float64 `json:"reactor_busy"`
	BusiestReactor float64 `json:"busiest_reactor"`
}

const allRegions = "all"

// stages returns those of all nodes, and then of each region's.
func (t Timings) stages(regions []string, seconds float64) (all []Stages) {
	for i, region := range slices.Concat([]string{allRegions}, regions) {
		s, sums, nodes := Stages{Region: region, Spreads: map[string]Spread{}}, map[string]Durations{}, 0.0
		for _, node := range t {
			if i == 0 || node.Region == region {
				for name, d := range node.Histograms {
					sums[name] = sums[name].plus(1, d)
				}
				nodes, s.BusiestReactor = nodes+1, max(s.BusiestReactor, node.Histograms[ReactorPass].Seconds/seconds)
			}
		}
		for name, d := range sums {
			if d.Count > 0 {
				s.Spreads[name] = Spread{int64(d.Count), Millis(1e3 * d.Seconds / d.Count), d.quantile(0.99), d.quantile(1)}
			}
		}
		if len(s.Spreads) > 0 {
			s.ReactorBusy = sums[ReactorPass].Seconds / seconds / nodes
			all = append(all, s)
		}
	}
	return all
}

func (r *Report) printStages(p *page) {
	if len(r.Stages) == 0 {
		return
	}
	row := func(label string, cell func(Stages) string) { printColumns(p, label, r.Stages, cell) }
	all := r.Stages[0].Spreads
	row("mean / p99 ms, timed in", func(s Stages) string { return s.Region })
	for _, stage := range stageRows {
		if all[stage.name].Count > 0 {
			row(stage.label, func(s Stages) string {
				return fmt.Sprint(s.Spreads[stage.name].Mean, " / ", s.Spreads[stage.name].P99)
			})
		}
		if stage.name == "partner_commit" && all["abroad"].Count > 0 {
			p.line("%-28s %12s", "  out, back and applying", all["abroad"].Mean-all["partner_beat"].Mean-all["partner_commit"].Mean)
		}
	}
	if all[ReactorPass].Count > 0 {
		row("  the longest, at most", func(s Stages) string { return s.Spreads[ReactorPass].Longest.String() })
		row("  busy: mean / busiest node", func(s Stages) string {
			return fmt.Sprintf("%.0f%% / %.0f%%", 100*s.ReactorBusy, 100*s.BusiestReactor)
		})
	}
	p.line("")
}
