package server

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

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
			if c.input.BusyBytes >= count*len("*2\r\n$4\r\nINCR\r\n$1\r\nk\r\n") && c.output.Places() > 0 {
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
