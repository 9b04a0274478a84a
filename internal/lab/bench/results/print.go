package results

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const mebibyte = 1 << 20

// Print writes the report for people, and then as one line of JSON.
func (r *Report) Print(out io.Writer) error {
	if _, err := io.WriteString(out, r.Text()); err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(r)
}

// Text returns the report for people.
func (r *Report) Text() string {
	var text page
	text.line("\n%s: %d users, %.0f operations a second answered over %g s\n", r.Workload, r.Users, r.OpsPerSecond, r.Seconds)
	r.printWaits(&text)
	r.printChecks(&text)
	r.printEvents(&text)
	r.printWork(&text)
	r.printStages(&text)
	r.printWriteWaits(&text)
	r.printCosts(&text)
	for _, failure := range r.Failures {
		text.line("FAIL: %s", failure)
	}
	if r.Pass {
		text.line("PASS")
	}
	r.printSummary(&text)
	return text.String()
}

type page struct{ strings.Builder }

func (p *page) line(format string, args ...any) { fmt.Fprintf(&p.Builder, format+"\n", args...) }

func (p *page) row(name string, w Waits) {
	if w.Count > 0 {
		p.line("%-28s %12d %9d %9s %9s %9s", name, w.Count, w.Refused, w.P50, w.P99, w.P999)
	}
}

func (r *Report) printWaits(p *page) {
	p.line("%-28s %12s %9s %9s %9s %9s", "", "count", "refused", "p50 ms", "p99 ms", "p99.9 ms")
	p.row("reads", r.Reads)
	p.row("writes", r.Writes)
	p.row("  at home", r.HomeWrites)
	p.row("  away", r.AwayWrites)
	p.row("  a new user's first", r.FirstWrites)
	p.row("probes", r.Probes)
	for _, region := range r.Regions {
		p.row(region.Region+" reads", region.Reads)
		p.row(region.Region+" writes", region.Writes)
		p.row("  at home", region.HomeWrites)
	}
	for i, phase := range r.Phases {
		if len(r.Phases) > 1 {
			p.row(fmt.Sprintf("phases[%d] reads", i), phase.Reads)
			p.row(fmt.Sprintf("phases[%d] writes", i), phase.Writes)
		}
	}
	p.line("\nworst %d s       write p99 %s ms, from second %d; read p99 %s ms, from second %d",
		windowSeconds, r.WorstWindow.WriteP99, r.WorstWindow.FromSecond, r.WorstWindow.ReadP99, r.WorstWindow.ReadsFromSecond)
	var beyond []string
	for _, region := range r.Regions {
		if region.HomeWrites.Count > 0 {
			beyond = append(beyond, region.Region+" "+region.HomeP99BeyondRoundTrip.String())
		}
	}
	p.line("home write p99   ms beyond the nearest round trip: %s", strings.Join(beyond, ", "))
	for i, phase := range r.Phases {
		if len(r.Phases) > 1 {
			p.line("%-16s %.0f operations a second answered", fmt.Sprintf("phases[%d]", i), phase.OpsPerSecond)
		}
	}
}

func (r *Report) printChecks(p *page) {
	for _, f := range r.Floods {
		p.line("flood            phases[%d] completed %.0f a second, a load of %.2f in reads and %.2f in writes; within the limits %s after it ended",
			f.Phase, f.OpsPerSecond, f.ReadLoad, f.WriteLoad, showSeconds(f.SettledSeconds))
	}
	for _, f := range r.Recoveries {
		p.line("fault            %s %s: writable %s after it began and %s after it ended; all nodes ready %s after it ended",
			f.Do, f.Target, showSeconds(f.WritableSeconds), showSeconds(f.WritableAgainSeconds), showSeconds(f.ReadySeconds))
		if f.CallersBackSeconds != nil {
			p.line("                 its callers returned %s after it ended", showSeconds(f.CallersBackSeconds))
		}
	}
	p.line("wrong answers    %d, with %d reads in the final audit", r.SafetyViolations, r.Audited)
	p.counts(r.Violations)
	p.line("retries          %d", r.Retries)
	p.counts(r.Causes)
}

func (p *page) counts(counts map[string]int64) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		p.line("  %12d   %q", counts[name], name)
	}
}

func (r *Report) printEvents(p *page) {
	events := []string{fmt.Sprint(r.Unknown, " attempts of unknown outcome")}
	for _, counter := range eventCounters {
		if total, known := r.ServerTotals[counter]; known {
			events = append(events, fmt.Sprintf("%.0f %s", total, counter))
		}
	}
	p.line("events           %s", strings.Join(events, ", "))
}

func (r *Report) printWork(p *page) {
	if len(r.PerOperation) == 0 {
		return
	}
	perSecond := r.ServerTotals.per(r.Seconds)
	p.line("\n%-28s %12s %14s %14s", "all servers", "a second", "an operation", "a write")
	for _, counter := range workCounters {
		if perOperation, known := r.PerOperation[counter]; known {
			p.line("%-28s %12.0f %14.3f %14.2f", counter, perSecond[counter], perOperation, r.PerWrite[counter])
		}
	}
	p.line("")
}

func (r *Report) printCosts(p *page) {
	if r.MovesPerTrip != nil {
		p.line("moves            %.2f a trip, over %d trips", *r.MovesPerTrip, r.Trips)
	}
	if r.HopsPerWrite != nil {
		p.line("forwarding       %.4f hops between regions a write", *r.HopsPerWrite)
	}
	p.line("generator        %.1f cores; sent %.2f%% of its schedule, late by %s ms at p99",
		r.GeneratorCores, 100*r.SentShare, r.Lateness.P99)
	if r.OpsPerCoreSecond > 0 {
		p.line("servers          %.1f cores; %.0f operations a core-second; peak memory %d MiB in all, %d MiB in one",
			r.ServerCores, r.OpsPerCoreSecond, r.PeakRSSBytes/mebibyte, r.PeakNodeRSSBytes/mebibyte)
	}
}

// printSummary repeats the figures by which runs are compared, on lines that grep can pick out.
func (r *Report) printSummary(p *page) {
	verdict, servers, stolen := "passed", "servers unknown", "unknown"
	if !r.Pass {
		verdict = "failed"
	}
	if r.OpsPerCoreSecond > 0 {
		servers = fmt.Sprintf("servers %.1f (%.0f operations a core)", r.ServerCores, r.OpsPerCoreSecond)
	}
	if r.Stolen != nil {
		stolen = fmt.Sprintf("%.2f (%.2f in the worst second)", r.Stolen.Cores, r.Stolen.WorstSecond)
	}
	share := func(w Waits) float64 { return 100 * float64(w.Refused) / float64(max(w.Count, 1)) }
	p.line("\nsummary  %s %s: %.0f operations a second for %g s, %d wrong answers", r.Workload, verdict, r.OpsPerSecond, r.Seconds, r.SafetyViolations)
	p.line("summary  p99 ms: reads %s, writes %s, writes in the worst %[3]d s %[4]s, reads in the worst %[3]d s %[5]s, sent late %s",
		r.Reads.P99, r.Writes.P99, windowSeconds, r.WorstWindow.WriteP99, r.WorstWindow.ReadP99, r.Lateness.P99)
	p.line("summary  refused: %d reads (%.3f%%), %d writes (%.3f%%); %d retries",
		r.Reads.Refused, share(r.Reads), r.Writes.Refused, share(r.Writes), r.Retries)
	p.line("summary  cores: %s, generator %.1f, stolen %s", servers, r.GeneratorCores, stolen)
	for _, f := range r.Floods {
		p.line("summary  flood: a load of %.2f in reads and %.2f in writes was served; p99 ms of those admitted: reads %s, writes %s; after its first %d s, %s and %s",
			f.ReadLoad, f.WriteLoad, f.AdmittedReads.P99, f.AdmittedWrites.P99, onsetSeconds, f.LaterReads.P99, f.LaterWrites.P99)
	}
	for i, f := range r.Recoveries[:min(len(r.Recoveries), len(r.Aftermaths)/2)] {
		for edge, writable := range []*float64{f.WritableSeconds, f.WritableAgainSeconds} {
			a := r.Aftermaths[2*i+edge]
			p.line("summary  %s: writable in %s; %d refused, none after %.0f s; p99 ms of the worst second: reads %s, and once recovered %s, writes %s",
				a.edge(), showSeconds(writable), a.Refused, a.RefusedUntilSeconds, a.ReadP99, a.RecoveredReadP99, a.RecoveredWriteP99)
		}
	}
}

func showSeconds(seconds *float64) string {
	if seconds == nil {
		return "never"
	}
	return fmt.Sprintf("%.2f s", *seconds)
}
