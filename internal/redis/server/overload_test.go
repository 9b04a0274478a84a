package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/outbound"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// increments returns requests for as many users, all of whom are in the rig's one shard.
func increments(from, n int) (requests []string) {
	for i := range n {
		requests = append(requests, fmt.Sprint("INCR user", from+i))
	}
	return requests
}

func startOneShard(t *testing.T, roomTimeout time.Duration) *rig {
	return startRig(t, func(o *Options, l *limits) { o.Cluster.Shards, l.roomTimeout = 1, roomTimeout })
}

func (b *fakeBackend) heldCalls() (n int) {
	b.locked(func() { n = len(b.held) })
	return n
}

func (b *fakeBackend) release() (n int) {
	var calls []*call.Call
	b.locked(func() { calls, b.held, b.holding = b.held, nil, false })
	b.answer(calls)
	return len(calls)
}

// expectRefusals checks that the users' first requests ran, some later ones were refused, and
// those left no trace.
func (p *peer) expectRefusals(users int) {
	p.t.Helper()
	var refused []string
	for i := range users {
		if reply := p.receive().String(); i > 0 && strings.HasPrefix(reply, "-TRYAGAIN: overloaded") {
			refused = append(refused, fmt.Sprint("GET user", i))
		} else if reply != "1" {
			p.t.Fatalf("request %d got %s", i, reply)
		}
	}
	if len(refused) == 0 {
		p.t.Fatal("nothing was refused")
	}
	for _, request := range refused {
		p.play(request + " -> nil")
	}
}

func TestABatchWaitsForRoom(t *testing.T) {
	const users = 3000
	r := startOneShard(t, time.Hour)
	p := r.dial()
	r.backend.hold()
	p.send(increments(0, users)...)
	eventually(t, "the window fills", func() bool { return r.backend.heldCalls() >= 64 })
	r.dial().play("GET other -> nil")
	if n := r.backend.release(); n > 2048 {
		t.Errorf("%d calls were under way before any was answered", n)
	}
	for range users {
		p.expect("1")
	}
}

func TestAShardThatAnswersNothingIsNotWaitedForLong(t *testing.T) {
	const users = 3000
	r := startOneShard(t, 50*time.Millisecond)
	p := r.dial()
	r.backend.hold()
	p.send(increments(0, users)...)
	eventually(t, "all are let in or refused", func() bool { return r.backend.heldCalls()+int(r.Stats().Refused) == users })
	r.backend.release()
	p.expectRefusals(users)
}

func TestLiveTrafficIsShed(t *testing.T) {
	r := startOneShard(t, time.Hour)
	p, users := r.dial(), 0
	r.backend.hold()
	eventually(t, "requests are refused", func() bool {
		p.send(increments(users, 4)...)
		users += 4
		return r.Stats().Refused > 0
	})
	r.backend.release()
	p.expectRefusals(users)
}

// judgeLate has a connection read ahead once, as if its running request had long been waiting.
func judgeLate(r *rig, library, input string) (shed bool) {
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	r.awaitIdle()
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	p.sendRaw(input)
	eventually(r.t, "it has arrived", func() bool { return c.socket.Unread() == len(input) })
	c.socket.Recheck()
	for range 1000 {
		c.input.Ran(4000)
	}
	c.input.Arrived = c.now - 2*inbound.FloodTime
	c.readAhead()
	return c.input.Shedding(c.now)
}

func TestABatchIsNoFloodForEndingWhereRequestsDo(t *testing.T) {
	for name, c := range map[string]struct {
		library  string
		requests int
		shed     bool
	}{
		"live traffic":                     {"unknown", 100, true},
		"a library that sends none":        {"redis-py", 100, false},
		"more than a busy node gets round": {"unknown", inbound.ReadBytes/len("GET ab\r\n") + 100, false},
	} {
		r := startRig(t, func(_ *Options, l *limits) { l.turnBytes = inbound.ReadBytes })
		if shed := judgeLate(r, c.library, strings.Repeat("GET ab\r\n", c.requests)); shed != c.shed {
			t.Errorf("%s: shed is %v", name, shed)
		}
	}
}

func TestABatchThatTricklesInLeavesRoomForOthers(t *testing.T) {
	const users, step, echoes = 3000, 100, 5
	r := startOneShard(t, time.Hour)
	p, sent := r.dial(), 0
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK")
	r.backend.hold()
	trickle := func(requests ...string) { // too little to be deep
		for _, request := range requests {
			sent += len(resp.AppendCommand(nil, strings.Fields(request)...))
		}
		p.send(requests...)
		r.awaitConn("it is taken in", func(c *conn) bool { return c.input.BusyBytes >= sent })
	}
	trickle("INCR first")
	for range echoes {
		trickle("ECHO " + strings.Repeat("x", inbound.ReadBytes/(echoes-1)))
	}
	for from := 0; from < users; from += step {
		trickle(increments(from, step)...)
	}
	r.dial().send("INCR other")
	eventually(t, "another user is let in", func() (held bool) {
		r.backend.locked(func() {
			held = slices.ContainsFunc(r.backend.held, func(c *call.Call) bool { return string(c.Partition) == "other" })
		})
		return held
	})
	r.backend.release()
	for range 1 + echoes + users {
		p.expect("…")
	}
}

// A expensiveBackend finds the reads of one user expensive, and holds them until it is told.
type expensiveBackend struct {
	*fakeBackend
	running atomic.Int32
	proceed chan struct{}
}

func (b *expensiveBackend) TryRead(c *call.Call) bool {
	if string(c.Partition) == "expensive" {
		if c.Expensive = c.Brief; c.Expensive {
			return false
		}
		b.running.Add(1)
		<-b.proceed
	}
	return b.fakeBackend.TryRead(c)
}

func TestExpensiveReadsHoldNobodyUp(t *testing.T) {
	b := &expensiveBackend{proceed: make(chan struct{})}
	r := startRig(t, func(o *Options, _ *limits) {
		b.fakeBackend, o.Backend = o.Backend.(*fakeBackend), b
	})
	large := strings.Repeat("x", 2*outbound.ReusedBytes)
	r.dial().play("SET expensive " + large + " -> OK")
	var readers []*peer
	for range 8 {
		p := r.dial()
		p.send("PING", "GET expensive", "SET expensive{} after", "PING")
		p.expect("PONG")
		readers = append(readers, p)
	}
	eventually(t, "all are running", func() bool { return int(b.running.Load()) == len(readers) })
	r.dial().play("INCR k -> 1\nGET k -> \"1\"")
	close(b.proceed)
	for _, p := range readers {
		p.expect(`"`+large+`"`, "OK", "PONG")
	}
}

func TestAWaitInVainForATurnCountsAgainstTheRead(t *testing.T) {
	b := &expensiveBackend{proceed: make(chan struct{})}
	r := startRig(t, func(o *Options, l *limits) {
		b.fakeBackend, o.Backend, l.roomTimeout = o.Backend.(*fakeBackend), b, time.Hour
	})
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p := r.dial()
	p.send("GET expensive")
	eventually(t, "it waits for its turn", func() bool { return b.running.Load() == 1 })
	const wait = 50 * time.Millisecond
	time.Sleep(wait)
	close(b.proceed)
	calls := r.backend.take(t, 1)
	if calls[0].Waited < wait {
		t.Errorf("it has waited only %v", calls[0].Waited)
	}
	r.backend.answer(calls)
	p.expect("nil")
}

// The read ends only after its client has been answered, as one does that waits for a frozen disk.
func TestAnExpensiveReadIsRefusedAtItsDeadline(t *testing.T) {
	b := &expensiveBackend{proceed: make(chan struct{})}
	r := startRig(t, func(o *Options, l *limits) {
		b.fakeBackend, o.Backend, l.expensiveTime = o.Backend.(*fakeBackend), b, defaultLimits.expensiveTime
	})
	defer close(b.proceed)
	if defaultLimits.expensiveTime > call.Timeout {
		t.Errorf("it may take %v", defaultLimits.expensiveTime)
	}
	p := r.dial()
	p.play("SET expensive " + strings.Repeat("x", 2*outbound.ReusedBytes) + " -> OK") // whose charge must not be left behind
	p.send("GET expensive", "INCR k")
	p.expect("-"+tryAgain+call.TooExpensive, "1")
}

func TestAllOfARunInVainCountsAgainstTheRead(t *testing.T) {
	const roomTimeout = 10 * time.Millisecond
	b := &expensiveBackend{proceed: make(chan struct{})}
	r := startRig(t, func(o *Options, l *limits) {
		b.fakeBackend, o.Backend, l.roomTimeout = o.Backend.(*fakeBackend), b, roomTimeout
	})
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p := r.dial()
	p.send("GET expensive")
	eventually(t, "it runs", func() bool { return b.running.Load() == 1 })
	time.Sleep(5 * roomTimeout)
	close(b.proceed)
	calls := r.backend.take(t, 1)
	if calls[0].Waited < 5*roomTimeout {
		t.Errorf("it has waited only %v", calls[0].Waited)
	}
	r.backend.answer(calls)
	p.expect("nil")
}

func TestALargeReplyWaitsForTheCallsBeforeIt(t *testing.T) {
	r := startRig(t, nil)
	p, large := r.dial(), strings.Repeat("x", 2*outbound.ReusedBytes)
	p.play("SET large " + large + " -> OK")
	r.backend.hold()
	p.send("INCR k", "ECHO behind", "GET large", "INCR other")
	r.backend.answer(r.backend.take(t, 2))
	p.expect("1", `"behind"`, `"`+large+`"`, "1")
}

func TestAHandshakeSeesThatItsClientHasLeft(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	c := &conn{socket: poll.NewSocket(accepted)}
	defer func() { _ = c.socket.Close() }()
	if c.departed() {
		t.Error("a silent client is taken to have left")
	}
	must(t, client.Close())
	eventually(t, "the client is seen to have left", c.departed)
}
