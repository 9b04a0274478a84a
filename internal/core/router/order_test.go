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
