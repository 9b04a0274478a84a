package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

// parting returns a client, and a way to poll it as a server that stops does, up to the given poll.
func parting(r *rig, library string) (p *peer, pollUpTo func(int) (done bool)) {
	p = r.dial()
	p.play("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	c, polls := r.connections()[0], 0
	return p, func(last int) (done bool) {
		for r.awaitIdle(); polls < last && !done; polls++ {
			done = c.pollParting(polls)
		}
		return done
	}
}

func TestAStopWaitsForATransaction(t *testing.T) {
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
		must(t, errors.Join(p.Close(), <-stopped))
	}
}

func TestAStopNeverSplitsAPipeline(t *testing.T) {
	for _, library := range []string{"go-redis", "unknown"} {
		t.Run(library, func(t *testing.T) { testAStopAmidAPipeline(t, library) })
	}
}

func testAStopAmidAPipeline(t *testing.T, library string) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, library)
	const step = dismissalPolls / 2
	sent := 0
	for ; sent*step < restlessPolls+2*step; sent++ { // parts of one pipeline
		if pollUpTo((sent + 1) * step) {
			t.Fatal("the connection was closed in a pipeline")
		}
		p.send("SET k v")
		r.awaitCommands(2 + sent)
	}
	if !pollUpTo(partingPolls) {
		t.Fatal("the connection was not closed after its pipeline")
	}
	for i := range sent {
		if (i+1)*step <= restlessPolls {
			p.expect("OK")
		} else {
			p.expect("…TRYAGAIN: the node is stopping")
		}
	}
	p.expectEnd()
}

func TestAStopTellsASlowPipelineFromAClientThatReadsAsItSends(t *testing.T) {
	for _, reads := range []bool{false, true} {
		r := startRig(t, nil)
		p, pollUpTo := parting(r, "unknown")
		p.play("INCR k -> 1")
		c, closed := r.connections()[0], false
		for !reads && c.socket.Undelivered() < 4*chunkBytes { // which the kernel has room for
			sent := int(r.Stats().Commands)
			p.send("ECHO " + strings.Repeat("x", readBytes/4))
			r.awaitCommands(sent + 1)
			r.awaitIdle()
		}
		for polls := 0; polls < 2*partingPolls && !closed; polls += dismissalPolls / 2 {
			sent := int(r.Stats().Commands)
			p.send("PING")
			r.awaitCommands(sent + 1)
			closed = pollUpTo(polls)
		}
		if closed != reads {
			t.Errorf("with its replies taken: %v, closed: %v", reads, closed)
		}
		must(t, p.Close())
	}
}

func TestAStopWaitsForAPipelineWhoseRepliesAProxyTakes(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "unknown")
	p.play("INCR k -> 1")
	const step = dismissalPolls / 2
	for polls := 0; polls < 2*partingPolls; polls += step {
		for range 4 { // none of which is a batch by itself
			sent := int(r.Stats().Commands)
			p.send("CLIENT SETNAME " + strings.Repeat("x", briskBytes*step/briskPolls/2)) // for a short reply
			r.awaitCommands(sent + 1)
			r.awaitIdle()
		}
		if pollUpTo(polls) {
			t.Fatal("the connection was closed in a pipeline")
		}
	}
	must(t, p.Close())
}

func TestAnIoredisWithoutANameIsKnownByItsOpening(t *testing.T) {
	for opening, known := range map[string]bool{
		"info -> …": true, "SELECT 0 -> OK\ninfo -> …": true,
		"INFO -> …": false, "info server -> …": false, strings.Repeat("PING -> PONG\n", 5) + "info -> …": false,
		"CLIENT SETINFO LIB-NAME go-redis -> OK\ninfo -> …": false,
	} {
		r := startRig(t, nil)
		if r.dial().play(opening); r.connections()[0].uses(onNodeJS...) != known {
			t.Errorf("after %q, that is not %v", opening, known)
		}
	}
}

func TestAStopSplitsNoBatchForOpeningLikeIoredis(t *testing.T) {
	always, never, byTurns := func(int) bool { return true }, func(int) bool { return false }, func(polls int) bool { return polls%2 == 1 }
	for name, client := range map[string]struct {
		ahead    bool
		ragged   func(polls int) bool
		awaited  bool
		closedAt int
	}{
		"a batch":                     {true, always, true, -1},
		"a batch on a slow link":      {false, always, true, -1},
		"a batch that shows neither":  {true, byTurns, true, -1},
		"ioredis":                     {false, never, false, restlessPolls},
		"ioredis that shows neither":  {false, byTurns, false, restlessPolls},
		"ioredis with large requests": {true, never, false, restlessPolls},
		"ioredis that was held up":    {false, func(polls int) bool { return polls < restlessPolls*2/3 }, true, partingPolls},
	} {
		r := startRig(t, nil)
		p := r.dial()
		p.play("info -> …\nINCR k -> 1")
		c, closedAt := r.connections()[0], -1
		for polls := 0; polls < 2*partingPolls && closedAt < 0; polls++ {
			sent := int(r.Stats().Commands)
			p.send("PING")
			r.awaitCommands(sent + 1)
			r.awaitIdle()
			c.mu.Lock()
			c.backlog.deep, c.dismissal.received = client.ahead, briskBytes
			c.midRequest.Store(client.ragged(polls))
			c.mu.Unlock()
			if c.pollParting(polls) {
				closedAt = polls
			}
		}
		if d := &c.dismissal; closedAt != client.closedAt || (d.awaitedAt != 0) != client.awaited || d.refusing {
			t.Errorf("%s: closed at poll %d, awaited: %v, refused: %v", name, closedAt, d.awaitedAt != 0, d.refusing)
		}
		must(t, p.Close())
	}
}

// seemingIoredis returns a nameless client that has written, and a way to have it send a request and be polled.
// A poll may find it waiting, as for a SCAN, or amid a request.
func seemingIoredis(r *rig) (p *peer, c *conn, step func(request string, waiting, ragged bool) (closed bool)) {
	p = r.dial()
	p.play("info -> …\nINCR k -> 1")
	c, polls := r.connections()[0], 0
	return p, c, func(request string, waiting, ragged bool) bool {
		sent := int(r.Stats().Commands)
		if waiting {
			r.backend.hold()
			p.sendRaw("SET other v\r\nSCAN 0\r\n")
			r.awaitSending("it waits", func(c *conn) bool { return c.queue.calls > 0 && c.work != nil })
		} else {
			p.send(request)
			r.awaitCommands(sent + 1)
			r.awaitIdle()
			c.midRequest.Store(ragged)
		}
		closed := c.pollParting(polls)
		if polls++; waiting {
			r.resume()
		}
		if !closed {
			r.awaitIdle()
		}
		return closed
	}
}

func TestAStopRefusesNothingToAnIoredisThatOftenWaits(t *testing.T) {
	for _, idleEvery := range []int{4, 1000} {
		r := startRig(t, nil)
		p, c, step := seemingIoredis(r)
		for polls := 1; !step("INCR k", polls%idleEvery > 0, false); polls++ {
			if c.dismissal.refusing || polls > 3*partingPolls {
				t.Fatalf("at poll %d it is open, and refused: %v", polls, c.dismissal.refusing)
			}
		}
		if !c.dismissal.served {
			t.Error("it was never taken for a pipeline")
		}
		must(t, p.Close())
	}
}

func TestAStopRefusesASeemingIoredisOnceServingItCouldDoHarm(t *testing.T) {
	for name, change := range map[string]func(*drainState){
		"the node stays behind with it": func(d *drainState) { d.busyFor = briskPolls - 1 },
		"it may be in a later pipeline": func(d *drainState) { d.silences = 1 },
		"the stop's time is nearly up":  func(d *drainState) { d.awaitedAt -= servingTime },
	} {
		r := startRig(t, nil)
		p, c, step := seemingIoredis(r)
		for range restlessPolls + 1 {
			step("PING", false, true)
		}
		served := c.dismissal.served
		c.mu.Lock()
		change(&c.dismissal)
		c.mu.Unlock()
		if closed := step("", true, false); closed || !served || !c.dismissal.refusing {
			t.Errorf("%s: closed: %v, served before: %v, refused: %v", name, closed, served, c.dismissal.refusing)
		}
		must(t, p.Close())
	}
}

func TestAStopWaitsForATransactionThatItLetBegin(t *testing.T) {
	r := startRig(t, nil)
	p, c, step := seemingIoredis(r)
	for polls := range partingPolls - 1 {
		step("PING", false, polls < restlessPolls*2/3)
	}
	for _, request := range []string{"WATCH k", "GET k", "MULTI", "INCR k"} {
		if step(request, false, false) {
			t.Fatalf("it was closed after %s", request)
		}
	}
	if !step("EXEC", false, false) || c.dismissal.refusing {
		t.Error("it was refused, or not closed after its transaction")
	}
	must(t, p.Close())
}

func TestAStopEndsSoonWithAnIoredisThatUsesHalfItsLink(t *testing.T) {
	r := startRig(t, nil)
	p, _, step := seemingIoredis(r)
	closed := false
	for polls := 0; polls < 2*partingPolls && !closed; polls++ {
		closed = step("PING", false, polls%3 > 0)
	}
	must(t, p.Close())
	knownbug.Expect(t, "stop-refuses-older-ioredis", func(t testing.TB) {
		if !closed {
			t.Error("it is waited for as a pipeline")
		}
	})
}

func TestAnyWriterGetsTimeToReadItsLastReply(t *testing.T) {
	r := startRig(t, nil)
	r.dial().play("INCR n -> 1")
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	for since, want := range map[time.Duration]time.Duration{0: readingTime, time.Second: readingTime - time.Second, time.Hour: briefLinger} {
		if c.now = c.output.sentAt + since; c.output.sentAt == 0 || c.lingerTime() != want {
			t.Errorf("%v after its reply, it gets %v", since, c.lingerTime())
		}
	}
}

func TestABusyNodeJSClientIsNotReset(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "ioredis")
	c := r.connections()[0]
	pollUpTo(1)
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

// refusing returns a client of redis-py whose batch a stop has begun to refuse, and whose replies have backed up.
func refusing(r *rig) (p *peer, pollUpTo func(int) bool) {
	p, pollUpTo = parting(r, "redis-py")
	c, large := r.connections()[0], "ECHO "+strings.Repeat("x", 8<<20)
	p.send(large, large, large)
	r.awaitCommands(4)
	for sent := 0; !c.dismissal.refusing; sent++ {
		p.send("PING")
		r.awaitCommands(5 + sent)
		pollUpTo((sent + 1) * dismissalPolls / 2)
	}
	return p, pollUpTo
}

func TestAStopRefusesTheRestOfAPipelineHoweverLongItIs(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := refusing(r)
	for polls := restlessPolls; polls < 2*partingPolls; polls += dismissalPolls / 2 {
		sent := int(r.Stats().Commands)
		if pollUpTo(polls) {
			t.Fatal("the connection was closed in a pipeline")
		}
		p.send("INCR k")
		r.awaitCommands(sent + 1)
	}
	if !pollUpTo(3 * partingPolls) {
		t.Error("the connection was not closed after its pipeline")
	}
	must(t, p.Close())
}

func TestAStopWaitsForAClientJustWhileItReads(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := refusing(r)
	c := r.connections()[0]
	pollUpTo(partingPolls)
	for range 3 {
		for range stuckPolls - 1 {
			c.pollGone()
		}
		before := c.socket.Delivered()
		eventually(t, "it has taken more", func() bool {
			_, err := p.Read(make([]byte, chunkBytes))
			must(t, err)
			return c.socket.Delivered() > before
		})
	}
	if c.output.aborted.Load() {
		t.Fatal("a client was cut off as it read")
	}
	eventually(t, "it is cut off", c.pollGone)
}

func TestRedisPyBeginsNoWatchAsANodeStops(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	watching, late := openFragile(r), r.dial()
	late.play("CLIENT SETINFO LIB-NAME redis-py -> OK")
	stopped := make(chan error)
	go func() { stopped <- r.Shutdown(context.Background()) }()
	eventually(t, "the stop has begun", func() bool { return r.closing.Load() > 0 })
	late.send("WATCH k")
	watching.play("UNWATCH -> OK")
	late.expectEnd()
	must(t, <-stopped)
}

func TestRedisPyBeginsNoWatchAsADrainClosesAnotherConnection(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p, poll := dismissed(t, r, "redis-py")
	poll(restlessPolls)
	late := r.dial()
	late.play("CLIENT SETINFO LIB-NAME redis-py -> OK")
	p.send("PING")
	p.expectEnd()
	if late.play("WATCH k -> OK\nUNWATCH -> OK"); r.closing.Load() > 0 {
		t.Error("the WATCH was answered before the client could have noticed the other connection's end")
	}
}

// openFragile returns a client of redis-py that is in a transaction.
func openFragile(r *rig) *peer {
	p := r.dial()
	p.play("CLIENT SETINFO LIB-NAME redis-py -> OK\nWATCH k -> OK")
	r.awaitIdle()
	return p
}

func TestADismissalSparesRedisPyBesideItsTransaction(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	watching := openFragile(r)
	poll(restlessPolls)
	p.play("PING -> PONG")
	watching.play("UNWATCH -> OK")
	p.play("PING -> PONG") // which might be the rest of a pipeline
}

func TestADismissalsWaitForATransactionCountsAgainstTheRequest(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p, poll := dismissed(t, r, "redis-py")
	openFragile(r)
	poll(restlessPolls)
	r.backend.hold()
	p.send("INCR k")
	calls := r.backend.take(t, 1)
	if calls[0].Waited < noticeTime {
		t.Errorf("it has waited only %v", calls[0].Waited)
	}
	r.backend.answer(calls)
	p.expect("1")
}

func TestAStopSparesRedisPyBesideItsTransaction(t *testing.T) {
	r := startRig(t, nil)
	watching := openFragile(r)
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

// halting returns a client that has sent the first part of a pipeline, which was so long ago.
func halting(r *rig, ago time.Duration) (p *peer, pollUpTo func(int) bool) {
	p, pollUpTo = parting(r, "unknown")
	p.play("INCR k -> 1")
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog.newestAt -= ago
	return p, pollUpTo
}

// justNow stays so however slowly a test runs.
const justNow = -time.Hour

func TestAStopNeverSplitsAPipelineWhoseSenderHalts(t *testing.T) {
	p, pollUpTo := halting(startRig(t, nil), justNow)
	if pollUpTo(haltPolls) {
		t.Error("the connection was closed in a pipeline that had halted")
	}
	if !pollUpTo(haltPolls + 1) {
		t.Error("the connection was never closed")
	}
	must(t, p.Close())
}

func TestAStopDoesNotWaitForAWriterThatHasLongBeenIdle(t *testing.T) {
	p, pollUpTo := halting(startRig(t, nil), time.Hour)
	if !pollUpTo(dismissalPolls + 1) {
		t.Error("the connection is still open")
	}
	must(t, p.Close())
}

func TestAStopKeepsAWriterWaitingOnlyBrieflyAndRefusesItNothing(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "unknown")
	pollUpTo(1)
	for i, polls := range []int{dismissalPolls + 2, 2*dismissalPolls + 3} {
		p.send("INCR k")
		r.awaitCommands(2 + i)
		c := r.connections()[0]
		eventually(t, "it is answered", func() bool {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.backlog.newestAt -= justNow
			return c.queue.calls == 0
		})
		if closed := pollUpTo(polls); closed != (i > 0) {
			t.Fatalf("after silence %d, closed: %v", i+1, closed)
		}
		p.expect(fmt.Sprint(i + 1))
	}
	p.expectEnd()
}

// sendRecently sends a request that counts as having only just come, however slowly a test runs.
func sendRecently(r *rig, p *peer, request string) {
	r.awaitIdle() // as a request may be answered before it is counted
	c, sent := r.connections()[0], int(r.Stats().Commands)
	p.send(request)
	r.awaitCommands(sent + 1)
	r.awaitSending("it is answered", func(c *conn) bool { return c.queue.calls == 0 })
	r.awaitIdle()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlog.newestAt -= justNow
}

func TestAStopNeverSplitsALongPipelineHoweverOftenItHalts(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := halting(r, justNow)
	polls := 1
	for pollUpTo(polls); polls < 3*partingPolls; {
		for range longPolls {
			sendRecently(r, p, "INCR k")
			if polls++; pollUpTo(polls) {
				t.Fatalf("it was closed at poll %d, as it sent", polls)
			}
		}
		if polls += haltPolls - 1; pollUpTo(polls) {
			t.Fatalf("it was closed by poll %d, in a halt", polls)
		}
	}
	if !pollUpTo(polls + 1) {
		t.Error("it was never closed")
	}
	must(t, p.Close())
}

func TestADismissalNeverSplitsALongPipelineThatHalts(t *testing.T) {
	r := startRig(t, nil)
	p, poll := dismissed(t, r, "redis-py")
	poll(1)
	for range longPolls {
		sendRecently(r, p, "INCR k")
		poll(1)
	}
	poll(haltPolls - 1)
	p.send("INCR k")
	eventually(t, "it has run, or ended the connection", func() bool { return r.Stats().Commands == longPolls+2 || r.Stats().Connections == 0 })
	r.awaitIdle()
	poll(restlessPolls)
	for i := range longPolls + 1 {
		p.expect(fmt.Sprint(i + 1))
	}
}

func TestAStopWaitsForAPipelineOfAnyRateThatShowsItself(t *testing.T) {
	for library, ragged := range map[string]bool{"redis-py": false, "unknown": true} {
		r := startRig(t, nil)
		p, pollUpTo := parting(r, library)
		for polls := 1; polls < 2*partingPolls; polls += dismissalPolls / 2 {
			sendRecently(r, p, "INCR k")
			if r.connections()[0].midRequest.Store(ragged); pollUpTo(polls) {
				t.Fatalf("%s was closed by poll %d", library, polls)
			}
		}
		must(t, p.Close())
	}
}

func TestAStopNeverSplitsAPipelineWhoseSenderHaltsAgain(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := halting(r, justNow)
	pollUpTo(2 * dismissalPolls)
	p.send("INCR k")
	r.awaitCommands(3)
	knownbug.Expect(t, "stop-splits-a-nameless-pipeline", func(t testing.TB) {
		if pollUpTo(4 * dismissalPolls) {
			t.Error("the connection was closed in a pipeline that had halted twice")
		}
	})
	must(t, p.Close())
}

func TestAStopNeverSplitsASlowPipelineWhoseRepliesAProxyTakes(t *testing.T) {
	r := startRig(t, nil)
	p, pollUpTo := parting(r, "unknown")
	p.play("INCR k -> 1")
	closed := false
	for polls := 0; polls < 2*partingPolls && !closed; polls += dismissalPolls / 2 {
		sent := int(r.Stats().Commands)
		p.send("INCR k")
		r.awaitCommands(sent + 1)
		closed = pollUpTo(polls)
	}
	must(t, p.Close())
	knownbug.Expect(t, "stop-splits-a-nameless-pipeline", func(t testing.TB) {
		if closed {
			t.Error("the connection was closed in a slow pipeline")
		}
	})
}

func TestAStopNeverSplitsAPipelineThatOpensAndSendsLikeIoredis(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("info -> …\nINCR k -> 1")
	c, closed := r.connections()[0], false
	for polls := 0; polls < partingPolls && !closed; polls++ {
		sent := int(r.Stats().Commands)
		p.send("PING")
		r.awaitCommands(sent + 1)
		r.awaitIdle()
		closed = c.pollParting(polls)
	}
	must(t, p.Close())
	knownbug.Expect(t, "stop-refuses-older-ioredis", func(t testing.TB) {
		if closed {
			t.Error("the connection was closed in a pipeline")
		}
	})
}
