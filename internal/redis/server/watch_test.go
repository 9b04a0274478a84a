package server

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

func TestCommandsBehindAWatchStartAtOnce(t *testing.T) {
	r := startRig(t, nil)
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p := r.dial()
	p.send("WATCH k", "GET k", "HS.DO k RUN 2 INCR k")
	r.backend.answer(r.backend.take(t, 3))
	p.expect("OK", "nil", `["…" [1]]`)
}

func TestTransactionsBehindAWatchThatWaitedInVainAreRefusedWithIt(t *testing.T) {
	r := startRig(t, nil)
	r.backend.locked(func() { r.backend.far = true })
	r.backend.hold()
	p := r.dial()
	p.send("WATCH k", "MULTI", "INCR k", "EXEC", "WATCH k", "MULTI", "INCR k", "EXEC")
	watch, c := r.backend.take(t, 1)[0], r.connections()[0]
	began := poll.Now()
	eventually(t, "the WATCH has waited for long", func() bool { return c.suspended.Load() && poll.Now() > began+r.limits.roomTimeout })
	endAs(watch, call.Refused, "dark")
	p.expect("-TRYAGAIN: dark", "OK", "QUEUED", "-TRYAGAIN: …", "-TRYAGAIN: overloaded…", "OK", "QUEUED", "-TRYAGAIN: …")
}

func TestTheWaitForAWatchCountsAgainstTheRequestsBehindIt(t *testing.T) {
	slow.SkipIfShort(t)
	r := startRig(t, func(_ *Options, l *limits) { l.roomTimeout = time.Hour })
	r.backend.locked(func() { r.backend.far = true })
	p := r.dial()
	// behindWatch sends a transaction and another write, and answers the WATCH as if after some time.
	behindWatch := func(wait time.Duration) {
		r.backend.hold()
		p.send("WATCH k", "MULTI", "INCR k", "EXEC", "INCR other")
		watch, c := r.backend.take(t, 1), r.connections()[0]
		eventually(t, "EXEC waits", c.suspended.Load)
		c.mu.Lock()
		c.input.Arrived -= wait
		c.mu.Unlock()
		r.backend.hold()
		r.backend.answer(watch)
	}
	behindWatch(time.Minute)
	calls := r.backend.take(t, 2)
	for _, c := range calls {
		if c.Waited < time.Minute {
			t.Errorf("a call on %s has waited only %v", c.Partition, c.Waited)
		}
	}
	r.backend.answer(calls)
	p.expect("OK", "OK", "QUEUED", "[1]", "1")

	behindWatch(time.Hour)
	p.expect("OK", "OK", "QUEUED", "-TRYAGAIN: overloaded…", "-TRYAGAIN: overloaded…")
}
