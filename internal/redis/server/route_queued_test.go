package server

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

func TestNoWritePassesOneThatIsBehindABarrier(t *testing.T) {
	old, next := startPrimaries(t, time.Hour)
	barriers := make(chan barrier, 1)
	old.backend.barriers.Store(&barriers)
	old.backend.turn(0, 3, 3, topology.Settled)
	old.backend.turn(1, 2, 2, topology.Turning) // so that nothing is redirected
	before, after := old.dialNamed("ioredis"), next.dialNamed("ioredis")
	before.send("GET b")
	b := <-barriers
	before.send("GET b", "PING", "INCR c")
	eventually(t, "a drain names only the other node's slot", func() bool {
		return slices.Equal(old.Drain().Redirects, []topology.Redirect{redirect.Queued(7365)})
	})
	after.send("INCR c")
	time.Sleep(2 * pollInterval) // in which it would have passed
	b.done(topology.Drained{})
	before.expect("nil", "nil", "PONG", "1")
	after.expect("2")
}

func TestAWaitForQueuedRequestsEnds(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.maxDrainTime = 0 })
	barriers := make(chan barrier, 1)
	r.backend.barriers.Store(&barriers)
	r.backend.turn(0, 3, 3, topology.Settled)
	p := r.dialNamed("ioredis")
	p.send("INCR b")
	(<-barriers).done(topology.Drained{Redirects: []topology.Redirect{redirect.Queued(slotB)}})
	p.expect("-TRYAGAIN: …still waiting…")
}
