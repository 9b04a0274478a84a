package results

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

const (
	// minSentShare is how much of its schedule a generator must have sent.
	minSentShare = 0.99
	// RebuildLimit is how long a wiped region may take to come back.
	RebuildLimit = 240 * time.Second
)

// A verdict collects the limits that a run broke.
type verdict struct {
	failures []string
	scope    string // which part of the run is being judged
}

func (v *verdict) fail(format string, args ...any) {
	v.failures = append(v.failures, v.scope+fmt.Sprintf(format, args...))
}

func (v *verdict) p99(what string, p99 Millis, limit *float64) {
	if limit != nil && float64(p99) > *limit {
		v.fail("the p99 of %s is %s ms, over the limit of %g", what, p99, *limit)
	}
}

func (v *verdict) refusals(what string, waits Waits, limit *float64) {
	if limit != nil && float64(waits.Refused) > *limit*float64(waits.Count) {
		v.fail("%d of %d %s were refused, over the limit of %g%%", waits.Refused, waits.Count, what, 100**limit)
	}
}

func (r *Recording) judge(report *Report, worstUndisturbed Window) {
	v, pass := verdict{failures: []string{}}, r.Workload.Pass
	if report.Void = report.SentShare < minSentShare; report.Void {
		v.fail("the run is void: the generator sent only %.1f%% of its schedule", 100*report.SentShare)
	}
	if limit := pass.SafetyViolations; limit != nil {
		if report.SafetyViolations > *limit {
			v.fail("%d answers were wrong", report.SafetyViolations)
		}
		if r.Unaudited > 0 {
			v.fail("%d reads of the final audit were never answered", r.Unaudited)
		}
	}
	v.p99(fmt.Sprintf("the writes in the %d s from second %d", windowSeconds, worstUndisturbed.FromSecond),
		worstUndisturbed.WriteP99, pass.WindowWriteP99Millis)
	if pass.RecoverSeconds != nil {
		for _, recovery := range r.Recoveries {
			v.recovery(recovery, *pass.RecoverSeconds)
		}
	}
	for _, flood := range report.Floods {
		r.judgeFlood(&v, flood)
	}
	for _, aftermath := range report.Aftermaths {
		r.judgeAftermath(&v, aftermath)
	}
	incidents := r.Unknown + int64(max(r.Totals[Elections]-r.Totals[Handovers], 0)+r.Totals[Takeovers])
	if limit := pass.Incidents; limit != nil && incidents > *limit {
		v.fail("there were %d elections, takeovers and unknown outcomes, over the limit of %d", incidents, *limit)
	}
	for phase := range r.Workload.Phases {
		r.judgePhase(&v, phase)
	}
	report.Failures, report.Pass = v.failures, len(v.failures) == 0
}

func (v *verdict) recovery(r Recovery, limit float64) {
	check := func(edge string, seconds *float64) {
		if seconds == nil || *seconds > limit {
			v.fail("%s %s: writable %s after it %s, over the limit of %g s", r.Do, r.Target, showSeconds(seconds), edge, limit)
		}
	}
	if r.Do != workload.CapLink { // limits are waived for as long as a cap lasts
		check("began", r.WritableSeconds)
	}
	check("ended", r.WritableAgainSeconds)
	if r.Do == workload.WipeRegion && r.ReadySeconds == nil {
		v.fail("%s was not rebuilt within %v", r.Target, RebuildLimit)
	}
}

func (r *Recording) judgePhase(v *verdict, phase int) {
	w, pass := r.Workload, r.Workload.Pass
	if len(w.Phases) > 1 {
		v.scope = fmt.Sprintf("phases[%d]: ", phase)
	}
	seconds := w.Phases[phase].Seconds
	all := r.summarize(anyRegion, seconds, func(c Condition) bool { return c.Phase == phase && !c.Waived })
	v.p99("reads", all.Reads.P99, pass.ReadP99Millis)
	v.refusals("reads", all.Reads, pass.RefusedShare)
	v.refusals("writes", all.Writes, pass.RefusedShare)
	v.refusals("probes", all.Probes, pass.RefusedShare)

	under := func(region int, condition Condition) Summary {
		return r.summarize(region, seconds, func(c Condition) bool { return c == condition })
	}
	usual := under(anyRegion, Condition{Phase: phase})
	v.p99("writes", usual.Writes.P99, pass.WriteP99Millis)
	v.p99("away writes", usual.AwayWrites.P99, pass.AwayWriteP99Millis)
	v.p99("first writes", usual.FirstWrites.P99, pass.FirstWriteP99Millis)
	for region, limit := range pass.HomeWriteP99Millis {
		v.p99("home writes in "+w.Regions[region], under(region, Condition{Phase: phase}).HomeWrites.P99, limit)
	}
	for _, group := range r.Groups {
		if group.Phase != phase || group.Waived || group.Degraded == 0 {
			continue
		}
		for region, name := range w.Regions {
			v.p99("home writes in "+name+" during a fault", group.Waits[HomeWrite][region].Waits().P99, degradedLimit(w, group.Degraded, region))
		}
	}
}

// degradedLimit returns the most lenient of the limits that a set of faults
// puts on a region.
func degradedLimit(w *workload.Workload, faults uint64, region int) *float64 {
	var limit float64
	for i, fault := range w.Faults {
		if limits := w.Pass.DegradedHomeWriteP99Millis[fault.Target]; faults&(1<<i) != 0 && limits != nil {
			if limits[region] == nil {
				return nil
			}
			limit = max(limit, *limits[region])
		}
	}
	return &limit
}
