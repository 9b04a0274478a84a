package health

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	probeInterval = timing.Heartbeat
	// A region is reached if it answered within reachedTime. It is out of reach if probes
	// have been due for patience, and none was answered in silentTime. The gap between
	// the two keeps a member from seeming better for having noticed a failure later.
	reachedTime = 120 * time.Millisecond
	silentTime  = timing.Suspicion
	patience    = 100 * time.Millisecond
	// scoutTime is how long a call of Scout lasts.
	scoutTime = 300 * time.Millisecond
	// searchInterval spaces the probes to all witnesses of a region that has been answering. On a full link answers
	// come with gaps, and each gap would otherwise add probes.
	searchInterval = time.Second
	// idleInterval keeps the connections open, so that a first probe takes one round trip.
	idleInterval = 20 * time.Second
)

// scout finds out which regions a node reaches, both ways and directly. That costs
// frames, so it does so only while some cell wants to know.
type scout struct {
	env          Env
	routes       []route
	since, until time.Duration
	probedAt     time.Duration
}

type route struct {
	region   topology.Region
	rtt      time.Duration
	heardAt  time.Duration
	witness  topology.NodeID // the last to answer
	searchAt time.Duration
}

// Scout has the routes probed for a while.
func (m *Monitor) Scout(now time.Duration) {
	s := &m.scout
	if now >= s.until {
		s.since, s.probedAt = now, 0
	}
	s.until = now + scoutTime
	s.tick(now)
}

// Heard notes an answer from a node of some region.
func (m *Monitor) Heard(node topology.NodeID, region topology.Region, now time.Duration) {
	if i := slices.IndexFunc(m.scout.routes, func(r route) bool { return r.region == region }); i >= 0 {
		m.scout.routes[i].heardAt, m.scout.routes[i].witness = now, node
	}
}

func (s *scout) tick(now time.Duration) {
	interval := idleInterval
	if now < s.until {
		interval = probeInterval
	}
	if now.Truncate(interval) <= s.probedAt {
		return
	}
	s.probedAt = now
	for i := range s.routes {
		r := &s.routes[i]
		if now < s.until && now-r.heardAt < reachedTime {
			s.env.Probe(r.witness)
			continue
		}
		// A silence may be a full link's, which probes to all would keep full. So they take turns.
		witnesses, silent := s.env.Witnesses(r.region), now < s.until && now-max(s.since, r.heardAt) > r.rtt+silentTime
		all := !silent && (r.heardAt < s.since || now >= r.searchAt)
		if all && r.heardAt >= s.since {
			r.searchAt = now + searchInterval
		}
		for i, node := range witnesses {
			if all || i == int(now/probeInterval)%len(witnesses) {
				s.env.Probe(node)
			}
		}
	}
}

// count returns the least and the most regions that the node reaches.
func (s *scout) count(now time.Duration) (least, most uint8) {
	for _, r := range s.routes {
		scouted := now < s.until && now-s.since >= r.rtt+patience
		if now-r.heardAt < reachedTime {
			least++
		}
		if !scouted || now-r.heardAt < silentTime {
			most++
		}
	}
	return least, most
}
