package group

import (
	"slices"
	"testing"
)

// A canvass may outlast the segments that held a member's log as it began.
func TestAnOfferingFollowsALogThatIsCarriedForward(t *testing.T) {
	const last, leader = 20, 1
	for name, c := range map[string]struct {
		reading   bool  // a request is under way meanwhile
		overwrite Index // the entries that the log gives up afterwards
	}{
		"between requests":   {},
		"during a read":      {reading: true},
		"then it is dropped": {overwrite: 5},
	} {
		r, disk := coldReplica(t, last)
		r.sync()
		r.term, r.batchBytes = 1, 1 // an entry at a time
		r.startRaft()
		r.sync()
		var offered []byte
		next, done := 0, false
		ask := func() { r.Receive(leader, &RemnantRequest{Term: 1, From: next, Whole: true}) }
		hear := func() {
			r.sent = nil
			r.sync()
			for _, sent := range r.sent {
				if m, ok := sent.(*RemnantResponse); ok {
					for _, data := range m.Data {
						offered = append(offered, data...)
					}
					next, done = m.Next, m.Next == 0
				}
			}
		}
		ask()
		if hear(); next != 1 {
			t.Fatalf("%s: the canvass goes on from %d", name, next)
		}
		if c.reading {
			ask()
		}
		reads := r.syncing
		r.syncing = nil
		r.carryPiece()
		r.log.truncate(last - c.overwrite)
		if disk.released, _ = r.log.SegmentAfter(0); disk.released <= last {
			t.Fatalf("%s: the log needs segment %d", name, disk.released)
		}
		r.syncing = reads
		hear()
		for tries := 0; !done && tries < last; tries++ {
			ask()
			hear()
		}
		if !done || len(offered) != last {
			t.Errorf("%s: of %d entries, the member offered %v", name, last, offered)
		}
	}
}

// A member that is told that nobody has an entry gives up mending its log.
func TestAnEntryThatIsCarriedDuringAReadIsStillFound(t *testing.T) {
	r, disk := coldReplica(t, 20)
	r.sync()
	r.sent = nil
	r.Receive(1, &EntryRequest{Point{Term: 1, Index: 7}})
	reads := r.syncing
	r.syncing = nil
	r.carryPiece()
	disk.released, _ = r.log.SegmentAfter(0)
	r.syncing = reads
	r.drain()
	if len(r.sent) != 1 {
		t.Fatalf("the member sent %v", r.sent)
	}
	if m := r.sent[0].(*EntryResponse); !m.Found || !slices.Equal(m.Data, []byte{7}) {
		t.Errorf("the member answered %+v", m)
	}
}
