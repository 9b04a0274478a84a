package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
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
