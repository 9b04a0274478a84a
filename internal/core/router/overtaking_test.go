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
