package forward

import (
	"encoding/binary"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A countingRig answers each read with a reply, and counts them.
type countingRig struct {
	*rig
	reply string
	reads int
}

func (r *countingRig) Read(q *Request, _ *store.ReadSet) Reading {
	r.reads++
	q.Reply = append(q.Reply, r.reply...)
	return Answered
}

func startLingering(t *testing.T) (*countingRig, *Request) {
	r := &countingRig{rig: newRig(t, there), reply: ":0\r\n"}
	r.Serve(r)
	q := &Request{Call: new(call.Call), Deadline: r.now + call.CellTimeout, Owner: r}
	q.Kind, q.Slot, q.Program = call.BoundedRead, 7, command.Program{Mode: command.Ready, Commands: [][][]byte{{[]byte("list")}}}
	r.Submit(q, r.now)
	r.expectEnded()
	return r, q
}

func effectsOn(slot topology.Slot) []byte {
	return append(binary.LittleEndian.AppendUint16(nil, uint16(slot)), 1, 0, 0, 0, 0)
}

func TestALingeringReadIsReadAgainOnlyWhenItsSlotIsWritten(t *testing.T) {
	r, q := startLingering(t)
	r.Wrote(effectsOn(8))
	if r.pass(50 * testTick); r.reads != 1 {
		t.Fatalf("%d reads, though nothing has changed", r.reads)
	}
	r.Wrote(effectsOn(7))
	r.expectEnded()
	r.reply = ":2\r\n"
	r.Wrote(append(effectsOn(8), effectsOn(7)...))
	if r.expectEnded("list"); string(q.Reply) != r.reply || r.reads != 3 {
		t.Errorf("got %q after %d reads", q.Reply, r.reads)
	}
}

func TestALingeringReadIsAnsweredBeforeItsDeadline(t *testing.T) {
	r, q := startLingering(t)
	r.pass(call.CellTimeout - lingerMargin + testTick)
	if r.expectEnded("list"); string(q.Reply) != r.reply || r.lingering.count != 0 {
		t.Errorf("got %q, and %d still linger", q.Reply, r.lingering.count)
	}
}

func TestALingeringReadGoesBackWithTheLead(t *testing.T) {
	r, _ := startLingering(t)
	r.Serve(nil)
	r.expectEnded("list returned")
}
