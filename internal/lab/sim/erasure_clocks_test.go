package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// An erasure follows a send's reply by 20 ms, or a send follows an erasure's by the margin and the clocks' difference.
// A send that has run before the erasure leaves no key either, so both outcomes are certain.
func TestClocksThatDifferDoNotReorderASendAndAnErasure(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		for region, skew := range []time.Duration{450 * millisecond, -450 * millisecond, 400 * millisecond, -400 * millisecond} {
			for _, p := range w.in(topology.Region(region)) {
				defer w.setClock(p, skew-p.life.origin%wallError)()
			}
		}
		w.run(5 * second)
		write := func(via *process, key string, commands ...[]string) {
			c := callOf(call.Write, key, commands...)
			w.callAll(via, c)
			w.expect(c.Outcome == call.Answered && c.Reply[0] != '-', "%q gives %q", commands, c.Reply)
		}
		wait := func(d time.Duration) func() { return func() { w.run(d) } }
		var checks []func()
		for from := range topology.Region(w.regions) {
			for to := range topology.Region(w.regions) {
				for arrives := range int64(2) {
					sender, receiver := "{"+w.homed(from, "sender")+"}", "{"+w.homed(to, fmt.Sprint("receiver", from, arrives))+"}"
					via := w.gateway(pick(w.random, from, to)) // for both, as no client is faster than the links
					send := func() { write(via, sender, []string{"INCR", sender}, []string{"HS.SEND", "SET", receiver, "1"}) }
					erase := func() { write(via, receiver, []string{"HS.ERASE", receiver}) }
					if arrives == 1 {
						all(erase, wait(3*second), send)()
					} else {
						all(send, wait(20*millisecond), erase)()
					}
					checks = append(checks, func() {
						reply, err := w.askAny(call.StrongRead, receiver, "EXISTS", receiver)
						w.expect(err == nil && reply.Int == arrives, "%s has %d keys, want %d (%v)", receiver, reply.Int, arrives, err)
					})
				}
			}
		}
		w.run(8 * second)
		all(checks...)()
	})
}
