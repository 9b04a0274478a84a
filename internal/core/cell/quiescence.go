package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/quiescence"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// Routine reports whether a message is one that an idle cell has too, if it is backed up.
func Routine(message wire.Value) bool {
	switch m := message.(type) {
	case *group.Heartbeat, *group.HeartbeatResponse, *quiescence.Repeat, *stream.Hold, *stream.Query, *stream.Watermark:
		return true
	case *relay.Envelope:
		_, beacon := m.Body.(*lane.Beacon)
		return beacon
	}
	return false
}

// Quiesce appends an Idle replica's contacts, if it could do with few ticks. Resume must then come before any other use.
func (c *Cell) Quiesce(s quiescence.State) (_ quiescence.State, ok bool) {
	if c.format.Version() < quiescence.Since || c.Behind() || c.inDoubt() || c.lanes.Loading || c.damage.found || !c.dispute.Idle() ||
		c.warming() || c.saving.due || len(c.handover.letters) > 0 {
		return s, false
	}
	l := c.leader
	if s, ok = c.group.Quiesce(s); !ok || l == nil {
		return s, ok
	}
	// A quiescent leader's view soon lapses, and the next read has to wait for a run.
	if !l.serving || c.account.InUse() || l.sweep.deadlines.fruitful || l.sweep.headers.fruitful {
		return s, false
	}
	now := c.env.Now()
	return l.replicator.Quiesce(s, func(region topology.Region) topology.NodeID { return l.contacts.Settled(region, now) })
}

// Resume takes in what the host has heard and promised for the replica, up to its last tick. It sends nothing.
func (c *Cell) Resume(s quiescence.State, tickedAt time.Duration) {
	l := c.leader
	if l != nil {
		l.contacts.Resume(tickedAt)
	}
	for i := range s { // the followers come first, as a beacon counts only under their lease
		switch k := &s[i]; {
		case !k.Repeated:
		case k.Last.Kind != quiescence.Beacon:
			c.group.Resume(k)
		default:
			m, b := l.expand(k.Node, &k.Last)
			l.replicator.Resume(m.From, b, l.contacts.Receive(k.Node, m, k.HeardAt) && l.replicator.Admits(m.From, m.Lineages, b), k.HeardAt)
		}
		s[i].Repeated = false
	}
}

// expand returns the letter that a repeat of a beacon stands for, or nil.
func (l *leader) expand(from topology.NodeID, r *quiescence.Repeat) (*relay.Envelope, *lane.Beacon) {
	if m, found := l.contacts.LastBeacon(from); found {
		if b := l.replicator.Expand(m.From, r); b != nil {
			m.Body = b
			return &m, b
		}
	}
	return nil, nil
}

// onRepeat takes one that the host has not. If it does not count, its sender soon hears no echo, and sends whole messages.
func (c *Cell) onRepeat(from topology.NodeID, r *quiescence.Repeat) {
	switch now := c.env.Now(); {
	case r.Kind == quiescence.Answer:
		c.group.Repeated(from, r, now)
	case r.Kind == quiescence.Heartbeat:
		if !c.env.DiskStalled() && c.group.Repeated(from, r, now) {
			c.env.Send(from, &quiescence.Repeats{r.Answer(now)})
		}
	case c.leader != nil:
		if m, _ := c.leader.expand(from, r); m != nil {
			c.leader.onLetter(from, m)
		}
	}
}
