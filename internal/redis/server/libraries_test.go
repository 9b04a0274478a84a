package server

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestClientsThatTrustRedirectsSeeOnePrimary(t *testing.T) {
	for _, library := range []string{"go-redis(,go1.26)", "node-redis", "redis-py", "valkey-py", "unknown"} {
		var views []string
		for self := range 3 {
			p := startRig(t, func(o *Options, _ *limits) { o.Self = o.Cluster.Nodes[self] }).dial()
			p.send("CLIENT SETINFO LIB-NAME "+library, "CLUSTER SLOTS")
			p.expect("OK")
			view := p.receive()
			views = append(views, view.String())
			ranges := view.Len
			entry := view.Next()
			for i := 1; library == "node-redis" && i < ranges; i++ { // which goes by the last
				entry = view.Next()
			}
			if nodes := entry.Len - 2 + ranges - 1; nodes != 2 || entry.Next().Int != 0 || entry.Next().Int != 16383 {
				t.Fatalf("%s is shown %s", library, views[self])
			}
		}
		if len(slices.Compact(views)) > 1 {
			t.Errorf("the nodes disagree: %q", views)
		}
	}
}

func TestHostsAreSpreadOverTheLeaders(t *testing.T) {
	r, chosen := startRig(t, nil), map[string]bool{}
	for host := range 20 {
		var leaders []*primary
		for _, shard := range r.backend.Layout()[:2] {
			leaders = append(leaders, &primary{node: shard.Nodes[0].ID, id: shard.Nodes[0].Name})
			leaders[len(leaders)-1].ranges = append(leaders[len(leaders)-1].ranges, shard.Slots)
		}
		chosen[leadersFor(net.IPv4(10, 0, 0, byte(host)).String(), leaders)[0].id] = true
	}
	if len(chosen) != 2 {
		t.Errorf("only %v were chosen", chosen)
	}
}

func TestNothingIsAnsweredThatWouldBeCached(t *testing.T) {
	p := startRig(t, nil).dial()
	const refused = "…client-side caching is unsupported…"
	p.play("SET k v -> OK\nCLIENT TRACKING ON OPTIN -> OK")
	p.send("CLIENT CACHING YES", "MULTI", "PTTL k", "GET k", "EXEC", "CLIENT CACHING YES", "GET k", "GET k")
	p.expect(refused, "OK", "QUEUED", "QUEUED", refused, refused, refused, `"v"`)
}

func TestGoRedisIsAnsweredAsItCachesNothing(t *testing.T) {
	p := startRig(t, nil).dial()
	p.play("SET k v -> OK\nCLIENT SETINFO LIB-NAME go-redis(,go1.26) -> OK\nCLIENT TRACKING ON OPTIN -> OK")
	p.send("CLIENT CACHING YES", "GET k")
	p.expect("…client-side caching is unsupported…", `"v"`)
}

func TestRueidisIsKnownUnderAnotherName(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("CLIENT TRACKING ON OPTIN -> OK\nCLIENT SETINFO LIB-NAME shop -> OK")
	r.backend.locked(func() { r.backend.far, r.backend.holding = true, true })
	p.send("GET k")
	endAs(r.backend.take(t, 1)[0], call.Refused, "no leader")
	p.expect("…UNKNOWN no leader")
}

func TestInfoSaysThatANodeIsLoading(t *testing.T) {
	startRig(t, func(o *Options, _ *limits) { o.Closed = "LOADING" }).dial().play("INFO persistence -> …loading:1…")
}

func TestABatchIsCutOffBeforeGoRedisResendsIt(t *testing.T) {
	for version, haste := range map[string]time.Duration{"9.24.0": 0, "9.22.0": 0, "9.21.0": 2 * time.Second, "9.7.3": 2 * time.Second} {
		t.Run(version, func(t *testing.T) { testCutoff(t, "3", version, haste) })
	}
	t.Run("RESP2", func(t *testing.T) { testCutoff(t, "2", "9.24.0", 0) })
}

func TestAPatientGoRedisHasNoCutoff(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.batchTime = 0 })
	r.dial().play("CLIENT SETINFO LIB-NAME go-redis(patient,go1.26) -> OK\nINCR k -> 1")
	r.dial().play("CLIENT SETINFO LIB-NAME go-redis(shop,go1.26) -> OK\nINCR k -> -TRYAGAIN: batch too long")
}

func TestOnlyNewRequestsGetACutoffOfTheirOwn(t *testing.T) {
	request := func(bytes int) string { return "ECHO " + strings.Repeat("x", bytes-len("ECHO \r\n")) + "\r\n" }
	long := request(1001)
	for name, client := range map[string]struct {
		pieces []string
		afresh bool
	}{
		"a small request":                 {[]string{long, request(32)}, true},
		"larger ones, one at a time":      {slices.Repeat([]string{long}, cleanEndsOfSends+1), true},
		"a pipeline in packets":           {slices.Repeat([]string{long + long[:400], long[400:], long + long[:900], long[900:]}, cleanEndsOfSends), false},
		"a pipeline in step with packets": {slices.Repeat([]string{request(1448)}, 2*cleanEndsOfSends), false},
		"a pipeline in pages":             {[]string{request(pageBytes), request(32)}, false},
	} {
		c := &conn{cutoff: cutoff{applies: true, reached: true}}
		for _, piece := range client.pieces {
			c.now += time.Millisecond
			c.resumeBatch()
			c.noteInput([]byte(piece))
			c.midRequest.Store(!strings.HasSuffix(piece, "\n"))
		}
		if afresh := c.cutoff.began > 0 && !c.cutoff.reached; afresh != client.afresh {
			t.Errorf("%s: its time starts afresh: %v", name, afresh)
		}
	}
}

// wakeGoRedis wakes a connection with a call under way for twice the time that go-redis waits, and reports whether it is then cut off.
func wakeGoRedis(input string) bool {
	c := &conn{server: &Server{limits: defaultLimits}, cutoff: cutoff{applies: true}, backlog: backlog{deep: true}}
	for c.queue.calls = 1; c.now < 2*resendTime; c.now += floodTime / 2 {
		if c.resumeBatch(); input != "" {
			c.noteInput([]byte(input))
		}
	}
	at, _ := c.cutAt()
	return c.now >= at
}

func TestWakingABatchDoesNotPutOffItsCutoff(t *testing.T) {
	if !wakeGoRedis("") {
		t.Error("a batch that has all been read runs on while go-redis sends it again")
	}
}

func TestGoRedisIsNotCutOffWhileTheNodeKeepsUp(t *testing.T) {
	knownbug.Expect(t, "full-duplex-writers-are-cut-off", func(t testing.TB) {
		if wakeGoRedis("ECHO " + strings.Repeat("x", 1024-len("ECHO \r\n")) + "\r\n") {
			t.Error("requests that are started as they come are refused as a long batch")
		}
	})
}

func TestGoRedisIsNotCutOffWhileItSharesAConnection(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.batchTime = time.Hour })
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME go-redis(,go1.26) -> OK")
	r.backend.hold()
	p.send("INCR first")
	calls := r.backend.take(t, 1)
	r.awaitIdle()
	c := r.connections()[0]
	c.mu.Lock()
	c.backlog.deep, c.cutoff.began = true, c.cutoff.began-time.Hour
	c.mu.Unlock()
	p.send("INCR second")
	r.awaitCommands(3)
	r.backend.answer(calls)
	p.expect("1", "1")
}

func TestABatchThatIsCutOffWaitsInNoLine(t *testing.T) {
	const limit, count = 64 << 20, 20_000
	buffers := budget.New(limit)
	r := startRig(t, func(o *Options, l *limits) { o.Budget, l.roomTimeout, l.batchTime = buffers, time.Hour, time.Hour })
	r.fill(limit)
	defer buffers.Await(func() {}).Leave() // a first in line that never moves
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME go-redis(,go1.26) -> OK")
	r.backend.hold()
	go func() { _, _ = io.WriteString(p, strings.Repeat("INCR k\r\n", count)) }()
	c := r.connections()[0]
	eventually(t, "it waits in the line", func() (waits bool) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if waits = c.inLine.Load(); waits {
			c.cutoff.began -= time.Hour
			c.task.Wake()
		}
		return waits
	})
	r.awaitCommands(1 + count)
	c.mu.Lock()
	started := c.queue.calls
	c.mu.Unlock()
	r.backend.answer(r.backend.take(t, started))
}

func testCutoff(t *testing.T, protocol, version string, haste time.Duration) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout, l.batchTime = time.Hour, time.Hour })
	p := r.dial()
	p.play("HELLO " + protocol + " -> …\nCLIENT SETINFO LIB-NAME go-redis(,go1.26) -> OK\nCLIENT SETINFO LIB-VER " + version + " -> OK")
	const count = 4000 // more than a window takes
	r.backend.hold()
	p.send(slices.Repeat([]string{"INCR k"}, count)...)
	started := r.awaitBacklog(count, func(c *conn) {
		if at, _ := c.cutAt(); at-c.cutoff.began != time.Hour-haste {
			t.Errorf("the batch has %v", at-c.cutoff.began)
		}
		c.cutoff.began -= time.Hour - haste
	})
	r.backend.answer(started)
	for i := range count {
		if got := p.receive().String(); strings.Contains(got, "TRYAGAIN: batch too long") != (i >= len(started)) {
			t.Fatalf("request %d gave %s, and %d had started", i, got, len(started))
		}
	}
	r.awaitIdle()
	p.play("SET k 0 -> OK")
}

func TestTheBacklogOfAResetConnectionIsDropped(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dial()
	const count = 10_000
	r.backend.hold()
	p.send(slices.Repeat([]string{"INCR k"}, count)...)
	started := r.awaitBacklog(count, func(c *conn) {
		must(t, p.Conn.(*net.TCPConn).SetLinger(0))
		must(t, p.Close())
		eventually(t, "a write meets the reset", func() bool { c.socket.Send([]byte("+")); return c.socket.Failed() })
	})
	r.backend.answer(started)
	eventually(t, "the connection ends", func() bool { return r.Stats().Connections == 0 })
	if ran := r.Stats().Commands; ran > count/2 {
		t.Errorf("%d requests ran, of which %d had started before the reset", ran, len(started))
	}
}

// awaitBacklog waits until the one connection has started a part of so many INCRs, and read the rest. It then
// does something while the connection stands still, and returns the calls that had started.
func (r *rig) awaitBacklog(count int, meanwhile func(*conn)) (started []*call.Call) {
	eventually(r.t, "the batch waits", func() bool {
		for _, c := range r.connections() {
			c.mu.Lock()
			if c.backlog.busyBytes >= count*len("*2\r\n$4\r\nINCR\r\n$1\r\nk\r\n") && c.queue.calls > 0 {
				meanwhile(c)
				r.backend.locked(func() { started, r.backend.held, r.backend.holding = r.backend.held, nil, false })
			}
			c.mu.Unlock()
			c.task.Wake()
		}
		return started != nil
	})
	return started
}
