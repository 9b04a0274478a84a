package router

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestAReadThatOvertakesKeepsItsPlaceInItsStream(t *testing.T) {
	for name, fate := range map[string]func(*rig, dispatched){
		"answered": func(r *rig, read dispatched) { r.answer(read, call.Result{}) },
		"returned": func(r *rig, read dispatched) { r.shard.Receive(second, &Outcome{Number: read.Number, Returned: true}) },
		"lost":     func(r *rig, _ dispatched) { r.pass(quietTime + tick) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.lead(first, 1)
			r.submit(call.Write, "slow")
			slow := r.expectSent(first, "slow")[0]
			r.lead(second, 2)
			r.submit(call.Read, "behind slow")
			read := r.submit(call.Read, "read", otherStream)
			r.submit(call.Write, "write", otherStream)
			r.submit(call.Read, "behind write", otherStream)
			fate(r, r.expectSent(second, "read")[0])
			r.pass(tick)
			if name == "answered" {
				write := r.expectSent(second, "write")[0]
				r.shard.Receive(second, &Outcome{Number: write.Number, Returned: true})
			}
			r.expectSent(second)
			if r.answer(slow, call.Result{}); name == "answered" {
				r.expect(read, call.Answered)
				r.expectSent(second, "behind slow", "write", "behind write")
			} else {
				r.expectSent(second, "behind slow", "read", "write", "behind write")
			}
		})
	}
}

func TestAWriteThatOvertakesIsSentAgainOnlyUnderOnce(t *testing.T) {
	r := newRig(t)
	r.lead(first, 1)
	r.submit(call.Write, "slow")
	slow := r.expectSent(first, "slow")[0]
	r.lead(second, 2)
	plain := r.submit(call.Write, "plain", otherStream)
	r.submit(call.Write, "once", otherStream, otherStream, once)
	r.expectSent(second, "plain", "once")
	r.answer(slow, call.Result{})
	r.pass(drainTime + 2*tick)
	r.submit(call.Write, "behind plain", otherStream)
	r.answer(r.expectSent(second, "once")[0], call.Result{})
	r.pass(call.Timeout - drainTime)
	r.expect(plain, call.Unknown)
	r.expectSent(second, "behind plain")
}
