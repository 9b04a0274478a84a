package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

func TestScanAsksTheHomeAboutKeysThatSeemOverdue(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play(`
		SET {u}kept v -> OK
		SET {u}renewed v PX 5 -> OK`)
	r.backend.locked(func() { r.backend.far, r.backend.surveyAt = true, 100 })
	for want, home := range map[string]func(*call.Call){
		`["0" ["{u}kept" "{u}renewed"]]`: func(c *call.Call) { endAs(c, call.Answered, string(resp.AppendInt(nil, 1))) },
		`["0" ["{u}kept"]]`:              func(c *call.Call) { endAs(c, call.Answered, string(resp.AppendInt(nil, 0))) },
		"-TRYAGAIN: dark":                func(c *call.Call) { endAs(c, call.Refused, "dark") },
	} {
		r.backend.hold()
		p.send("SCAN 0 MATCH {u}*", "PING")
		step := r.backend.take(t, 1)
		r.backend.hold()
		r.backend.answer(step)
		home(r.backend.take(t, 1)[0])
		p.expect(want, "PONG")
	}
}
