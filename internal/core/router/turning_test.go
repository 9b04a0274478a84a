package router

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestOnlyItsOwnStreamWaitsForACallAtAFormerLeader(t *testing.T) {
	for name, returned := range map[string]bool{"answered": false, "returned": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.lead(first, 1)
			r.submit(call.Write, "slow")
			r.submit(call.Write, "slower")
			sent := r.expectSent(first, "slow", "slower")
			r.lead(second, 2)
			r.submit(call.Read, "behind")
			r.submit(call.Write, "write", otherStream)
			r.submit(call.Read, "read", otherStream)
			r.expectSent(second, "write", "read")
			for _, d := range sent {
				r.expectSent(second)
				r.shard.Receive(first, &Outcome{Number: d.Number, Returned: returned})
				r.shard.Advance()
			}
			if returned {
				r.expectSent(second, "slow", "slower", "behind")
			} else {
				r.expectSent(second, "behind")
			}
		})
	}
}

func TestStreamsKeepTheirOrderThroughTwoHandovers(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	r.submit(call.Write, "a1")
	a := r.expectSent(first, "a1")[0]
	r.lead(second, 2)
	r.submit(call.Write, "a2")
	r.submit(call.Write, "b1", otherStream)
	b := r.expectSent(second, "b1")[0]
	r.lead(first, 3)
	r.submit(call.Write, "b2", otherStream)
	r.expectSent(first)
	r.shard.Receive(second, &Outcome{Number: b.Number, Returned: true})
	r.shard.Advance()
	r.expectSent(first, "b1", "b2")
	r.answer(a, call.Result{})
	r.expectSent(first, "a2")
}

func TestACallThatAStrayHasHeldUpGoesFirstOnceTheWayLeadsToItsCell(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	stray := r.submit(call.Write, "stray")
	r.expectSent(first, "stray")
	r.failOver()
	r.expect(stray, call.Unknown)
	r.submit(call.Write, "held")
	r.expectSent(abroad)

	r.lead(second, 2)
	r.pass(tick)
	r.submit(call.Write, "later")
	r.expectSent(second, "held", "later")
}
