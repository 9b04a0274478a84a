package router

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAReturnedCallIsNotSentAgainBehindALaterOne(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	a, b := r.submit(call.Read, "a"), r.submit(call.Read, "b")
	sent := r.expectSent(first, "a", "b")
	r.answer(sent[1], call.Result{})
	r.shard.Receive(first, &Outcome{Number: sent[0].Number, Returned: true})
	r.lead(second, 2)
	r.expectSent(second)
	r.expect(a, call.Refused)
	r.expect(b, call.Answered)
}

func TestAFormerLeadersSlowWriteHoldsUpOnlyItsOwnStream(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		r := newRig(t)
		r.lead(first, 1)
		write := r.submit(call.Write, "write")
		slow := r.expectSent(first, "write")[0]
		r.lead(second, 2)
		for range drainTime / tick {
			r.shard.Receive(first, &Inquiry{Answer: true})
			r.pass(tick)
		}
		r.submit(call.Read, "next")
		r.submit(call.Read, "other", otherStream)
		r.expectSent(second, "other")
		if confirmed {
			r.answer(slow, call.Result{})
			r.expect(write, call.Answered)
		} else {
			r.pass(call.Timeout - drainTime)
			r.expect(write, call.Unknown)
		}
		r.expectSent(second, "next")
	}
}
