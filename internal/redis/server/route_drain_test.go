package server

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/route"
)

const refusedAsPassed = "-TRYAGAIN: …later ones…"

// startDrainedRig returns a primary of the key b that passes c on, and a client of its.
func startDrainedRig(t *testing.T, maxDrainTime time.Duration) (routedRig, *peer) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime = maxDrainTime })
	r.backend.turn(0, 3, 3, topology.Settled)
	r.backend.turn(1, 2, 2, topology.Turning) // so that nothing is redirected
	return r, r.dialNamed("ioredis")
}

// sendToBarrier returns once the first of the requests is waiting for other nodes.
func (r routedRig) sendToBarrier(p *peer, requests ...string) barrier {
	barriers := make(chan barrier, 1)
	r.backend.barriers.Store(&barriers)
	defer r.backend.barriers.Store(nil)
	p.send(requests...)
	return <-barriers
}

func queuesOnly(report []topology.Redirect, slot topology.Slot) bool {
	return len(report) == 1 && report[0] == redirect.Queued(slot, report[0].Digest)
}

func (r routedRig) expectQueued(t *testing.T, slot topology.Slot) {
	t.Helper()
	if got := r.Drain().Redirects; !queuesOnly(got, slot) {
		t.Errorf("a drain reports %v, and so would let slot %d be passed", got, slot)
	}
}

func TestADrainSearchesBehindARequestOfManyWords(t *testing.T) {
	r, p := startDrainedRig(t, time.Hour)
	b := r.sendToBarrier(p, "DEL"+strings.Repeat(" b", proxy.MaxWords), "INCR c")
	r.expectQueued(t, slotC)
	b.done(topology.Drained{})
	p.expect("0", "1")
}

func TestADrainReportsARequestWhoseSlotMovesAsItWaits(t *testing.T) {
	r, p := startDrainedRig(t, time.Hour)
	b := r.sendToBarrier(p, "INCR b")
	r.backend.turn(0, 2, 2, topology.Turning)
	r.expectQueued(t, slotB)
	b.done(topology.Drained{})
	p.expect("1")
}

func TestAWriteBehindMoreThanADrainSearchesIsRefused(t *testing.T) {
	const fillers = 6
	r, p := startDrainedRig(t, time.Hour)
	filler := "SET b " + strings.Repeat("x", route.MaxSearchedBytes/4)
	p.play(filler + " -> OK") // so that it reads far ahead
	r.backend.turn(0, 2, 2, topology.Settled)
	r.backend.turn(0, 3, 3, topology.Settled)
	b := r.sendToBarrier(p, "DEL b")
	for range fillers {
		p.send(filler)
	}
	p.send("SET c first")
	r.awaitConn("it has read everything", func(c *conn) bool {
		return bytes.HasSuffix(bytes.Join(slices.Collect(c.input.Unread()), nil), []byte("first\r\n"))
	})
	r.Drain()
	r.anyKey.dialNamed("go-redis").play("SET c second -> OK") // as the new primary now would
	b.done(topology.Drained{})
	p.expect("1")
	for range fillers {
		p.expect("OK")
	}
	p.expect(refusedAsPassed)
	p.play(`GET c -> "second"`)
}

func TestAWriteThatADrainLeftBehindABlockingReadIsRefused(t *testing.T) {
	for _, returns := range []bool{false, true} {
		r, p := startDrainedRig(t, time.Hour)
		p.play("DEL b -> 0")
		p.send("PING", "BLPOP b 0", "INCR c", "INCR {b}2")
		p.expect("PONG")
		if r.Drain(); returns {
			r.backend.turn(1, 3, 3, topology.Settled)
		}
		r.dialNamed("go-redis").play("RPUSH b x -> 1")
		p.expect(`["b" "x"]`, refusedAsPassed, "1")
		p.play("INCR c -> 1")
	}
}

func TestAWriteThatADrainHasNoTimeForIsRefused(t *testing.T) {
	r, p := startDrainedRig(t, 0)
	_, err := p.Write([]byte("*2\r\n$4\r\nINCR\r\n"))
	must(t, err)
	r.awaitConn("it has the start", func(c *conn) bool { return len(c.input.Partial) > 0 })
	r.Drain()
	_, err = p.Write([]byte("$1\r\nc\r\n"))
	must(t, err)
	p.expect(refusedAsPassed)
	p.play("INCR c -> 1")
}

func TestARequestThatADrainHasSeenIsNotRedirected(t *testing.T) {
	r, p := startDrainedRig(t, time.Hour)
	r.backend.turn(1, 2, 2, topology.Settled)
	b := r.sendToBarrier(p, "GET b", "INCR c")
	r.expectQueued(t, slotC) // for an equal request, which would take its place
	b.done(topology.Drained{})
	p.expect("nil", "1")
}

func TestOnlyAClientThatAwaitsItsWritesHasOneRedirected(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.AwaitedCalls = 2 })
	r.dialNamed("ioredis").play("INCR c -> 1\nINCR c -> 2\nINCR c -> " + movedC)
}

func TestANamelessClientsMapListsReplicas(t *testing.T) {
	startRoutedRig(t, nil).dial().play(`CLUSTER SLOTS -> [[0 4095 ["127.0.0.1" 13 …] ["127.0.0.1" 13 …]] [4096 …]`)
}

func TestADrainDoesNotWaitForInputThatWillNeverRun(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxDrainTime, l.patience = time.Hour, time.Hour })
	p := r.dialNamed("ioredis")
	p.send("QUIT", "INCR c")
	p.expect("OK")
	r.awaitDrain(t)
}

func (r routedRig) awaitDrain(t *testing.T) topology.Drained {
	t.Helper()
	var report atomic.Pointer[topology.Drained]
	go func() { report.Store(new(r.Drain())) }()
	eventually(t, "the drain has ended", func() bool { return report.Load() != nil })
	return *report.Load()
}

func TestABacklogHoldsUpOnlyItsOwnSlots(t *testing.T) {
	t.Run("in one batch", func(t *testing.T) { testBacklog(t, 3) })
	t.Run("in two", func(t *testing.T) { testBacklog(t, 2) })
}

func testBacklog(t *testing.T, atOnce int) {
	r, p := startDrainedRig(t, time.Hour)
	r.backend.hold()
	requests := []string{"INCR b", "DBSIZE", "INCR c"}
	p.send(requests[:atOnce]...)
	first := r.backend.take(t, 1)
	if atOnce < len(requests) {
		p.send(requests[atOnce:]...)
		r.awaitConn("it has arrived", func(c *conn) bool { return c.socket.Unread()+c.input.Bytes() > 0 })
	}
	defer p.expect("1", "…", "1")
	defer r.backend.answer(first)
	if got := r.awaitDrain(t).Redirects; !queuesOnly(got, slotC) {
		t.Errorf("the drain reports %v", got)
	}
}

func TestARequestIsRefusedIfAnotherNodeIsSilentAndTheNextGoesOnWaiting(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.MaxWaitTime = 0 })
	r.backend.turn(0, 3, 3, topology.Settled)
	p, barriers := r.dialNamed("ioredis"), make(chan barrier, 8)
	r.backend.barriers.Store(&barriers)
	const silent = "-TRYAGAIN: another node…"
	p.send("INCR b", "MULTI", "INCR b", "EXEC")
	p.expect(silent, "OK", "QUEUED", silent)
	p.play("INCR b -> " + silent)
	(<-barriers).done(topology.Drained{})
	p.play("INCR b -> 1")
}

func TestALoadOnANodesOwnSlotsHoldsUpNoDrain(t *testing.T) {
	r, p := startDrainedRig(t, time.Hour)
	r.backend.hold()
	p.send("INCR b", "DBSIZE", "INCR b")
	first := r.backend.take(t, 1)
	defer p.expect("1", "…", "2")
	defer r.backend.answer(first)
	r.awaitConn("it is taken for a stream", func(c *conn) bool { c.input.Stream = true; return true })
	r.awaitDrain(t)
}

// Other clients' first requests for a shard wait for the drain, and are refused after MaxWaitTime.
func TestALargeBacklogForMovedSlotsHoldsUpNoDrain(t *testing.T) {
	r, p := startDrainedRig(t, route.DefaultLimits.MaxDrainTime)
	r.backend.hold()
	p.send("INCR c", "DBSIZE", "INCR c")
	first := r.backend.take(t, 1)
	r.backend.hold()
	r.backend.answer(first)
	defer r.resume()
	r.awaitConn("it is taken for a stream", func(c *conn) bool { c.input.Stream = true; return c.output.Places() == 0 })
	began := time.Now()
	r.Drain()
	knownbug.Expect(t, "cluster-port-waits-without-a-deadline", func(t testing.TB) {
		if took := time.Since(began); took > route.DefaultLimits.MaxWaitTime {
			t.Errorf("the drain took %v", took)
		}
	})
}
