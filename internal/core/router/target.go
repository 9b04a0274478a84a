package router

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
)

const (
	// locateInterval is how often a router that is in any doubt asks who leads.
	locateInterval = 40 * time.Millisecond
	// trustTime, beyond a round trip, is how long a silent leader is believed in.
	trustTime = timing.Election
	// electionTimeout is how long calls wait for the local cell to get a leader
	// before they go to another region. They do not if it lacks a quorum.
	electionTimeout = timing.Failover
)

// target is where a route's calls go.
type target struct {
	region      topology.Region
	node        topology.NodeID
	servingTerm cell.ServingTerm
}

// contact is the last word from a cell's leader.
type contact struct {
	target
	serving bool
	members []topology.NodeID
	heardAt time.Duration // zero once the serving term has returned a call
	clock   reading
}

func (rt *route) rtt(region topology.Region) time.Duration {
	return rt.cluster.RTT[rt.self.Region][region]
}

func (rt *route) onAnnouncement(from topology.NodeID, m *cell.Announcement) {
	if int(m.Region) >= len(rt.contacts) {
		return
	}
	// A cell that was founded again may have started from a lower term.
	if c, now := &rt.contacts[m.Region], rt.env.Now(); !m.ServingTerm.Before(c.servingTerm) || !rt.trusts(c, now) {
		if announced := (target{m.Region, from, m.ServingTerm}); announced != c.target {
			*c = contact{target: announced}
		}
		c.serving, c.members, c.heardAt = m.Serving, m.Members, now
		c.clock.note(m.Clock, now)
		if m.Region == rt.self.Region && m.Serving {
			rt.lostAt = 0
		}
	}
}

func (rt *route) trusts(c *contact, now time.Duration) bool {
	if c.node == rt.self.ID {
		replica := rt.env.Replica()
		return replica != nil && replica.Holds(c.servingTerm)
	}
	return c.heardAt != 0 && now-c.heardAt < rt.rtt(c.region)+trustTime
}

// choose returns the nearest cell that serves, and asks around if that is not a
// local one that has been heard from lately.
func (rt *route) choose(now time.Duration) (chosen target, ok bool) {
	local := &rt.contacts[rt.self.Region]
	known := rt.trusts(local, now)
	if known && (local.serving || rt.forCell) {
		rt.lostAt = 0
		if local.node != rt.self.ID && now-local.heardAt > 2*locateInterval {
			rt.locate(rt.regions[:1], now)
		}
		return local.target, true
	}
	// The patience is spent once, however long the route then lies idle. With the
	// wait of a write that bypasses the cell, it would outlast every call.
	if rt.lostAt == 0 {
		rt.lostAt = now
	}
	patience := electionTimeout
	if local.node == 0 && now-rt.started < timing.Steady { // its whole region may have just started
		patience = 3 * locateInterval
	}
	if rt.forCell || !known && now-rt.lostAt < patience && !rt.env.Stuck() {
		rt.locate(rt.regions[:1], now)
		return target{}, false
	}
	rt.locate(rt.regions, now)
	for _, region := range rt.regions[1:] {
		if c := &rt.contacts[region]; rt.trusts(c, now) && c.serving {
			return c.target, true
		}
	}
	return target{}, false
}

func (rt *route) locate(regions []topology.Region, now time.Duration) {
	if now-rt.locatedAt < locateInterval {
		return
	}
	rt.locatedAt = now
	for _, region := range regions {
		for node := range topology.Either(rt.contacts[region].members, rt.env.Placement(region)) {
			rt.env.Send(node, &Locate{})
		}
	}
}
