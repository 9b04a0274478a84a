package lane

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/quiescence"
)

// digest covers all of a beacon but its times.
func (e *Replicator) digest(b *Beacon) uint64 {
	e.timeless = *b
	e.timeless.Sent.Time, e.timeless.Echo.Time, e.timeless.Held = 0, 0, 0
	e.encoded = e.codec.Append(wire.Newest, e.encoded[:0], &e.timeless)
	return xxhash.Sum64(e.encoded)
}

// Quiesce appends a contact for each other region, if the replicator has nothing to do but to repeat its beacons.
// It is given the node that a region's come from, or zero if they do not come straight.
func (e *Replicator) Quiesce(s quiescence.State, leader func(topology.Region) topology.NodeID) (_ quiescence.State, ok bool) {
	now := e.env.Now()
	if !e.active() || !e.Votes() || !e.Steady() || e.resumed() || e.recovery != nil || e.membership.Changing() != 0 {
		return s, false
	}
	for _, t := range e.lanes {
		if !e.atRest(t, now) {
			return s, false
		}
	}
	for _, p := range e.peers {
		b, node := &p.beacon, leader(p.region)
		if node == 0 || !b.Steady || b.Echo.Replicator != e.id || !p.confirms || p.beaconDue || p.request != nil || e.digest(e.beaconFor(p, now)) != p.sentDigest {
			return s, false
		}
		heard := quiescence.Repeat{Kind: quiescence.Beacon, Digest: p.heardDigest, SentAt: b.Sent.Time, Echo: b.Echo.Time}
		s = append(s, quiescence.Contact{Node: node, Last: heard, HeardAt: p.heardAt, Digest: p.sentDigest, Trip: p.rtt})
	}
	return s, true
}

// atRest reports whether all cells have applied a lane's last entry, and nobody wants it but its owner. If that is this
// cell, every peer grants its lease. So that runs for as long as their echoes are recent.
func (e *Replicator) atRest(t *track, now time.Duration) bool {
	last, in, own := t.log.Last(), &t.intake, t.tenure
	if t.takeover != nil || t.owed != nil || in.fetch != nil || in.proposedBytes > 0 || len(in.stash) > 0 ||
		t.log.Applied != last.Position || t.recorded < last.Position || own != nil && own.head != last {
		return false
	}
	for _, p := range e.peers {
		s := &p.beacon.Lanes[t.id]
		if s.Final != last || s.Last != last || s.Promised != t.log.Promised || own != nil && s.Granted != own.epoch {
			return false
		}
	}
	return !t.open || t.log.Promised.Owner() == t.id.Native() || !e.betterHome(t, e.self, now)
}

// Expand returns the beacon that a region's repeat stands for, or nil if that has not come.
func (e *Replicator) Expand(from topology.Region, r *quiescence.Repeat) *Beacon {
	p := e.peer(from)
	if p == nil || p.heardDigest != r.Digest {
		return nil
	}
	b := p.whole
	b.Sent.Time, b.Echo.Time, b.Held = r.SentAt, r.Echo, r.Held
	return &b
}

// Resume takes the last beacon that the host has heard from a region, at some time, and perhaps echoed.
// Whether or not that is still to be heeded, the leases that the echo granted stand.
func (e *Replicator) Resume(from topology.Region, b *Beacon, heeded bool, at time.Duration) {
	p := e.peer(from)
	for _, t := range e.lanes {
		if p.granted[t.id] != 0 {
			t.grant.until = max(t.grant.until, at+leaseTime)
		}
	}
	if !heeded {
		return
	}
	e.onBeacon(p, b, at)
	for _, t := range e.lanes {
		t.fresh.advance(t.log)
	}
	for _, p := range e.peers {
		p.beaconDue = false // its own leases only seemed to have lapsed
	}
}
