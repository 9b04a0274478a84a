package lane

import (
	"slices"
	"testing"
	"time"
)

// Two regions take the order, and one begins its recovery again, and hears from the others only once they
// have ended theirs. It has no cause to leap then, and yet may seal no new epoch that is not its own.
func TestASecondOrderToStartEmptySealsOnlyItsOwnEpochs(t *testing.T) {
	higher := 0
	for seed := range 16 {
		s := newShard(t)
		for range seed {
			s.random.Uint64()
		}
		for _, c := range s.cells {
			c.wipe()
		}
		s.run(time.Second)
		first, late := s.cells[0], s.cells[1]
		if !first.replicator.StartEmpty(MayHaveServed) || !late.replicator.StartEmpty(MayHaveServed) {
			t.Fatal("the shard is not vacant")
		}
		late.replicator.startRecovery()
		s.lose = func(m letter) bool { return m.from == late.region && is[*RecoveryRequest](m) }
		s.run(5 * time.Second)
		if first.replicator.InDoubt() || !late.replicator.InDoubt() {
			t.Fatal("the first cell has not recovered before the second")
		}
		var highest Epoch
		for _, l := range first.state.Logs {
			highest = max(highest, l.Promised)
		}
		s.lose, s.sent = nil, nil
		s.run(5 * time.Second)

		for _, m := range said[*RecoveryRequest](late) {
			if i := slices.IndexFunc(m.Seals, func(e Epoch) bool { return e > highest }); i >= 0 {
				if higher++; m.Seals[i].Owner() != late.region {
					t.Fatalf("region %d has sealed an epoch of region %d", late.region, m.Seals[i].Owner())
				}
			}
		}
		if late.replicator.InDoubt() {
			t.Fatal("the second cell has not recovered")
		}
	}
	if higher == 0 {
		t.Fatal("the second cell's epoch was never the higher")
	}
}
