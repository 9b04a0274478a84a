package cell

import (
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
)

// Only leaders take letters. So one failed path between two leaders parts their cells, if no third can
// relay, while each node's probes find the other region well. But a leader that gets no answer sends its
// beacons to every member. Those pass them on, which tells their own leader that it alone is deaf.

func (c *Cell) receiveLetter(from topology.NodeID, m *relay.Envelope) {
	_, beacon := m.Body.(*lane.Beacon)
	switch l, leader := c.leader, c.group.Leader(); {
	case int(m.From) >= len(c.cluster.Regions):
	case l == nil:
		c.receiver.Hear(m.From, m.Leader)
		if !c.passOn(from, m) && beacon && from == m.Leader && m.To == c.self.Region && leader != 0 && leader != c.self.ID {
			c.env.Send(leader, m)
		}
	case from != m.Leader && slices.Contains(c.group.Members().Voters, from):
		l.contacts.Overheard(m.From, c.env.Now())
	default:
		l.onLetter(from, m)
	}
}

// Fitness takes a leader not to reach the regions whose letters reach only its followers, and says if it is bidding.
func (e groupEnv) Fitness() health.Fitness {
	f := e.Env.Fitness()
	if l := e.cell.leader; l != nil {
		now, relayed := e.Now(), false
		for region := range topology.Region(len(l.cluster.Regions)) {
			relayed = relayed || l.contacts.Relays(region, now)
		}
		deaf := l.contacts.DeafTo(now)
		f.Reachable -= min(f.Reachable, deaf)
		f.Bypassed, f.Unreached = deaf > 0 || relayed, deaf > 0 || relayed && l.replicator.Isolated()
		f.Returning = l.returning && !l.lanes.Loading && !l.inDoubt()
		f.Reached, f.Bidding, f.ExpectsBid = min(f.Reached, f.Reachable), l.replicator.Bidding(), l.replicator.ExpectsBid(now)
	}
	return f
}
