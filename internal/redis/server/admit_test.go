package server

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

func TestAllShardsShareTheMemoryForCalls(t *testing.T) {
	const users, seats = 1000, 200
	r := startRig(t, func(o *Options, l *limits) {
		o.Cluster.Shards, o.Budget, l.roomTimeout = 64, budget.For(0), time.Hour
		o.Budget.SetCallRoom(seats * 4 << 10)
	})
	p, sent := r.dial(), 0
	r.backend.hold()
	eventually(t, "requests are refused", func() bool {
		p.send(increments(sent%users, 4)...)
		sent += 4
		return r.Refusals.Counts()["memory"] > 0
	})
	r.dial().play("GET other -> nil")
	if n := r.backend.release(); n > seats {
		t.Errorf("%d calls were under way", n)
	}
}

func TestRefusalsAreCountedByTheirLimit(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	for cause, limit := range map[string]string{
		call.LaneFull: "lane", call.DiskBusy: "disk", call.Overload + "anything else": "overload", "the node is stopping": "other",
	} {
		r.backend.hold()
		p.send("INCR k")
		endAs(r.backend.take(t, 1)[0], call.Refused, cause)
		if p.expect("-" + tryAgain + cause); r.Refusals.Counts()[limit] != 1 {
			t.Errorf("after %q, the counts are %v", cause, r.Refusals.Counts())
		}
	}
}

func TestReadsFromMemoryAreRefusedLast(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	p := r.dial()
	p.play("SET k v -> OK")
	r.awaitIdle()
	c := r.connections()[0]
	c.mu.Lock()
	c.input.Add([]byte("*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"+"EXISTS k\r\nINCR n\r\n"), c.now-inbound.StallTime)
	c.input.Shed(c.now + time.Hour)
	c.input.Excused = c.now - time.Hour
	c.input.Arrived = c.now - time.Hour
	stale := c.input.Stale(c.now - time.Minute)
	c.mu.Unlock()
	if !stale {
		t.Fatal("it has not long been behind")
	}
	p.send("PING")
	p.expect(`"v"`, "1", "-TRYAGAIN: overloaded: the node is behind with this connection's requests", "PONG")
}

// waitInSocket returns the time that is counted against a request which arrives during a stall. That ends with atEnd.
func waitInSocket(t *testing.T, stall time.Duration, atEnd func(*inbound.Reader)) time.Duration {
	if runtime.GOOS != "linux" {
		t.Skip("the system does not date input")
	}
	r := startRig(t, nil)
	p := r.dial()
	p.play("PING -> PONG")
	r.backend.hold()
	c := r.connections()[0]
	stalled, sent := make(chan struct{}), make(chan struct{})
	r.options.Loop.Post(func() {
		close(stalled)
		<-sent
		r.pulse.beat.Store(int64(poll.Now() + time.Hour)) // so that a busy host makes no pause of it
		time.Sleep(stall)
		c.mu.Lock()
		defer c.mu.Unlock()
		atEnd(&c.input)
	})
	<-stalled
	p.send("INCR k")
	close(sent)
	calls := r.backend.take(t, 1)
	waited := calls[0].Waited
	r.backend.answer(calls)
	p.expect("1")
	return waited
}

func TestAStallCountsAgainstTheRequestsThatLayInTheSocket(t *testing.T) {
	const stall = 200 * time.Millisecond
	if waited := waitInSocket(t, stall, func(*inbound.Reader) {}); waited < stall/2 {
		t.Errorf("it has waited only %v", waited)
	}
}

// As for a request that a patient client has sent behind a blocking command.
func TestAStallCountsNoTimeThatWasExcused(t *testing.T) {
	excused := make(chan time.Duration, 1)
	waited := waitInSocket(t, 200*time.Millisecond, func(b *inbound.Reader) {
		b.Excuse(poll.Now())
		excused <- b.Excused
	})
	if most := poll.Now() - <-excused; waited > most {
		t.Errorf("it has waited %v, of %v since it was excused", waited, most)
	}
}

func TestALoneRequestThatFindsNoRoomIsToldOfTheOverload(t *testing.T) {
	r := startRig(t, nil)
	lone := r.dial()
	r.backend.hold()
	for range 4 { // which is more than the window takes
		r.dial().send(slices.Repeat([]string{"INCR k"}, 1000)...)
	}
	eventually(t, "the window is full", func() bool { return r.Refusals.Counts()["shard"]+r.Refusals.Counts()["connection"] > 0 })
	lone.send("INCR k")
	lone.expect("-" + tryAgain + string(admission.ShardQueue.Cause()))
	r.backend.release()
}
