package router

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
)

// startReply has a gateway's call answered by a leader, and returns the call, with the first piece delivered.
func startReply(gateway, leader *rig, kind call.Kind, reply []byte) *client {
	gateway.lead(first, 1)
	leader.lead(self, 1)
	c := gateway.submit(kind, "a")
	m := &gateway.expectSent(first, "a")[0].Dispatch
	m.Incidental, m.Deadline = true, leader.now+call.Timeout // which is not answered on the spot
	leader.shard.Intercept(0, m, new(Outcome))
	leader.shard.Receive(second, m)
	leader.replica.requests[0].End(call.Result{Reply: reply})
	gateway.shard.Receive(first, &leader.outcomes[0])
	return c
}

// exchange passes pulls and pieces, and counts the pieces.
func exchange(gateway, leader *rig) (pieces int) {
	for ; len(gateway.pieces) > 0; gateway.pieces = gateway.pieces[1:] {
		leader.shard.Receive(second, gateway.pieces[0])
		for ; len(leader.pieces) > 0; leader.pieces = leader.pieces[1:] {
			gateway.shard.Receive(first, leader.pieces[0])
			pieces++
		}
	}
	return pieces
}

func (r *rig) expectNothingHeld() {
	r.Helper()
	if used := r.shard.budget.Used(); used != 0 || !r.shard.Idle() {
		r.Errorf("%d bytes are still charged, and idle is %v", used, r.shard.Idle())
	}
}

func TestLargeReplyArrivesWholeInPieces(t *testing.T) {
	for bytesMore, want := range map[int]int{0: 0, 1: 1, pieceBytes: 1, 5*pieceBytes + 1: 6} {
		gateway, leader, reply := newRig(t), newRig(t), make([]byte, firstPieceBytes+bytesMore)
		_, _ = rand.NewChaCha8([32]byte{}).Read(reply)
		c := startReply(gateway, leader, call.Read, reply)
		if pieces := exchange(gateway, leader); pieces != want || !bytes.Equal(c.Reply, reply) {
			t.Errorf("%d of %d bytes came, in %d more pieces", len(c.Reply), len(reply), pieces)
		}
		gateway.expectNothingHeld()
		leader.expectNothingHeld()
	}
}

func TestOnlyAWritesReplyIsPulledPastTheBudget(t *testing.T) {
	for kind, want := range map[call.Kind]call.Outcome{call.Read: call.Refused, call.Write: call.Answered} {
		gateway, leader := newRig(t), newRig(t)
		new(budget.Account).Settle(gateway.shard.budget, 1<<30)
		c := startReply(gateway, leader, kind, make([]byte, 2*pieceBytes))
		exchange(gateway, leader)
		gateway.expect(c, want)
		leader.expectNothingHeld()
	}
}

func TestReplyThatStopsArrivingIsLetGoOfAtBothEnds(t *testing.T) {
	gateway, leader := newRig(t), newRig(t)
	c := startReply(gateway, leader, call.Write, make([]byte, 2*pieceBytes))
	if gateway.shard.budget.Used() == 0 || leader.shard.budget.Used() == 0 {
		t.Error("the reply is not charged for")
	}
	for _, r := range []*rig{gateway, leader} {
		r.pass(call.Timeout + replyMargin)
		r.expectNothingHeld()
	}
	gateway.expect(c, call.Unknown)
}
