package results

import (
	"math"
	"slices"
)

// windowSeconds is the length of the window whose p99s are tracked.
const windowSeconds = 10

// A Report is the outcome of a run. Its waits include those that no limit
// applied to.
type Report struct {
	Pass     bool     `json:"pass"`
	Void     bool     `json:"void"` // the generator fell behind, so the figures mean little
	Failures []string `json:"failures"`

	Workload string  `json:"workload"`
	Users    int     `json:"users"`
	Rate     float64 `json:"rate"`
	Summary
	Regions     []RegionSummary `json:"regions"`
	Phases      []Summary       `json:"phases"`
	WorstWindow Window          `json:"worst_window"`
	Floods      []Flood         `json:"floods,omitempty"`
	Recoveries  []Recovery      `json:"recoveries,omitempty"`
	Aftermaths  []Aftermath     `json:"aftermaths,omitempty"` // two for each fault

	SafetyViolations int64 `json:"safety_violations"`
	Counts
	Lateness       Waits   `json:"lateness"`
	SentShare      float64 `json:"sent_share"`
	GeneratorCores float64 `json:"generator_cores"`
	Stolen         *Stolen `json:"stolen,omitempty"` // absent if the kernel does not say

	// These are absent if the servers could not be observed.
	ServerCores      float64      `json:"server_cores,omitempty"`
	OpsPerCoreSecond float64      `json:"ops_per_core_second,omitempty"`
	PeakRSSBytes     int64        `json:"peak_rss_bytes,omitempty"`
	PeakNodeRSSBytes int64        `json:"peak_node_rss_bytes,omitempty"`
	MovesPerTrip     *float64     `json:"moves_per_trip,omitempty"`
	HopsPerWrite     *float64     `json:"hops_per_write,omitempty"`
	ServerTotals     Totals       `json:"server_totals,omitempty"`
	PerOperation     Totals       `json:"per_operation,omitempty"`
	PerWrite         Totals       `json:"per_write,omitempty"`
	Stages           []Stages     `json:"stages,omitempty"`
	WriteWaits       []WriteWaits `json:"write_waits,omitempty"`

	Series []Point `json:"series"`
}

// A Summary describes the requests of some stretch or region.
type Summary struct {
	Seconds      float64 `json:"seconds"`
	OpsPerSecond float64 `json:"ops_per_second"` // answered reads and writes
	Reads        Waits   `json:"reads"`
	Writes       Waits   `json:"writes"`
	HomeWrites   Waits   `json:"home_writes"`
	AwayWrites   Waits   `json:"away_writes"`
	FirstWrites  Waits   `json:"first_writes"`
	Probes       Waits   `json:"probes"`
}

// A RegionSummary describes the requests made in one region.
type RegionSummary struct {
	Region string `json:"region"`
	Summary
	// HomeP99BeyondRoundTrip is what the p99 of home writes adds to the least that
	// they could take: a round trip to the nearest region.
	HomeP99BeyondRoundTrip Millis `json:"home_p99_beyond_round_trip_ms"`
}

// A Window holds the highest p99s of any ten consecutive seconds, and when those began.
type Window struct {
	FromSecond      int    `json:"from_s"`
	WriteP99        Millis `json:"write_p99_ms"`
	ReadsFromSecond int    `json:"reads_from_s"`
	ReadP99         Millis `json:"read_p99_ms"`
}

func (w *Window) raise(from int, readP99, writeP99 Millis) {
	if readP99 > w.ReadP99 {
		w.ReadsFromSecond, w.ReadP99 = from, readP99
	}
	if writeP99 > w.WriteP99 {
		w.FromSecond, w.WriteP99 = from, writeP99
	}
}

// Stolen is the CPU time that a hypervisor took from the generator's host.
type Stolen struct {
	Cores       float64 `json:"cores"`
	WorstSecond float64 `json:"worst_second_cores"`
}

// A Point describes one second.
type Point struct {
	Reads       Waits   `json:"reads"`
	Writes      Waits   `json:"writes"`
	ServerCores float64 `json:"server_cores,omitempty"`
	StolenCores float64 `json:"stolen_cores,omitempty"`
	RSSBytes    int64   `json:"rss_bytes,omitempty"`
}

// anyRegion selects the requests of all regions.
const anyRegion = -1

// summarize describes a region's requests under the conditions that match.
func (r *Recording) summarize(region int, seconds float64, match func(Condition) bool) Summary {
	var totals [classes]Histogram
	for _, group := range r.Groups {
		for class := range classes {
			for from := range group.Waits[class] {
				if match(group.Condition) && (region == anyRegion || region == from) {
					totals[class].Add(&group.Waits[class][from])
				}
			}
		}
	}
	writes := sum(&totals[HomeWrite], &totals[AwayWrite], &totals[FirstWrite])
	return Summary{
		Seconds:      seconds,
		OpsPerSecond: math.Round(float64(totals[Read].answered+writes.answered) / seconds),
		Reads:        totals[Read].Waits(),
		Writes:       writes.Waits(),
		HomeWrites:   totals[HomeWrite].Waits(),
		AwayWrites:   totals[AwayWrite].Waits(),
		FirstWrites:  totals[FirstWrite].Waits(),
		Probes:       totals[Probe].Waits(),
	}
}

// worstWindows returns the worst of all windows, and of the undisturbed ones.
// A shorter run is one window.
func (r *Recording) worstWindows() (worst, worstUndisturbed Window) {
	for from := 0; from == 0 || from+windowSeconds <= len(r.Seconds); from++ {
		seconds := r.Seconds[from:min(from+windowSeconds, len(r.Seconds))]
		var reads, writes Histogram
		for _, second := range seconds {
			reads.Add(&second.Reads)
			writes.Add(&second.Writes)
		}
		readP99, writeP99 := reads.Waits().P99, writes.Waits().P99
		worst.raise(from, readP99, writeP99)
		if !slices.ContainsFunc(seconds, func(s *Second) bool { return s.Disturbed }) {
			worstUndisturbed.raise(from, readP99, writeP99)
		}
	}
	return worst, worstUndisturbed
}

// Report summarises the recording, and judges it by its workload's limits.
func (r *Recording) Report() *Report {
	w, always := r.Workload, func(Condition) bool { return true }
	report := &Report{
		Workload: w.Name, Users: w.Users, Rate: r.Rate,
		Summary:        r.summarize(anyRegion, w.Seconds(), always),
		Recoveries:     r.Recoveries,
		Counts:         r.Counts,
		Lateness:       r.Lateness.Waits(),
		SentShare:      float64(r.Lateness.answered) / float64(max(r.Lateness.Count(), 1)),
		GeneratorCores: r.GeneratorCPUSeconds / w.Seconds(),
	}
	for region, name := range w.Regions {
		s := RegionSummary{Region: name, Summary: r.summarize(region, w.Seconds(), always)}
		if s.HomeWrites.Count > 0 {
			s.HomeP99BeyondRoundTrip = s.HomeWrites.P99 - Millis(w.NearestRTTMillis(region))
		}
		report.Regions = append(report.Regions, s)
	}
	for i, phase := range w.Phases {
		report.Phases = append(report.Phases, r.summarize(anyRegion, phase.Seconds, func(c Condition) bool { return c.Phase == i }))
	}
	for _, n := range r.Violations {
		report.SafetyViolations += n
	}
	for _, second := range r.Seconds {
		report.Series = append(report.Series, Point{Reads: second.Reads.Waits(), Writes: second.Writes.Waits()})
	}
	report.Floods, report.Aftermaths = r.floods(report.Series), r.aftermaths(report.Series)
	r.reportServers(report)
	r.reportStolen(report)
	var undisturbed Window
	report.WorstWindow, undisturbed = r.worstWindows()
	r.judge(report, undisturbed)
	return report
}

func (r *Recording) reportStolen(report *Report) {
	if len(r.Stolen) == 0 {
		return
	}
	report.Stolen = &Stolen{WorstSecond: slices.Max(r.Stolen)}
	for i, stolen := range r.Stolen {
		report.Stolen.Cores += stolen / report.Seconds
		if i < len(report.Series) {
			report.Series[i].StolenCores = math.Round(100*stolen) / 100
		}
	}
}

func (r *Recording) reportServers(report *Report) {
	var last Usage
	for i, usage := range r.Usage {
		if i < len(report.Series) {
			report.Series[i].ServerCores = math.Round(100*(usage.CPUSeconds-last.CPUSeconds)) / 100
			report.Series[i].RSSBytes = usage.RSSBytes
		}
		report.PeakRSSBytes = max(report.PeakRSSBytes, usage.RSSBytes)
		report.PeakNodeRSSBytes = max(report.PeakNodeRSSBytes, usage.NodeRSSBytes)
		last = usage
	}
	report.Stages, report.WriteWaits = r.Timings.stages(r.Workload.Regions, report.Seconds), r.WriteWaits
	if last.Unseen {
		return
	}
	report.ServerCores, report.ServerTotals = last.CPUSeconds/report.Seconds, r.Totals
	if !r.Complete() {
		return // the servers also worked for the other generators
	}
	if report.ServerCores > 0 {
		report.OpsPerCoreSecond = math.Round(report.OpsPerSecond / report.ServerCores)
	}
	report.PerOperation = r.Totals.per(report.OpsPerSecond * report.Seconds)
	report.PerWrite = r.Totals.per(float64(report.Writes.Count - report.Writes.Refused))
	if moves, known := r.Totals[Moves]; known && r.Trips > 0 {
		report.MovesPerTrip = new(moves / float64(r.Trips))
	}
	if hops, known := r.Totals[Hops]; known && report.Writes.Count > 0 {
		report.HopsPerWrite = new(hops / float64(report.Writes.Count))
	}
}
