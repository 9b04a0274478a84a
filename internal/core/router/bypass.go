package router

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// bypassTime is how long after a write is final the local cell
// may still serve reads without it. It allows for clock drift.
const bypassTime = timing.Staleness + timing.Staleness/32

// bypass is what remains of calls that another region's cell has answered.
type bypass struct {
	// delayed are calls whose replies wait until the local cell could not serve a read without what
	// they show. If it has a leader, that says so at once. Otherwise that has to be bypassTime old.
	delayed    []delayed
	floorUntil time.Duration
	askAt      time.Duration // when to ask the local cell again
}

type delayed struct {
	*forward.Request
	since, until time.Duration
}

// delayBypass notes another region's answer, and reports whether that has to wait.
func (rt *route) delayBypass(r *forward.Request, region topology.Region) bool {
	b, floor := &rt.bypass, r.Seen
	if old := rt.floor.Load(); old != nil {
		floor.Merge(old)
	}
	rt.floor.Store(&floor)
	now, wait := rt.env.Now(), bypassTime-timing.Shorten(r.Age)
	b.floorUntil = now + bypassTime
	if r.Trip += rt.rtt(region); wait > 0 {
		if b.delayed = append(b.delayed, delayed{r, now, now + wait}); len(b.delayed) == 1 {
			b.askAt = 0
		}
	}
	return wait > 0
}

func (rt *route) endBypasses(now time.Duration) {
	b := &rt.bypass
	b.delayed = slices.DeleteFunc(b.delayed, func(d delayed) bool {
		if now < min(d.until, giveUpAt(d.Request)) {
			return false
		} else if now < d.until {
			d.Result = d.Kind.Failure(true, "this region's replicas of the shard are down")
		}
		d.Trip += d.until - d.since
		rt.finish(d.Request)
		return true
	})
	if len(b.delayed) > 0 && now >= b.askAt {
		rt.askForFloor(now)
	}
	if b.floorUntil != 0 && now >= b.floorUntil {
		rt.floor.Store(nil)
		b.floorUntil = 0
	}
}

func (rt *route) askForFloor(now time.Duration) {
	rt.bypass.askAt = now + locateInterval
	local := &rt.contacts[rt.self.Region]
	m := &Floor{Positions: *rt.floor.Load(), Heard: rt.trusts(local, now)}
	for node := range topology.Either(local.members, rt.env.Placement(rt.self.Region)) {
		if !m.Heard || node == local.node {
			rt.env.Send(node, m)
		}
	}
}

func (s *Shard) onFloor(from topology.NodeID, m *Floor) {
	if m.Answer {
		s.route(false).releaseUpTo(&m.Positions)
	} else if replica := s.env.Replica(); replica != nil && replica.RaiseFloors(m.Positions, m.Heard) {
		s.env.Send(from, &Floor{Positions: m.Positions, Answer: true})
	}
}

// releaseUpTo ends the delayed calls that the local cell will serve no read without.
func (rt *route) releaseUpTo(floor *lane.Vector) {
	b := &rt.bypass
	b.askAt, b.delayed = 0, slices.DeleteFunc(b.delayed, func(d delayed) (covered bool) {
		if covered = floor.Covers(&d.Seen); covered {
			rt.finish(d.Request)
		}
		return covered
	})
}
