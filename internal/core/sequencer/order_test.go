package sequencer

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAReplicaNoticesAnEntryAheadOfItsHandoff(t *testing.T) {
	name, home, replica := []byte("there/user"), newRig(t), newRig(t)
	arrive := func(r *rig, moves uint32) {
		r.s.begin(partition.Slot(name), nil)
		r.s.putHeader(name, partition.Header{Moves: moves, From: 1, At: 7})
		r.s.commit(name, partition.Hash(name), new(partition.Header))
		r.s.endedCold()
		r.confirm()
	}
	arrive(home, 3)
	m := home.request(call.Write, "SET {there/user} v")
	m.Moves = 3
	home.run(m)
	home.expect("+OK")
	entry := home.confirm()
	for _, moves := range []uint32{0, 1, 3} {
		if moves > 0 {
			arrive(replica, moves)
		}
		if err := entry.CheckOrder(0, replica.s.Store, new(OrderChecker)); (err == nil) != (moves == 3) {
			t.Errorf("after %d moves, the check gives %v", moves, err)
		}
	}
}

func TestTheOrderOfAReservedPartitionIsCheckedInItsOwnSlot(t *testing.T) {
	name, r := partition.Reserved("there"), newRig(t)
	r.s.begin(partition.ReservedSlot, nil)
	r.s.putHeader(name, partition.Header{Moves: 1, From: 1, At: 7})
	r.s.commit(name, partition.Hash(name), new(partition.Header))
	r.s.endedCold()
	r.confirm()
	entry := Payload{Stays: []Stay{{name, 1}}}
	if err := entry.CheckOrder(0, r.s.Store, new(OrderChecker)); err != nil {
		t.Error(err)
	}
}
