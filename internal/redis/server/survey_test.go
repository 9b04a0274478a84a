package server

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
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

func TestAClusterPortScansOnlyForAClientWithOneMaster(t *testing.T) {
	r := startRoutedRig(t, nil)
	const scan, whole = "SCAN 0 MATCH {u}* -> ", `["0" ["{u}k"]]`
	r.anyKey.dial().play("SET {u}k v -> OK")
	for _, library := range []string{"redis-py", "ioredis"} {
		r.dialNamed(library).play(scan + whole)
	}
	for _, library := range []string{"", "go-redis", "rueidis", "node-redis", "jedis"} {
		r.dialNamed(library).play(scan + "-" + string(errScanOfMasters))
		r.anyKey.dialNamed(library).play(scan + whole)
	}
}

func TestAScannerIsShownOnlyThePortForEveryKey(t *testing.T) {
	r := startRoutedRig(t, nil)
	for _, port := range []*rig{r.rig, r.anyKey} {
		for _, library := range []string{"", "go-redis", "rueidis", "node-redis", "redis-py", "ioredis"} {
			port.dialNamed(library).play(`
				CLIENT SETNAME scanner -> OK
				CLUSTER SLOTS -> [[0 16383 ["127.0.0.1" 3 "…" []]]]
				CLUSTER SHARDS -> [["slots" [0 16383] "nodes" [["id" "…" "port" 3 …]]]]
				CLUSTER NODES -> "… 127.0.0.1:3@0 myself,master - 0 0 1 connected 0-16383\n"`)
		}
	}
}
