package server

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
)

func TestACountThatLacksAShardIsRefused(t *testing.T) {
	r := startRig(t, nil)
	p, shards := r.dial(), r.backend.cluster.Shards
	const seven = "*2\r\n:7\r\n:0\r\n"
	for _, request := range []string{"DBSIZE", "INFO keyspace"} {
		for want, last := range map[string]func(*call.Call){
			"dark":          func(c *call.Call) { endAs(c, call.Refused, "dark") },
			"older release": func(c *call.Call) { endAs(c, call.Answered, "-ERR invalid cursor\r\n") },
		} {
			r.backend.hold()
			p.send(request)
			calls := r.backend.take(t, shards)
			for _, c := range calls[1:] {
				endAs(c, call.Answered, seven)
			}
			last(calls[0])
			if got := p.receive().String(); !strings.HasPrefix(got, "-TRYAGAIN: shard 0") || !strings.Contains(got, want) {
				t.Errorf("%s gave %s, want a refusal for %q", request, got, want)
			}
		}
	}
}

func TestPlainInfoDoesNotPassAnUnknownCountForZero(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	r.backend.locked(func() { r.backend.holdsCounts = true })
	r.backend.hold()
	p.send("INFO")
	if got := p.receive().String(); !strings.Contains(got, "db0:keys=-1,") {
		t.Errorf("with no shard answering, INFO gave %s", got)
	}
	for _, c := range r.backend.take(t, r.backend.cluster.Shards) {
		endAs(c, call.Refused, "dark")
	}
}
