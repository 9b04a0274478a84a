package bench

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// A timeline says what the workload has in force at each moment. Its times
// count from the start of the measurement.
type timeline struct {
	workload  *workload.Workload
	phaseEnds []time.Duration
	floods    []stretch // with the time that each has to settle
	outages   []*outage
	grace     time.Duration // for recovery, at each edge of a fault
}

type stretch struct{ from, until time.Duration }

// An outage is a fault's place on the timeline.
type outage struct {
	workload.Fault
	target      workload.Target
	from, until time.Duration
	// overAt is until, except that a wiped region stays out while it is rebuilt.
	overAt atomic.Int64
	// If balanced, the region's callers return at backAt instead, and backPercent of them sooner. That changes no limit.
	backPercent atomic.Uint32
	balanced    atomic.Bool
	backAt      atomic.Int64
	undone      chan struct{}
}

func (o *outage) over() time.Duration { return time.Duration(o.overAt.Load()) }

func (o *outage) lasts(at time.Duration) bool { return at >= o.from && at < o.over() }

func (o *outage) keepsCallersAway(at time.Duration) bool {
	if o.balanced.Load() {
		return at >= o.from && at < time.Duration(o.backAt.Load())
	}
	return o.lasts(at)
}

func (o *outage) evacuates(region uint8) bool {
	return (o.Do == workload.KillRegion || o.Do == workload.RebootRegion || o.Do == workload.WipeRegion) && o.target.Region == int(region)
}

func (o *outage) cuts(a, b int) bool {
	return (o.Do == workload.CutRegion || o.Do == workload.CutLink) && o.target.Covers(a, b)
}

func newTimeline(w *workload.Workload) *timeline {
	t := &timeline{workload: w}
	var end, settling float64
	if w.Pass.SettleSeconds != nil {
		settling = *w.Pass.SettleSeconds
	}
	for _, phase := range w.Phases {
		if phase.Flood {
			t.floods = append(t.floods, stretch{seconds(end), seconds(end + phase.Seconds + settling)})
		}
		end += phase.Seconds
		t.phaseEnds = append(t.phaseEnds, seconds(end))
	}
	if w.Pass.RecoverSeconds != nil {
		t.grace = seconds(*w.Pass.RecoverSeconds)
	}
	for _, fault := range w.Faults {
		o := &outage{Fault: fault, from: seconds(fault.AtSeconds), until: seconds(min(fault.AtSeconds+fault.ForSeconds, end))}
		o.undone = make(chan struct{})
		o.target, _ = w.TargetOf(fault) // the workload is valid
		o.overAt.Store(int64(o.until))
		o.backAt.Store(int64(o.until + results.RebuildLimit))
		if fault.Do == workload.WipeRegion {
			o.overAt.Add(int64(results.RebuildLimit))
		}
		t.outages = append(t.outages, o)
	}
	return t
}

func (t *timeline) end() time.Duration { return t.phaseEnds[len(t.phaseEnds)-1] }

// awaitEarlier waits for the faults that are due to end by the time that o starts,
// so that undoing one of them does not undo o.
func (t *timeline) awaitEarlier(ctx context.Context, o *outage) error {
	for _, earlier := range t.outages {
		if earlier.from < o.from && earlier.until <= o.from+time.Millisecond { // for rounding
			select {
			case <-earlier.undone:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// mayEvacuate reports whether a region's callers ever have to move.
func (t *timeline) mayEvacuate(region uint8) bool {
	for _, o := range t.outages {
		if o.evacuates(region) {
			return true
		}
	}
	return false
}

// isOut reports whether a region's callers are elsewhere.
func (t *timeline) isOut(region uint8, at time.Duration) bool {
	for _, o := range t.outages {
		if o.evacuates(region) && o.keepsCallersAway(at) {
			return true
		}
	}
	return false
}

// isDown reports whether a region is dead or being rebuilt, wherever its callers are.
func (t *timeline) isDown(region uint8, at time.Duration) bool {
	return slices.ContainsFunc(t.outages, func(o *outage) bool { return o.evacuates(region) && o.lasts(at) })
}

func (t *timeline) isCut(region uint8, at time.Duration) bool {
	for _, o := range t.outages {
		if o.Do == workload.CutRegion && o.target.Region == int(region) && o.lasts(at) {
			return true
		}
	}
	return false
}

func (t *timeline) isLinkCut(a, b int, at time.Duration) bool {
	return slices.ContainsFunc(t.outages, func(o *outage) bool { return o.cuts(a, b) && o.lasts(at) })
}

// refuge returns where a region's callers are: there, unless it is out.
func (t *timeline) refuge(region uint8, at time.Duration) uint8 {
	if !t.isOut(region, at) {
		return region
	}
	return t.nearestLive(region, at)
}

// refugeOf is refuge for one user's callers, who may be among the first to return.
func (t *timeline) refugeOf(u *user, region uint8, at time.Duration) uint8 {
	for _, o := range t.outages {
		if o.evacuates(region) && o.keepsCallersAway(at) && uint32(u.slot)%100 >= o.backPercent.Load() {
			return t.nearestLive(region, at)
		}
	}
	return region
}

// nearestLive returns the nearest other region that is neither out nor cut
// off, or the region itself if there is none.
func (t *timeline) nearestLive(region uint8, at time.Duration) uint8 {
	nearest, distance := region, t.workload.RTTMillis[region]
	for other := range uint8(len(distance)) {
		if other != region && !t.isOut(other, at) && !t.isCut(other, at) && (nearest == region || distance[other] < distance[nearest]) {
			nearest = other
		}
	}
	return nearest
}

// condition returns which limits apply to a request that was under way in a
// region between two times.
func (t *timeline) condition(phase int, region uint8, from, to time.Duration) results.Condition {
	c := results.Condition{Phase: phase}
	touches := func(start, end time.Duration) bool { return to >= start && from < end }
	for _, flood := range t.floods {
		if touches(flood.from, flood.until) {
			return results.Condition{Phase: phase, Waived: true}
		}
	}
	for i, o := range t.outages {
		if !touches(o.from, o.over()+t.grace) {
			continue
		}
		recovering := touches(o.from, o.from+t.grace) || touches(o.until, o.until+t.grace) || touches(o.over(), o.over()+t.grace)
		if t.grace > 0 && (recovering || o.Do == workload.CapLink) || o.Do == workload.CutRegion && o.target.Region == int(region) {
			return results.Condition{Phase: phase, Waived: true}
		}
		if t.workload.Pass.DegradedHomeWriteP99Millis[o.Target] != nil {
			c.Degraded |= 1 << i
		}
	}
	return c
}
