package results

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// settledSeconds is how many seconds in a row must be within the limits before a
// flood counts as over.
const settledSeconds = 3

// onsetSeconds are those at the start of a flood that the later waits leave out.
const onsetSeconds = 6

// Completed counts the requests that were answered during a phase, whenever they
// were scheduled.
type Completed struct {
	Reads  int64 `json:"reads"`
	Writes int64 `json:"writes"`
	// In a flood, these hold the waits of the attempts that were answered, without the refused ones before them:
	// in its first onsetSeconds, and later.
	AdmittedReads  [2]Histogram `json:"admitted_reads,omitzero"`
	AdmittedWrites [2]Histogram `json:"admitted_writes,omitzero"`
}

func (c *Completed) add(other *Completed) {
	c.Reads, c.Writes = c.Reads+other.Reads, c.Writes+other.Writes
	for i := range c.AdmittedReads {
		c.AdmittedReads[i].Add(&other.AdmittedReads[i])
		c.AdmittedWrites[i].Add(&other.AdmittedWrites[i])
	}
}

// complete counts a request that was answered at the given time, by an attempt that took so long.
func (r *Recording) complete(class Class, at, attempt time.Duration) {
	if r.Completed == nil {
		r.Completed = make([]Completed, len(r.Workload.Phases))
	}
	left := at.Seconds()
	for i := 0; i < len(r.Completed) && left >= 0; i++ {
		phase, c := &r.Workload.Phases[i], &r.Completed[i]
		if left -= phase.Seconds; left >= 0 {
			continue
		}
		count, admitted := &c.Writes, &c.AdmittedWrites
		if class == Read {
			count, admitted = &c.Reads, &c.AdmittedReads
		}
		if *count++; phase.Flood && left+phase.Seconds < onsetSeconds {
			admitted[0].Record(max(attempt, 0))
		} else if phase.Flood {
			admitted[1].Record(max(attempt, 0))
		}
	}
}

// A Flood describes a phase that offered more than the store was expected to carry.
type Flood struct {
	Phase        int     `json:"phase"`
	OpsPerSecond float64 `json:"completed_per_second"`
	// These two are what was completed, as multiples of the run's rate at load 1.
	ReadLoad  float64 `json:"completed_read_load"`
	WriteLoad float64 `json:"completed_write_load"`
	// These two leave out the attempts that were refused, and the pauses before retries.
	AdmittedReads  Waits `json:"admitted_reads"`
	AdmittedWrites Waits `json:"admitted_writes"`
	// These two also leave out those of its onset.
	LaterReads  Waits `json:"later_admitted_reads"`
	LaterWrites Waits `json:"later_admitted_writes"`
	// SettledSeconds is how long after its end the usual limits held again, if they did.
	SettledSeconds *float64 `json:"settled_s"`
}

func (r *Recording) floods(series []Point) (floods []Flood) {
	w, end := r.Workload, 0.0
	for i, phase := range w.Phases {
		if end += phase.Seconds; !phase.Flood || i >= len(r.Completed) {
			continue
		}
		reads, writes := float64(r.Completed[i].Reads)/phase.Seconds, float64(r.Completed[i].Writes)/phase.Seconds
		writeRate := r.Rate / (1 + w.ReadsPerWrite)
		f := Flood{Phase: i, OpsPerSecond: math.Round(reads + writes), WriteLoad: writes / writeRate}
		c := &r.Completed[i]
		f.AdmittedReads, f.LaterReads = sum(&c.AdmittedReads[0], &c.AdmittedReads[1]).Waits(), c.AdmittedReads[1].Waits()
		f.AdmittedWrites, f.LaterWrites = sum(&c.AdmittedWrites[0], &c.AdmittedWrites[1]).Waits(), c.AdmittedWrites[1].Waits()
		if w.ReadsPerWrite > 0 {
			f.ReadLoad = reads / (r.Rate - writeRate)
		}
		for from := int(math.Ceil(end - 1e-6)); from < len(series) && f.SettledSeconds == nil; from++ {
			if !slices.ContainsFunc(series[from:min(from+settledSeconds, len(series))], r.breaksLimits) {
				f.SettledSeconds = new(max(0, float64(from)-end))
			}
		}
		floods = append(floods, f)
	}
	return floods
}

func (r *Recording) breaksLimits(second Point) bool {
	var v verdict
	pass := r.Workload.Pass
	v.p99("reads", second.Reads.P99, pass.ReadP99Millis)
	v.p99("writes", second.Writes.P99, pass.WriteP99Millis)
	v.refusals("reads", second.Reads, pass.RefusedShare)
	v.refusals("writes", second.Writes, pass.RefusedShare)
	return len(v.failures) > 0
}

func (r *Recording) judgeFlood(v *verdict, f Flood) {
	w := r.Workload
	if least := w.Pass.FloodLoad; least != nil {
		if f.WriteLoad < min(*least, w.Phases[f.Phase].WriteLoad) {
			v.fail("phases[%d] completed writes at a load of %.2f, under the limit of %g", f.Phase, f.WriteLoad, *least)
		}
		if f.ReadLoad < min(*least, w.Phases[f.Phase].ReadLoad) && w.ReadsPerWrite > 0 {
			v.fail("phases[%d] completed reads at a load of %.2f, under the limit of %g", f.Phase, f.ReadLoad, *least)
		}
	}
	v.p99(fmt.Sprintf("the reads that phases[%d] admitted", f.Phase), f.AdmittedReads.P99, w.Pass.FloodReadP99Millis)
	v.p99(fmt.Sprintf("the writes that phases[%d] admitted", f.Phase), f.AdmittedWrites.P99, w.Pass.FloodWriteP99Millis)
	if limit := w.Pass.SettleSeconds; limit != nil && (f.SettledSeconds == nil || *f.SettledSeconds > *limit) {
		v.fail("within the limits %s after phases[%d], over the limit of %g s", showSeconds(f.SettledSeconds), f.Phase, *limit)
	}
}
