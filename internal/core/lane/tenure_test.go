package lane

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// shipped writes in every tick of a second, and counts the batches that each region is sent.
func (s *shard) shipped(text string) (batches [4]int) {
	s.sent = nil
	for range 100 {
		s.cells[0].write(text)
		s.run(10 * time.Millisecond)
	}
	for _, m := range s.sent {
		if is[*Batch](m) {
			batches[m.to]++
		}
	}
	return batches
}

func TestFarRegionsAreFedWithTheirBeacons(t *testing.T) {
	s := newShard(t)
	if got, want := s.shipped("small"), [4]int{0, 100, 10, 10}; got != want {
		t.Errorf("sent %v batches, want %v", got, want)
	}
	for _, c := range s.cells {
		if age := s.now - c.replicator.lanes[0].fresh.asOf; age > 3*beaconInterval {
			t.Errorf("cell %d is %v old", c.region, age)
		}
	}
}

func TestFarRegionsGetABatchOnceItIsFull(t *testing.T) {
	if got := newShard(t).shipped(strings.Repeat("x", farBatchBytes/2)); got[3] < 50 || got[3] > 60 {
		t.Errorf("sent %v batches", got)
	}
}

func TestTheNextRegionIsAskedWhenThePartnerIsLate(t *testing.T) {
	const partner topology.Region = 1
	s := newShard(t)
	owner := s.cells[0]
	s.cells[partner].stalled = true // though its beacons go on
	s.run(beaconInterval - s.now%beaconInterval + 10*time.Millisecond)
	owner.write("one")
	s.run(s.cluster.RTT[0][partner] + ackAllowance + 40*time.Millisecond)
	if owner.log().Final != owner.replicator.Head(0) {
		t.Error("the write has had to wait for a beacon")
	}
}
