package sim

import (
	"bytes"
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

// A user makes a send that will fail, changes homes, and is erased. They then come back at the first home, and make another.
func TestAnErasureDividesAUsersSendsWhateverTheirHomesClocks(t *testing.T) {
	t.Parallel()
	playOn(t, referenceLayout(), 1, func(w *world) {
		for region, skew := range []time.Duration{450 * millisecond, -450 * millisecond} {
			for _, p := range w.in(topology.Region(region)) {
				defer w.setClock(p, skew-p.life.origin%wallError)()
			}
		}
		w.run(5 * second)
		do := func(at topology.Region, c *call.Call) {
			w.callAll(w.gateway(at), c)
			w.expect(c.Outcome == call.Answered && c.Reply[0] != '-', "%q gives %q", c.Program.Commands, c.Reply)
		}
		receiver := "{" + w.homed(3, "receiver") + "}"
		do(3, callOf(call.Write, receiver, []string{"SET", receiver, "no list"}))
		for first := range topology.Region(2) {
			user := "{" + w.homed(first, "user") + "}"
			writeAt := func(home topology.Region, command ...string) {
				move := callOf(call.Move, user)
				move.Region = home
				do(home, move)
				do(home, callOf(call.Write, user, []string{"DEL", user}, command))
			}
			writeAt(first, "HS.SEND", "RPUSH", receiver, "secret")
			writeAt(1-first, "HS.ERASE", user)
			writeAt(first, "HS.SEND", "RPUSH", receiver, "anew")
			w.run(8 * second)
			read := callOf(call.StrongRead, user, []string{"XRANGE", "homestead:send-errors:" + user, "-", "+"})
			do(first, read)
			w.expect(!bytes.Contains(read.Reply, []byte("secret")) && bytes.Contains(read.Reply, []byte("anew")), "the failed sends of %s are %q", user, read.Reply)
		}
	})
}
