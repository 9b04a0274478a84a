package server

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

func (r *rig) beginStop() (stopped chan error) {
	stopped = make(chan error)
	go func() { stopped <- r.Shutdown(context.Background()) }()
	eventually(r.t, "the stop has begun", r.ending.Begun)
	return stopped
}

// Each write of the second connection waits for a round, so these outlast any fixed wait.
func TestAStopClosesNoConnectionOfRedisPyWhileAnotherIsBusy(t *testing.T) {
	slow.SkipIfShort(t)
	for name, occupy := range map[string]func(*rig, *peer) (end func()){
		"with a write": func(r *rig, p *peer) func() {
			r.backend.hold()
			p.send("INCR k")
			calls := r.backend.take(r.t, 1)
			return func() { r.backend.answer(calls); p.expect("1") }
		},
		"with a transaction": func(_ *rig, p *peer) func() {
			p.play("WATCH k -> OK")
			return func() { p.send("MULTI", "INCR k", "EXEC"); p.expect("OK", "QUEUED", "[1]") }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRig(t, nil)
			r.stopWindows()
			busy, other := r.dialAs("redis-py"), r.dialAs("redis-py")
			end := occupy(r, busy)
			stopped := r.beginStop()
			other.play("INCR n -> 1\nINCR n -> 2")
			late := r.dialAs("redis-py")
			end()
			for _, p := range []*peer{busy, other, late} {
				p.expectEnd()
			}
			must(t, errors.Join(busy.Close(), other.Close(), late.Close(), <-stopped))
		})
	}
}

func TestAHeldWriteOfRedisPyIsClosedUnanswered(t *testing.T) {
	r := startRig(t, nil)
	p := r.dialAs("redis-py")
	r.awaitIdle()
	r.connections()[0].pollHolding(poll.Now(), poll.Now())
	r.stop()
	p.send("INCR k")
	if p.expectEnd(); r.backend.lastRequest().Kind.Changes() {
		t.Error("the write has run")
	}
}

// The write seems to have been held for a whole round.
func TestAHeldWriteOfRedisPyIsAnsweredInTime(t *testing.T) {
	r := startRoutedRig(t, nil)
	p := r.dialNamed("redis-py")
	r.awaitIdle()
	r.connections()[0].pollHolding(poll.Now(), poll.Now())
	r.ending.Begin(poll.Now())
	r.backend.hold()
	p.send("INCR b")
	r.awaitConn("the write is released", func(c *conn) bool {
		if c.work != nil && c.held() {
			c.input.Arrived, c.input.NewestAt = c.now-closing.RoundTime, c.now-closing.RoundTime
			c.parting.EndWait(false)
			c.task.Wake()
		}
		return !c.held()
	})
	calls := r.backend.take(t, 1)
	longest := closing.RoundTime + call.Timeout - calls[0].Waited
	r.backend.answer(calls)
	must(t, p.Close())
	knownbug.Expect(t, "a-stop-delays-a-parted-transaction", func(t testing.TB) {
		if longest > 1800*time.Millisecond {
			t.Errorf("its answer may take %v", longest)
		}
	})
}

func TestAStopEndsTheWaitOfRedisPy(t *testing.T) {
	r := startRig(t, nil)
	p := r.block("CLIENT SETINFO LIB-NAME redis-py", "BLPOP a 0")
	stopped := r.beginStop()
	p.expect("OK", "-TRYAGAIN: the node is stopping")
	p.expectEnd()
	must(t, <-stopped)
}

func TestAStopAnswersRedisPyThatHasDroppedItsName(t *testing.T) {
	r := startRig(t, nil)
	watching := openWatch(r)
	stopped := r.beginStop()
	r.dialAs("redis-py").play("RESET -> RESET")
	must(t, errors.Join(watching.Close(), <-stopped))
}

func TestANodeThatStopsOutsideAnyTransactionHasNoWatchers(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.dialNamed("redis-py").play("WATCH c -> OK\nUNWATCH -> OK")
	if must(t, <-r.beginStop()); r.HasWatchers() {
		t.Error("other nodes would take its end for a failure")
	}
}

func TestANewConnectionOfRedisPyLetsItsClosedOnesFailFirst(t *testing.T) {
	p, began := startRoutedRig(t, nil).dial(), poll.Now()
	if p.play("CLIENT SETINFO LIB-NAME redis-py -> OK"); poll.Now()-began < refreshTime {
		t.Error("it may write at once")
	}
}

// The busy connection keeps the stop from ending for as long as the test needs.
func TestAStopLeavesALoaderOfRedisPyOneRequestToSendAgain(t *testing.T) {
	t.Parallel()
	const writes = 500
	r := startRoutedRig(t, nil)
	r.stopWindows()
	busy, loader := r.dialNamed("redis-py"), r.dialNamed("redis-py")
	busy.play("WATCH c -> OK")
	loader.play("SET b 0 -> OK")
	stopped := r.beginStop()
	eventually(t, "the loader is held", func() bool {
		return slices.ContainsFunc(r.connections(), func(c *conn) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.held()
		})
	})
	busy.play("GET c -> nil")
	loader.send(slices.Repeat([]string{"INCR b"}, writes)...)
	loader.expect(slices.Repeat([]string{"…"}, writes-2)...)
	loader.expect("499", "-"+string(errPutOff))
	busy.play("GET c -> nil")
	loader.play("INCR b -> -" + string(errPutOff))
	busy.play("GET b -> \"499\"\nUNWATCH -> OK")
	must(t, errors.Join(busy.Close(), loader.Close(), <-stopped))
}

func TestAStopDoesNotWaitForAllStandaloneLoadersAtOnce(t *testing.T) {
	for _, direct := range []bool{true, false} {
		r := startRoutedRig(t, nil)
		r.backend.setLayout(direct, func(topology.Shard) topology.NodeID { return 3 })
		r.anyKey.dialNamed("redis-py").play("WATCH b -> OK")
		if r.ending.Begin(poll.Now()); r.pollAllHolding(poll.Now()) {
			t.Error("it does not wait at first")
		}
		if r.ending.Begin(poll.Now() - closing.StuckTime); r.pollAllHolding(poll.Now()) != direct {
			t.Errorf("with cluster ports: %t, it waits: %t", direct, direct)
		}
	}
}

// Its client may take the new map anywhere, and so send the rest of a pipeline to another node.
func TestAClosedNodeGreetsRedisPyOnlyAtThePortThatItsMapHasToSpare(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.backend.setLayout(true, func(topology.Shard) topology.NodeID { return r.options.Self.ID })
	r.dialAs("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 13 "…" []]] [0 0 ["127.0.0.1" 13 "…" []] ["127.0.0.1" "03" "…" []]]]`)
	for shard := range topology.Shard(r.backend.cluster.Shards) {
		r.backend.turn(shard, 1, 1, topology.Settled)
	}
	r.closeHeld()
	p := r.dial()
	p.send("CLIENT SETINFO LIB-NAME redis-py")
	if v, err := p.next(); err == nil {
		t.Errorf("a greeting at the cluster port gives %v", v)
	}
	r.dialAs("go-redis")
	for range 2 { // as each of a host's processes does
		began := poll.Now()
		r.anyKey.dialNamed("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 11 "…" []]] [0 0 ["127.0.0.1" 11 "…" []] ["127.0.0.1" "01" "…" []]]]`)
		if took := poll.Now() - began; took < 250*time.Millisecond {
			t.Errorf("the map came after %v, before a failed pipeline would ask too", took)
		}
	}
}

func TestRedisPyKnowsOtherNodesThoughOneHasAllSlots(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.backend.setLayout(true, func(topology.Shard) topology.NodeID { return r.options.Self.ID })
	layout := *r.backend.Layout()
	layout.Running = []topology.Endpoint{portOf(1, 10), portOf(3, 10), portOf(2, 10)}
	r.backend.layout.Store(&layout)
	r.dialAs("redis-py").play(`CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 13 "…" []]] [0 0 ["127.0.0.1" 13 "…" []] ["127.0.0.1" "03" "…" []] ["127.0.0.1" "01" "…" []] ["127.0.0.1" "02" "…" []]]]`)
}
