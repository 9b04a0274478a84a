package server

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/closing"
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
		return queuesOnly(old.Drain().Redirects, slotC)
	})
	after.send("INCR c")
	time.Sleep(2 * closing.PollInterval) // in which it would have passed
	b.done(topology.Drained{})
	before.expect("nil", "nil", "PONG", "1")
	after.expect("2")
}

func TestAWaitForQueuedRequestsEnds(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime = 0 })
	barriers := make(chan barrier, 1)
	r.backend.barriers.Store(&barriers)
	r.backend.turn(0, 3, 3, topology.Settled)
	p := r.dialNamed("ioredis")
	p.send("INCR b")
	(<-barriers).done(topology.Drained{Redirects: []topology.Redirect{redirect.Queued(slotB, 1)}})
	p.expect("-TRYAGAIN: …still waiting…")
}

// answerBarriers has each report one backlog for the key b, in the epoch that a function gives for its number.
func (r routedRig) answerBarriers(t *testing.T, epoch func(n uint64) uint64) (count *atomic.Uint64) {
	barriers, count := make(chan barrier, 1), new(atomic.Uint64)
	r.backend.barriers.Store(&barriers)
	r.backend.turn(0, 3, 3, topology.Settled)
	go func() {
		for {
			select {
			case b := <-barriers:
				b.done(topology.Drained{Redirects: []topology.Redirect{redirect.Queued(slotB, epoch(count.Add(1)))}})
			case <-t.Context().Done():
				return
			}
		}
	}()
	return count
}

func TestAClientThatGoesOnWritingAtAnotherNodeStarvesNobody(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime, l.MaxWaitTime, l.roomTimeout = 10*time.Second, time.Hour, time.Hour })
	count := r.answerBarriers(t, func(n uint64) uint64 { return n / 10 })
	r.dialNamed("node-redis").play("INCR b -> 1\nINCR b -> 2")
	if count.Load() != 20 {
		t.Errorf("it went on after %d reports, and not at the first of the next epoch but one", count.Load())
	}
}

func TestABacklogThatStandsStillHoldsUpAPipelineOnlyOnce(t *testing.T) {
	const requests = 2000 // which would outlast the test if each had its full wait
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime, l.MaxWaitTime = 200*time.Millisecond, time.Hour })
	r.answerBarriers(t, func(uint64) uint64 { return 1 })
	p, began := r.dialNamed("node-redis"), time.Now()
	p.send(slices.Repeat([]string{"INCR b"}, requests)...)
	for range requests {
		if p.expect("-TRYAGAIN: …"); time.Since(began) > 30*time.Second {
			t.Fatal("each request waits anew")
		}
	}
}

func TestAWaitCoversWhatWasQueuedBehindARedirect(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime, l.MaxWaitTime, l.roomTimeout = time.Hour, time.Hour, time.Hour })
	barriers := make(chan barrier, 1)
	r.backend.barriers.Store(&barriers)
	r.backend.turn(0, 3, 3, topology.Settled)
	p := r.dialNamed("ioredis")
	p.send("GET b")
	holding, queued := []topology.Redirect{{ID: 1, Slot: slotC, Holding: true}}, []topology.Redirect{redirect.Queued(slotB, 5)}
	for _, report := range [][]topology.Redirect{holding, holding, queued, queued} {
		select {
		case b := <-barriers:
			b.done(topology.Drained{Redirects: report})
		case <-time.After(10 * time.Second):
			t.Fatal("it has not waited")
		}
	}
	(<-barriers).done(topology.Drained{})
	p.expect("nil")
}
