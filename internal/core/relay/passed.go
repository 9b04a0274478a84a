package relay

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Passed is a letter that a former leader got from some node, and sends on to its successor.
type Passed struct {
	From   topology.NodeID
	Letter Envelope
}

// Code implements wire.Value.
func (m *Passed) Code(c *wire.Codec) {
	wire.Int(c, &m.From)
	m.Letter.Code(c)
}

// PassBeacons sends a successor each live region's last beacon, from which it learns who leads there.
func (cs *Contacts) PassBeacons(to topology.NodeID, now time.Duration) {
	for i := range cs.regions {
		if c := &cs.regions[i]; now-c.beaconAt < contactTime {
			cs.env.Send(to, &c.beacon)
		}
	}
}
