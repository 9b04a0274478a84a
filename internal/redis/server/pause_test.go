package server

import (
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const refusedAsLate = "…TRYAGAIN: the node was paused…"

// paused holds up the loop and all connections while something happens, and makes that seem long.
func (r *rig) paused(meanwhile func()) {
	stopped, resume := make(chan struct{}), make(chan struct{})
	r.options.Loop.Post(func() {
		close(stopped)
		<-resume
	})
	<-stopped
	conns := r.connections()
	for _, c := range conns {
		c.mu.Lock()
	}
	meanwhile()
	r.pulse.beat.Store(int64(poll.Now() - 2*r.limits.pauseTime))
	r.resumedAt(poll.Now())
	for _, c := range conns {
		c.mu.Unlock()
	}
	close(resume)
}

func (r *rig) awaitIdle() {
	eventually(r.t, "connections are idle", func() bool {
		return !slices.ContainsFunc(r.connections(), func(c *conn) bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			return c.running() || c.lateness.behind || c.lateness.resumedAt != r.resumedAt(poll.Now())
		})
	})
}

func TestWhatWaitedThroughAPauseIsRefused(t *testing.T) {
	r := startRig(t, nil)
	idle, plain, gone, watching, queueing := r.dial(), r.dial(), r.dial(), r.dial(), r.dial()
	for _, p := range []*peer{idle, plain, gone} {
		p.play("SET k new -> OK")
	}
	watching.play("WATCH k -> OK")
	queueing.play("MULTI -> OK")
	r.awaitIdle()
	r.paused(func() {
		plain.send("SET k old", "GET k", "HS.ADMIN echo x", "MULTI", "SET k old", "EXEC")
		gone.send("SET k old")
		must(t, gone.Conn.(*net.TCPConn).CloseWrite())
		watching.send("GET k")
		queueing.send("SET k old")
	})
	plain.expect(refusedAsLate, refusedAsLate, refusedAsLate, "OK", "QUEUED", refusedAsLate)
	gone.expect(refusedAsLate)
	gone.expectEnd()
	must(t, gone.Close())
	watching.expect(refusedAsLate)
	queueing.expect("QUEUED")
	r.awaitIdle()
	watching.play("MULTI -> OK\nSET k old -> QUEUED\nEXEC -> " + refusedAsLate)
	queueing.play("EXEC -> " + refusedAsLate)
	idle.play(`GET k -> "new"`)
	plain.play("SET k newer -> OK")
}

func TestWhatWaitedToBeAcceptedIsRefused(t *testing.T) {
	r := startRig(t, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	r.addr = listener.Addr().String()
	var queued []*peer
	r.paused(func() {
		for range 20 {
			queued = append(queued, r.dial())
			queued[len(queued)-1].send("SET k old")
		}
	})
	go r.Serve(listener) //nolint:errcheck // it ends with the rig
	for _, p := range queued {
		p.expect(refusedAsLate)
	}
}

func TestWhatWasReadAheadOfAPauseIsRefused(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dial()
	const count = 4000 // more than a window takes
	r.backend.hold()
	p.send(slices.Repeat([]string{"INCR k"}, count)...)
	eventually(t, "the batch waits for room", func() bool {
		conns := r.connections()
		return len(conns) == 1 && conns[0].suspended.Load() && conns[0].heldBack.Load()
	})
	var started []*call.Call
	r.paused(func() {
		r.backend.locked(func() { started, r.backend.held, r.backend.holding = r.backend.held, nil, false })
	})
	if len(started) == 0 || len(started) == count || !started[0].Late() {
		t.Errorf("%d calls had started, which must know of the pause", len(started))
	}
	r.backend.answer(started)
	for i := range count {
		if got := p.receive().String(); strings.Contains(got, "was paused") != (i >= len(started)) {
			t.Fatalf("request %d gave %s, and %d had started", i, got, len(started))
		}
	}
}

// The other reactors notice that one stands still, and that may go on for most of another pauseTime.
func TestAFullSocketGetsItsTimeToRefillFromWhenItIsReadAgain(t *testing.T) {
	r := startRig(t, nil)
	r.dial().play("PING -> PONG")
	r.awaitIdle()
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.now = poll.Now()
	noticed := c.now - refillTime
	r.pulse.resumed.Store(int64(noticed))
	c.arrive(inbound.ReadBytes)
	if c.catchUp(noticed); !c.late() {
		t.Error("what its client had yet to send would run")
	}
}

func TestByDefaultASecondWithoutABeatIsAPause(t *testing.T) {
	s := &Server{limits: defaultLimits, options: Options{Logger: slog.New(slog.DiscardHandler)}}
	if s.resumedAt(time.Second) != 0 || s.resumedAt(time.Second+1) == 0 {
		t.Errorf("a pause takes %v", s.limits.pauseTime)
	}
}
