package cell

import (
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Expect starts loading what some requests that are about to be submitted will need. Most are for the region's own lane.
func (c *Cell) Expect(requests []*forward.Request) {
	if c.leader == nil {
		return
	}
	if s := c.leader.sequencers[lane.ID(c.self.Region)]; s != nil {
		for _, r := range requests {
			if !r.Kind.ForCell() {
				c.forwarder.Expect(s.Ahead(), r)
				s.Expect(&r.Request, r.Hash)
			}
		}
		s.LoadExpected()
	}
}
