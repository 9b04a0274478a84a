package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/outbound"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A stop is one that a test takes through its steps, on a clock of its own.
type stop struct {
	*peer
	rig       *rig
	conn      *conn
	lastedFor time.Duration
}

func startStop(t *testing.T, opening string) *stop {
	r := startRig(t, nil)
	p := r.dial()
	p.play(opening + " -> …\nINCR k -> 1")
	t.Cleanup(func() { _ = p.Close() })
	s := &stop{peer: p, rig: r, conn: r.connections()[0]}
	s.after(closing.NoticeTime)
	return s
}

// after polls once the client has been silent for so long, and reports whether that closed its connection.
func (s *stop) after(silence time.Duration) (closed bool) {
	c := s.conn
	s.lastedFor += silence
	eventually(s.t, "it is idle", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		idle, now := c.work == nil && c.output.Places() == 0 && c.socket.Undelivered() == 0, c.input.NewestAt+silence
		if idle {
			c.advanceParting(now-s.lastedFor, now)
		}
		return idle
	})
	return c.stopped.Load()
}

func (s *stop) request(request string) {
	s.rig.awaitIdle() // as a request may be answered before it is counted
	sent := s.rig.Stats().Commands
	s.send(request)
	eventually(s.t, "it has run", func() bool { return s.rig.Stats().Commands > sent })
}

func TestAStopNeverSplitsAPipelineHoweverSlowAndHalting(t *testing.T) {
	slow.SkipIfShort(t)
	for _, opening := range []string{"CLIENT SETINFO LIB-NAME go-redis", "CLIENT SETINFO LIB-NAME redis-py", "PING", "info"} {
		s, parts := startStop(t, opening), 60
		if opening == "info" {
			parts = 6
		}
		for range parts {
			if s.request("INCR k"); s.after(closing.HaltTime - time.Millisecond) {
				t.Fatalf("after %q, the connection was closed %v into a pipeline", opening, s.lastedFor)
			}
		}
		if !s.after(closing.HaltTime) {
			t.Fatal("the connection was not closed after its pipeline")
		}
		for i := range parts {
			s.expect(fmt.Sprint(i + 2))
		}
		s.expectEnd()
	}
}

func TestAStopSplitsNoBatchForOpeningLikeIoredis(t *testing.T) {
	for name, batch := range map[string]func(*conn, bool){
		"that the node is behind with": func(c *conn, is bool) { c.input.Deep = is },
		"on a slow link":               func(c *conn, is bool) { c.midRequest.Store(is) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startStop(t, "info")
			c, began := s.conn, poll.Now()
			c.mu.Lock()
			defer c.mu.Unlock()
			pollAt := func(lastedFor time.Duration, isBatch bool) (closed bool) {
				batch(c, isBatch)
				c.input.NewestAt = began + lastedFor
				c.advanceParting(began, began+lastedFor)
				return c.stopped.Load()
			}
			if pollAt(2*closing.StuckTime, true) || pollAt(2*closing.StuckTime+closing.PollInterval, false) {
				t.Error("it was closed amid its batch")
			}
			if !pollAt(3*closing.StuckTime, false) {
				t.Error("it was not closed, though it has long sent only single requests")
			}
		})
	}
}

func TestAStopWaitsForASenderThatHaltsAmidARequest(t *testing.T) {
	s := startStop(t, "PING")
	s.sendRaw("*2\r\n$4\r\nINCR")
	eventually(t, "it has arrived", s.conn.midRequest.Load)
	if s.after(closing.StuckTime - time.Second) {
		t.Fatal("the connection was closed amid a request")
	}
	s.sendRaw("\r\n$1\r\nk\r\n")
	eventually(t, "it has run", func() bool { return !s.conn.midRequest.Load() })
	s.after(closing.HaltTime)
	s.expect("2")
	s.expectEnd()
}

func TestAStopRefusesWhatIsLeftOfAnEndlessPipeline(t *testing.T) {
	s := startStop(t, "PING")
	s.lastedFor = closing.ServingTime
	s.after(0)
	s.request("INCR k")
	s.after(closing.HaltTime)
	s.expect("-TRYAGAIN: the node is stopping")
	s.expectEnd()
}

func TestAWithheldReplyEndsByteByByte(t *testing.T) {
	s := startStop(t, "PING")
	s.request("PING")
	for i, want := range []string{"+PONG", "\r", "\n"} {
		s.after(time.Duration(i) * closing.HaltTime / 2)
		got := make([]byte, 16)
		if n, err := s.Read(got); err != nil || string(got[:n]) != want {
			t.Fatalf("it was sent %q (%v), want %q", got[:n], err, want)
		}
	}
	s.expectEnd()
}

func TestAStopWaitsForATransaction(t *testing.T) {
	slow.SkipIfShort(t)
	for _, library := range []string{"go-redis", "ioredis", "unknown"} {
		r := startRig(t, nil)
		p, idle := r.dial(), r.dial()
		p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK\nWATCH k -> OK")
		idle.play("INCR k -> 1")
		stopped := make(chan error)
		go func() { stopped <- r.Shutdown(context.Background()) }()
		idle.expectEnd()
		p.send("MULTI", "SET k 7", "EXEC")
		p.expect("OK", "QUEUED", "…nil…")
		p.expectEnd()
		must(t, errors.Join(p.Close(), idle.Close(), <-stopped))
	}
}

func TestAnyWriterGetsTimeToReadItsLastReply(t *testing.T) {
	r := startRig(t, nil)
	r.dial().play("INCR n -> 1")
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	for since, want := range map[time.Duration]time.Duration{0: readingTime, time.Second: readingTime - time.Second, time.Hour: briefLinger} {
		if c.now = c.output.SentAt() + since; c.output.SentAt() == 0 || c.lingerTime() != want {
			t.Errorf("%v after its reply, it gets %v", since, c.lingerTime())
		}
	}
}

func TestABusyNodeJSClientIsNotReset(t *testing.T) {
	r := startRig(t, nil)
	p := r.dialAs("ioredis")
	c := r.connections()[0]
	c.pollParting(poll.Now(), poll.Now())
	p.expectEnd()
	// Another client's linger began later, and has run out.
	other := r.dial()
	other.play("QUIT -> OK")
	eventually(t, "the other is closed", func() bool { return r.Stats().Connections < 2 })
	if c.socket.Failed() {
		t.Fatal("the connection was closed before its client had done so")
	}
	_, err := io.WriteString(p, "PING\r\n")
	must(t, err)
}

func TestAStopWaitsForAClientJustWhileItReads(t *testing.T) {
	r := startRig(t, nil)
	p, large := r.dial(), "ECHO "+strings.Repeat("x", 8<<20)
	p.send("INCR k", large, large, large)
	r.awaitConn("the replies wait", func(c *conn) bool { return c.requests.Load() == 4 })
	c, began := r.connections()[0], poll.Now()
	now := began
	for range 3 {
		before := c.socket.Delivered()
		eventually(t, "it has taken more", func() bool {
			_, err := p.Read(make([]byte, outbound.ChunkBytes))
			must(t, err)
			return c.socket.Delivered() > before
		})
		now += closing.StuckTime
		c.pollParting(began, now)
	}
	if c.output.Aborted() {
		t.Fatal("a client was cut off as it read")
	}
	eventually(t, "it is cut off", func() bool {
		now += closing.StuckTime
		return c.pollParting(began, now)
	})
}

// openWatch returns a client of redis-py that is in a transaction.
func openWatch(r *rig) *peer {
	p := r.dialAs("redis-py")
	p.play("WATCH k -> OK")
	r.awaitIdle()
	return p
}

func TestRedisPyBeginsNoWatchAsANodeStops(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	watching, late := openWatch(r), r.dialAs("redis-py")
	stopped := make(chan error)
	go func() { stopped <- r.Shutdown(context.Background()) }()
	eventually(t, "the stop has begun", r.ending.Begun)
	late.send("WATCH k")
	watching.play("UNWATCH -> OK")
	late.expectEnd()
	must(t, <-stopped)
}

func TestAStopSparesRedisPyBesideItsTransaction(t *testing.T) {
	r := startRig(t, nil)
	watching := openWatch(r)
	asked := make(chan bool, 1)
	stopped := make(chan error)
	go func() {
		stopped <- r.Shutdown(askedContext{t.Context(), func() {
			select {
			case asked <- r.stopping.Err() != nil:
			default:
			}
		}})
	}()
	if begun := <-asked; begun {
		t.Error("the port was closed before the transaction had ended")
	}
	must(t, watching.Close())
	must(t, <-stopped)
}

// An askedContext shows when a wait has begun.
type askedContext struct {
	context.Context
	asked func()
}

func (c askedContext) Err() error {
	c.asked()
	return c.Context.Err()
}

// A node that is short of files begins a parting, and a stop then begins it anew.
func TestWithheldBytesKeepTheirPlaceWhenAPartingBeginsAnew(t *testing.T) {
	r := startRig(t, nil)
	p := r.dialAs("go-redis")
	p.play("INCR k -> 1")
	r.awaitConn("it withholds", func(c *conn) bool { c.parting.Stage = closing.Withholding; return true })
	p.send("INCR k")
	r.awaitConn("it serves again", func(c *conn) bool {
		if c.output.Withheld() > 0 {
			c.parting.Stage = closing.Serving
		}
		return c.parting.Stage == closing.Serving
	})
	p.send("INCR k")
	p.expect("2", "3")
}
