package sequencer

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

// dearPush appends many elements to a list.
var dearPush = "RPUSH {here/u}l" + strings.Repeat(" v", 5000)

func TestDearWriteHoldsUpOnlyItsPartition(t *testing.T) {
	r := newRig(t)
	r.write("RPUSH {here/u}l unconfirmed")
	r.write(dearPush)
	r.write("RPUSH {here/u}l last")
	r.write("INCR here/neighbour")
	r.pass(10 * tick)
	r.expect(":1", ":1")
	r.work()
	r.expect(":5001", ":5002")
	r.confirm()
	r.write("LRANGE {here/u}l -2 -1")
	r.expect("*2 $1 v $4 last")
}

func TestDearReadStandsOnlyWithTheWritesThatItSaw(t *testing.T) {
	r := newRig(t)
	r.write(dearPush)
	r.work()
	r.s.CloseEntry()
	r.run(r.request(call.Read, "LPOS {here/u}l absent"+strings.Repeat(" RANK 1", 5000)))
	r.work()
	if r.expect(":5000", "$-1"); r.last.Position != 1 {
		t.Errorf("the read stands at %d", r.last.Position)
	}
}

func TestDraftIsDroppedIfItsPartitionLeavesOrItsTimeIsUp(t *testing.T) {
	r := newRig(t)
	r.write(dearPush)
	r.pass(call.Timeout)
	r.expect(call.TooDear)
	clear(r.local[0].Program.Commands[0][0])
	r.write("LLEN {here/u}l")
	r.work()
	r.expect(":0")

	r.write(dearPush)
	r.s.sendAway([]byte("here/u"), there, 0, nil)
	r.work()
	if r.expect(); len(r.confirm().Effects) > 100 {
		t.Error("the draft was committed behind the handoff")
	}
}

func TestWriteThatScansWaitsForTheBackground(t *testing.T) {
	r := newRig(t)
	r.write("SADD here/s" + strings.Repeat(" "+strings.Repeat("m", 5000), 2))
	r.work()
	r.write("SSCAN here/s 0 MATCH absent")
	r.expect(":1")
	r.work()
	r.expect("*2 $1 0 *0")
}
