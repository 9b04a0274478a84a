package router

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/core/forward"
)

// bypassTime is how long after a write that bypassed the local cell that cell
// may still serve reads without it. It allows for clock drift.
const bypassTime = timing.Staleness + timing.Staleness/32

// bypass is what remains of calls that another region's cell has answered.
type bypass struct {
	// delayed are writes whose replies wait until the local cell could not serve a
	// read without them.
	delayed    []delayed
	floorUntil time.Duration
}

type delayed struct {
	*forward.Request
	until time.Duration
}

func (rt *route) bypassing() bool { return rt.target.region != rt.self.Region }

// delayBypass notes another region's answer, and reports whether that has to wait.
func (rt *route) delayBypass(r *forward.Request) bool {
	b, floor := &rt.bypass, r.Seen
	if old := rt.floor.Load(); old != nil {
		floor.Merge(old)
	}
	rt.floor.Store(&floor)
	b.floorUntil = rt.env.Now() + bypassTime
	if r.Trip += rt.rtt(rt.target.region); r.Kind.Changes() {
		r.Trip += bypassTime
		b.delayed = append(b.delayed, delayed{r, b.floorUntil})
	}
	return r.Kind.Changes()
}

func (rt *route) endBypasses(now time.Duration) {
	b := &rt.bypass
	b.delayed = slices.DeleteFunc(b.delayed, func(d delayed) bool {
		if now < min(d.until, giveUpAt(d.Request)) {
			return false
		} else if now < d.until {
			d.Result = d.Kind.Failure(true, "this region's replicas of the shard are down")
		}
		rt.finish(d.Request)
		return true
	})
	if b.floorUntil != 0 && now >= b.floorUntil {
		rt.floor.Store(nil)
		b.floorUntil = 0
	}
}
