package relay

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// Settled returns a region's leader, if letters go straight both ways and no stall is suspected. Otherwise it returns zero.
func (cs *Contacts) Settled(region topology.Region, now time.Duration) topology.NodeID {
	c := &cs.regions[region]
	if !cs.sound(region, now) || c.beacon.From != c.leader || c.stalls.received < c.stalls.awaited {
		return 0
	}
	return c.leader
}

// LastBeacon returns the envelope of a leader's last beacon, if that came straight from it.
func (cs *Contacts) LastBeacon(from topology.NodeID) (_ Envelope, found bool) {
	for i := range cs.regions {
		if b := &cs.regions[i].beacon; b.From == from && b.Letter.Leader == from {
			return b.Letter, true
		}
	}
	return Envelope{}, false
}

// Resume says that the host has had its ticks up to some time, so that their lack is no sign of a pause.
func (cs *Contacts) Resume(tickedAt time.Duration) { cs.tickedAt = max(cs.tickedAt, tickedAt) }
