package server

import (
	"fmt"
	"testing"
)

func TestOnlyADevClusterListsAndFlushesAllKeys(t *testing.T) {
	t.Parallel()
	startRig(t, nil).dial().play(`SET a 1 -> OK
		FLUSHALL -> -ERR FLUSHALL works only under homestead dev…
		FLUSHDB -> -ERR FLUSHDB works only under homestead dev…
		KEYS * -> -ERR KEYS works only under homestead dev…
		GET a -> "1"`)

	p := startRig(t, func(o *Options, _ *limits) { o.Dev = true }).dial()
	const many = 2500 // for several steps, also within a partition
	for i := range many {
		p.play(fmt.Sprintf("SET k%d:{%d} v -> OK", i, i%2*i))
	}
	if p.send("KEYS k*"); p.receive().Len != many {
		t.Error("KEYS missed or repeated some")
	}
	p.send("SET cart:{ann} 1", "KEYS cart:*", "FLUSHDB NOW", "FLUSHDB ASYNC", "GET cart:{ann}", "SET b 2", "KEYS *")
	p.expect("OK", `["cart:{ann}"]`, "-ERR syntax error", "OK", "nil", "OK", `["b"]`)
}
