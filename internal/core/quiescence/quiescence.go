// Package quiescence lets a replica that has nothing to do go without running.
//
// Such a replica's heartbeats, answers and beacons differ from the last ones only in their times. So it leaves its
// host a State, and the host sends and takes a short Repeat in place of each, without touching the replica.
//
// A Repeat means exactly what the whole message would, so leases and freshness are as they are for any other
// replica, and nobody needs to know who is quiescent. That rests on three rules:
//
//   - A Repeat counts only if its digest is that of the last whole message.
//   - The host sends none unless all contacts are so recent that the replica's leases must still run.
//   - Before the replica does anything else, it takes in the last Repeats, and with them what its host has promised.
package quiescence

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Since is the first format with Repeats.
const Since wire.Version = 8

// A Kind is the message that a Repeat stands for.
type Kind uint8

// The kinds.
const (
	Heartbeat Kind = iota
	Answer         // to a heartbeat
	Beacon
)

// A Repeat stands for a message that differs from its sender's last only in its times.
type Repeat struct {
	Shard  topology.Shard
	Kind   Kind
	Digest uint64
	// SentAt is on the sender's clock. Echo is the SentAt of the addressee's last, which arrived Held ago.
	SentAt, Echo, Held time.Duration
}

// Code implements wire.Value.
func (r *Repeat) Code(c *wire.Codec) {
	wire.Int(c, &r.Shard)
	wire.Int(c, &r.Kind)
	wire.Fixed(c, &r.Digest)
	wire.Int(c, &r.SentAt)
	wire.Int(c, &r.Echo)
	wire.Int(c, &r.Held)
}

// Answer returns that to a heartbeat.
func (r *Repeat) Answer(now time.Duration) Repeat {
	return Repeat{Shard: r.Shard, Kind: Answer, Digest: r.Digest, SentAt: now, Echo: r.SentAt}
}

// Repeats are all that one node has for another at some instant.
type Repeats []Repeat

// Code implements wire.Value.
func (m *Repeats) Code(c *wire.Codec) { wire.Slice(c, (*[]Repeat)(m), topology.Slots, (*Repeat).Code) }

// A Contact is a replica that a quiescent one hears from.
type Contact struct {
	Node topology.NodeID
	// Last stands for the last message from it, which came at HeardAt. Repeated says that this was a Repeat.
	Last     Repeat
	HeardAt  time.Duration
	Repeated bool
	// Digest is that of a leader's messages to it, and Trip how long those take to be echoed.
	Digest uint64
	Trip   time.Duration
}

// overdue comes well before any timeout, so that it is the replica itself which acts on a silence.
func (c *Contact) overdue(now time.Duration) bool {
	const (
		heartbeatPatience = timing.LeaderLease / 2
		beaconPatience    = timing.Suspicion - timing.Heartbeat - timing.Heartbeat/5
		longestEcho       = timing.LaneLease - timing.Silence
	)
	switch c.Last.Kind {
	case Heartbeat:
		return now-c.HeardAt > heartbeatPatience
	case Answer:
		return now-c.Last.Echo > heartbeatPatience
	}
	return now-c.HeardAt > beaconPatience || now-c.Last.Echo > min(c.Trip+timing.Silence, longestEcho)
}

// State is a quiescent replica's contacts: its leader, or else its followers and the other regions' leaders.
type State []Contact

// Current reports whether the replica may stay quiescent.
func (s State) Current(now time.Duration) bool {
	for i := range s {
		if s[i].overdue(now) {
			return false
		}
	}
	return true
}

// Hear takes a Repeat in the replica's place, and reports whether it could. A heartbeat is then to be answered.
func (s State) Hear(from topology.NodeID, r *Repeat, now time.Duration) bool {
	for i := range s {
		c := &s[i]
		if c.Node == from && c.Last.Kind == r.Kind && c.Last.Digest == r.Digest && r.SentAt >= c.Last.SentAt && r.Echo >= c.Last.Echo && r.Echo <= now {
			c.Last, c.HeardAt, c.Repeated = *r, now, true
			return true
		}
	}
	return false
}

// Repeat sends a Current leader's heartbeats, and perhaps its beacons.
func (s State) Repeat(shard topology.Shard, beacons bool, now time.Duration, send func(topology.NodeID, Repeat)) {
	for i := range s {
		switch c := &s[i]; {
		case c.Last.Kind == Answer:
			send(c.Node, Repeat{Shard: shard, Kind: Heartbeat, Digest: c.Digest, SentAt: now})
		case c.Last.Kind == Beacon && beacons:
			send(c.Node, Repeat{Shard: shard, Kind: Beacon, Digest: c.Digest, SentAt: now, Echo: c.Last.SentAt, Held: now - c.HeardAt})
		}
	}
}
