package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/data/engine"
)

// VoidLeases gives up all that the replica holds for a limited time, and asks for it
// anew. What it has promised to others stands.
//
// That includes the calls that it has yet to run: their deadlines may have passed unseen.
// It hands them back by leaving its serving term, and routers send again those still wanted.
func (c *Cell) VoidLeases() {
	c.group.VoidLease()
	if l := c.leader; l != nil {
		l.replicator.VoidLeases()
		l.nextServingTerm()
		l.publish()
	}
}

// programEnv returns the world for a program that runs now.
func (c *Cell) programEnv(partition []byte, seed uint64, now time.Duration) engine.Env {
	date, known := c.clock.Date(now)
	earliest := date.Earliest.Milliseconds()
	return engine.Env{
		Cluster: c.cluster.ID, Founding: c.env.Founding(), Partition: partition, Confined: true, Seed: seed, Format: c.format.Version(),
		NowMillis: earliest, SpreadMillis: date.Latest.Milliseconds() - earliest, Undated: !known,
	}
}

// dated reports whether the node knows the date.
func (c *Cell) dated() bool {
	_, known := c.clock.Date(c.env.Now())
	return known
}

func (m machine) RoughDate() time.Duration { return m.clock.RoughDate() }
