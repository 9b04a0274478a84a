package sequencer

import (
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestWritesBuildOnUnconfirmedOnes(t *testing.T) {
	r := newRig(t)
	r.write("INCR here/n")
	r.s.CloseEntry()
	r.write("INCR here/n")
	if r.expect(":1", ":2"); r.last.Position != 2 {
		t.Errorf("the second write stands at %d", r.last.Position)
	}
	r.confirm()
	r.write("INCR here/n")
	r.expect(":3")
}

func TestAnotherRegionsWritesRunOnceEachAndInOrder(t *testing.T) {
	r := newRig(t)
	a, b, c := r.request(call.Write, "APPEND here/k a"), r.request(call.Write, "APPEND here/k bb"), r.request(call.Write, "APPEND here/k ccc")
	for _, m := range []*call.ForwardRequest{b, a, a, c, b, a, c} {
		r.s.Receive(there, m)
	}
	r.expect() // they are not final
	if receipts := r.confirm().Receipts; len(receipts) != 3 || string(receipts[0].Reply) != ":1\r\n" {
		t.Errorf("the receipts are %+v", receipts)
	}
	r.expect(":1", ":3", ":6")
}

func TestLateWriteIsRefused(t *testing.T) {
	r := newRig(t)
	m := r.request(call.Write, "INCR here/n")
	r.now = m.Expiry.Time
	r.s.Receive(there, m)
	if r.expect("the write reached the partition's home too late"); len(r.confirm().Effects) > 0 {
		t.Error("it took effect")
	}
}

func TestResultSaysWhetherItsOutcomeIsStored(t *testing.T) {
	r := newRig(t)
	for _, c := range []struct {
		once, text string
		after      lane.Position
		want       bool
	}{
		{"", "SET here/k v", 0, false},
		{"1", "INCR here/k", 0, true}, // an error
		{"1", "INCR here/k", 0, true},
		{"1", "DEL here/k", 0, true}, // a mismatch
		{"2", "DEL here/k", 99, false},
	} {
		m := r.request(call.Write, c.text)
		m.Request.Program.Once, m.Request.After[0] = []byte(c.once), c.after
		if r.run(m); r.last.Remembered != c.want {
			t.Errorf("%+v got %q, and remembered is %v", c, r.last.Reply, r.last.Remembered)
		}
	}
}

func TestStrongReadNeedsAQuorumAndALease(t *testing.T) {
	r := newRig(t)
	r.run(r.request(call.StrongRead, "EXISTS here/k"))
	r.write("SET here/k v")
	r.write("INCR here/other")
	r.expect(":1")
	r.proven, r.unsure = 1, true
	r.s.Proved()
	r.expect()
	r.unsure = false
	r.pass(tick)
	r.expect(":0", "+OK")
}

func TestCallForAPartitionThatHasLeftIsIgnored(t *testing.T) {
	r := newRig(t)
	move := r.request(call.Move, "HS.MOVE here/k")
	move.Request.Region = there
	r.run(move)
	r.write("INCR here/k")
	r.expect("+OK")
	if handoffs := r.confirm().Handoffs; len(handoffs) != 1 || handoffs[0].To != lane.ID(there) {
		t.Errorf("the handoffs are %+v", handoffs)
	}
}

// overtake sends a write for a partition whose handoff to the lane has yet to be applied.
func (r *rig) overtake() {
	m := r.request(call.Write, "INCR there/n")
	m.Moves = 1
	r.s.Receive(there, m)
}

func (r *rig) arrive() {
	name, pending := []byte("there/n"), r.s.Store.NewPending()
	var tx store.Tx
	pending.Begin(&tx, partition.Slot(name))
	tx.Put(store.Headers, name, wire.Append(nil, &partition.Header{Moves: 1, From: lane.ID(there), At: 1}))
	effects := pending.Commit(&tx, 1, nil)
	if tx.End() != nil || r.s.Store.Apply(effects) != nil {
		r.Fatal("the header was not stored")
	}
	r.s.Arrived(&Handoff{Partition: name})
	r.s.Advance()
}

func TestCallThatOvertookItsHandoffWaitsForIt(t *testing.T) {
	r := newRig(t)
	r.overtake()
	r.overtake()
	r.pass(call.Timeout / 2)
	r.arrive()
	r.confirm()
	r.expect(":1", ":2")
}

func TestParkedCallsExpire(t *testing.T) {
	r := newRig(t)
	r.overtake()
	r.undated = true
	r.write("SET here/k v EX 5")
	r.pass(call.Timeout - marginTime - tick)
	r.expect()
	r.pass(tick)
	slices.Sort(r.results)
	if r.expect(delays[needsDate], delays[needsHandoff]); r.last.Outcome != call.Refused {
		t.Errorf("a write that never ran ended as %d", r.last.Outcome)
	}
	if p := &r.s.parked; r.parked() != 0 || len(p.queues) != 0 {
		t.Errorf("%d calls are still parked, in %d queues", r.parked(), len(p.queues))
	}
}

func TestParkedCallIsNotRunOnceItsCellHasItBack(t *testing.T) {
	r := newRig(t)
	r.undated = true
	r.write("SET here/declined v EX 5")
	r.s.DeclineLocal()
	r.write("SET here/ended v EX 5")
	r.local[1], r.undated = nil, false
	r.pass(tick)
	r.expect("declined")
}

func TestLargeWriteWaitsForItsLinksOrIsRefused(t *testing.T) {
	r, value := newRig(t), strings.Repeat("v", lane.LargeBytes)
	for verdict, want := range map[flow.Verdict]string{flow.InTime: "+OK", flow.TooSlow: "too large"} {
		r.links = flow.NotYet
		r.write("SET here/k " + value)
		r.work()
		r.expect()
		r.links = verdict
		r.s.Measured()
		if r.expect(want); len(r.confirm().Effects) > 0 != (verdict == flow.InTime) {
			t.Errorf("the effects do not match the reply %q", want)
		}
	}
}
