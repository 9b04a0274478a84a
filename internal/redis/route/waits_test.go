package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/route"
)

// The former primary takes seconds over its calls, and the new one waits for those.
func TestAWaitForAnotherNodeEndsWithinARequestsTime(t *testing.T) {
	sweep(t, func(w *world) {
		stale, c, number := w.newClient("ioredis"), w.newClient("ioredis"), 0
		stale.runUntilAnswered(w.keyIn(0, 0), "GET "+w.keyIn(0, 0))
		w.passOn()
		w.callTime = 8 * time.Second
		for range 20 {
			stale.write(w.keyIn(0, 0), &number)
		}
		w.run(w.upTo(100 * step))
		c.layout = w.nodes[w.leaders[0]].Layout()
		began := w.now
		if c.runUntilAnswered(w.keyIn(0, 1), "SET "+w.keyIn(0, 1)+" 1"); w.now-began > call.Timeout {
			w.fail("a write was answered after %v", w.now-began)
		}
	}, "has not said so in time")
}

// A client that only writes is never redirected. This one always has a second's requests queued at the former primary.
func TestAClientThatKeepsABacklogAtTheFormerPrimaryStarvesNobody(t *testing.T) {
	sweep(t, func(w *world) {
		stale, c, key := w.newClient("node-redis"), w.newClient("ioredis"), w.keyIn(0, 0)
		former, open, number := w.leaders[0], 0, 0
		w.spawn(nil, func(t *task) {
			for ; ; t.await(func() bool { return open < 15 }) {
				open, number = open+1, number+1
				stale.linkTo(former).send(func([]reply) { open-- }, fmt.Sprint("SET ", key, "a ", number), "DBSIZE")
			}
		})
		w.run(w.upTo(time.Second))
		w.passOn()
		c.layout = w.nodes[w.leaders[0]].Layout()
		began, outcome := w.now, ""
		c.send(key, func(r reply) { outcome = r.text }, "SET "+key+"b 1")
		for outcome == "" && w.failure == nil {
			w.run(step)
		}
		if outcome != "OK" || w.now-began >= route.DefaultLimits.MaxDrainTime {
			w.fail("a write got %s after %v", outcome, w.now-began)
		} else if w.now-began > 10*writeTime {
			w.seen["a wait for the backlog"]++
		}
	}, "a wait for the backlog")
}

// The connection is waiting for a call when its last input comes, and its client then loses it unnoticed.
func TestInputThatComesDuringAWaitVouchesForNoWatch(t *testing.T) {
	sweep(t, func(w *world) {
		c, key, far := w.newClient("ioredis"), w.keyIn(0, 0), w.keyIn(1, 0)
		if w.leaders[1] == w.leaders[0] {
			w.leaders[1] = w.leaders[0]%nodeCount + 1
			w.run(time.Second)
		}
		c.givesUp = true
		c.runUntilAnswered(key, "WATCH "+key)
		w.callTime = time.Second
		l := c.links[w.leaders[0]]
		l.send(func([]reply) {}, "SET "+far+" 1", "DBSIZE")
		w.run(5 * step)
		l.send(func([]reply) {}, "GET "+key)
		w.run(10 * step)
		l.cut(false)
		c.spoil(key)
	}, "came without a WATCH")
}
