package lane

import (
	"testing"
	"time"
)

func TestAnOverstatedRoundTripLeavesCallsTheirTime(t *testing.T) {
	s := newShard(t)
	c := s.cells[0]
	if got, want := c.replicator.Trip(1), s.cluster.RTT[0][1]; got != want {
		t.Errorf("a round trip of %v counts as %v", want, got)
	}
	for region := 1; region < len(s.cells); region++ {
		s.cluster.RTT[0][region] = 3 * time.Second
	}
	c.elect()
	s.run(time.Second)
	if trip := max(c.replicator.Trip(1), c.replicator.PartnerTrip()); trip > 200*time.Millisecond {
		t.Errorf("a round trip of 20 ms counts as %v", trip)
	}
}
