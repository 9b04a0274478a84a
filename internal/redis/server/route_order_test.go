package server

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// awaitHeld returns the redirect for which some request is waiting.
func (r *rig) awaitHeld(t *testing.T) (id uint64) {
	t.Helper()
	eventually(t, "a request waits for a redirected one", func() bool {
		return slices.ContainsFunc(r.Drain().Redirects, func(e topology.Redirect) bool { id = e.ID; return e.Holding })
	})
	return id
}

// An heir has the data of the rig whose slots it has taken, and a layout of its own.
type heir struct {
	*fakeBackend
	former *rig
	layout *topology.Layout
}

func (h heir) Layout() *topology.Layout { return h.layout }

func (h heir) AwaitDrains(requests []topology.Redirect, done func(topology.Drained)) {
	for _, r := range requests {
		h.former.Advance(r)
	}
	go func() { done(h.former.Drain()) }()
}

// startPrimaries returns the old and the new primary of the key c.
func startPrimaries(t *testing.T, patience time.Duration) (old, next routedRig) {
	old = startRoutedRig(t, func(l *limits) { l.FetchTime, l.RedirectInterval = patience, time.Hour })
	layout := *old.backend.Layout()
	layout.Shards = slices.Clone(layout.Shards)
	layout.Shards[1] = topology.ShardLayout{Leader: portOf(3, 0), Primary: portOf(3, 10), Phase: topology.Settled, Turned: layout.Serial}
	next = openClusterPort(t, startRig(t, func(o *Options, _ *limits) { o.Backend = heir{old.backend, old.rig, &layout} }))
	old.backend.heir.Store(next.Server)
	return old, next
}

func TestARedirectedRequestKeepsItsPlace(t *testing.T) {
	for request, replies := range map[*[]string][2][]string{
		{"GET c"}:                  {{movedC}, {"nil"}},
		{"INCRBY c 0"}:             {{movedC}, {"0"}},
		{"MULTI", "GET c", "EXEC"}: {{"OK", "QUEUED", movedC}, {"OK", "QUEUED", "[nil]"}},
	} {
		old, next := startPrimaries(t, time.Hour)
		before, after := old.dialNamed("ioredis"), next.dialNamed("ioredis")
		before.send(*request...)
		before.expect(replies[0]...)
		before.send("INCR c", "GET c") // as if MOVED were still on its way
		old.awaitHeld(t)
		after.send(append(*request, "INCR c")...)
		after.expect(append(replies[1], "2")...)
		before.expect("1", `"1"`)
	}
}

func TestARedirectedRequestThatWasPassedIsRefused(t *testing.T) {
	for _, at := range []string{"old", "next"} {
		old, next := startPrimaries(t, 0)
		peers := map[string]*peer{"old": old.dialNamed("node-redis"), "next": next.dialNamed("node-redis")}
		peers["old"].play("SET c first -> " + movedC)
		peers[at].play("SET c second -> OK")
		peers["next"].play("SET c first -> -TRYAGAIN: …redirected…\nGET c -> \"second\"\nSET c first -> OK")
	}
}

func TestOnlyANodeWithoutSlotsRedirectsAmidARun(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.RedirectInterval, l.FetchTime = time.Hour, 0 })
	run := func(version, first string) {
		t.Helper()
		p := r.dialNamed("ioredis")
		p.play("CLIENT SETINFO LIB-VER " + version + " -> OK")
		p.send("SET c 1", "SET c 2")
		p.expect(first, "…")
	}
	run("6.2.0", "OK")
	r.backend.turn(0, 1, 1, topology.Settled)
	run("5.11.1", "OK") // which would give MOVED to the application
	run("6.2.0", movedC)
	run("10.0.0", movedC)

	r = startRoutedRig(t, nil)
	r.backend.turn(0, 1, 1, topology.Settled)
	p := r.dialNamed("iovalkey") // whose unawaited writes come one by one
	r.backend.turn(1, 2, 2, topology.Turning)
	r.backend.hold()
	p.send("SET c 1")
	first := r.backend.take(t, 1)
	r.awaitIdle()
	r.backend.turn(1, 2, 2, topology.Settled)
	p.send("SET c 2")
	r.awaitConn("the second waits, and so has seen the overlap", func(c *conn) bool { return c.work != nil })
	r.backend.answer(first)
	p.expect("OK", movedC)
}

func TestAStopLetsIoredisLeaveByItself(t *testing.T) {
	for s, want := range map[closing.Situation]closing.Stage{
		{Leaves: true}: closing.Serving,
		{Leaves: true, AtRest: true, SilentFor: closing.HaltTime}: closing.Closing,
		{Leaves: true, LastedFor: closing.StuckTime}:              closing.Closing,
		{}: closing.Closing,
	} {
		if s.Traits = library.ResendsOnlyUnanswered; s.Stage() != want {
			t.Errorf("%+v is at stage %d, want %d", s, s.Stage(), want)
		}
	}
}

func TestWithoutClusterPortsIoredisHasOneMasterAndSpares(t *testing.T) {
	r := startRoutedRig(t, nil)
	r.backend.setLayout(false, func(shard topology.Shard) topology.NodeID { return topology.NodeID(1 + shard%3) })
	r.anyKey.dialNamed("ioredis").play(`CLIENT SETINFO LIB-VER 6.2.0 -> OK
		CLUSTER SLOTS -> [[0 0 ["127.0.0.1" …] ["127.0.0.1" …] ["127.0.0.1" …]] [0 16383 ["127.0.0.1" …]]]`)
}

func TestATransactionThatMayHaveLostItsWatchIsRefusedOnce(t *testing.T) {
	r := startRoutedRig(t, nil)
	layout := *r.backend.Layout()
	layout.Shards = slices.Clone(layout.Shards)
	layout.Shards[0].Orphaned = 1
	r.backend.layout.Store(&layout)
	runs := multi("SET b 1") + " -> [OK]\n"
	for _, library := range []string{"ioredis", "redis-py"} {
		r.dialNamed(library).play("WATCH b -> OK\n" + runs + multi("SET b 2") + " -> -TRYAGAIN: …WATCH…\nGET b -> \"1\"\n" + runs)
	}
	r.dialNamed("go-redis").play(runs)
}

func TestAStopKeepsItsPortOpenForAKeptSlot(t *testing.T) {
	r := startRoutedRig(t, nil)
	watcher, stopped := r.dialNamed("ioredis"), make(chan error)
	watcher.play("WATCH b -> OK")
	layout := *r.backend.Layout()
	layout.Shards = slices.Clone(layout.Shards)
	layout.Shards[0].Primary, layout.Shards[0].Kept = portOf(1, 10), map[topology.Slot]topology.Endpoint{slotB: portOf(3, 10)}
	r.backend.layout.Store(&layout)
	go func() { stopped <- r.Shutdown(t.Context()) }()
	time.Sleep(4 * closing.PollInterval) // in which it would have closed
	r.dialNamed("ioredis").play("SET b 1 -> OK\nQUIT -> OK")
	watcher.play(multi("SET b 2") + " -> nil")
	for _, c := range r.connections() {
		c.abort()
	}
	must(t, <-stopped)
}

func TestAHoldCountsAgainstTheRequest(t *testing.T) {
	const held = 50 * time.Millisecond
	r := startRoutedRig(t, func(l *limits) { l.FetchTime, l.roomTimeout = time.Hour, time.Hour })
	p := r.dialNamed("ioredis")
	p.play("GET c -> " + movedC)
	r.backend.hold()
	p.send("INCR c")
	id := r.awaitHeld(t)
	time.Sleep(held)
	r.Advance(topology.Redirect{ID: id, State: topology.Answered})
	calls := r.backend.take(t, 1)
	if calls[0].Waited < held {
		t.Errorf("it has waited only %v", calls[0].Waited)
	}
	r.backend.answer(calls)
}

func TestAPassedRedirectIsRefusedAfterItsNodeHasStopped(t *testing.T) {
	for _, at := range []string{"old", "next"} {
		old, next := startPrimaries(t, 0)
		peers := map[string]*peer{"old": old.dialNamed("node-redis"), "next": next.dialNamed("node-redis")}
		peers["old"].play("SET c first -> " + movedC)
		peers[at].play("SET c second -> OK")
		for _, r := range old.Drain().Redirects { // which end with the process
			old.Advance(topology.Redirect{ID: r.ID, State: topology.Answered})
		}
		peers["next"].play("SET c first -> -TRYAGAIN: …redirected…\nGET c -> \"second\"\nSET c first -> OK")
	}
}

// If it ran unnoticed, its entry would be passed later, and have another client's equal request refused.
func TestARedirectedRequestIsKnownOnAConnectionThatHasLongUsedTheNewPrimary(t *testing.T) {
	old, next := startPrimaries(t, 0)
	after := next.dialNamed("Lettuce")
	after.play("GET c -> nil")
	old.dialNamed("Lettuce").play("GET c -> " + movedC)
	after.play("GET c -> nil")
	next.dialNamed("Lettuce").play("SET c 1 -> OK\nGET c -> \"1\"")
}
