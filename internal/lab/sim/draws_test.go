package sim

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

func TestLocalReadsDrawAnewAfterTheirScratchIsCollected(t *testing.T) {
	play(t, func(w *world) {
		b, via := &basket{workload: &workload{world: w}, partition: w.homed(usWest, "user")}, w.leader(usWest)
		key, drawn := "s{"+b.partition+"}", map[string]bool{}
		b.ask(via, 0, call.Write, command.Program{}, "SADD "+key+" a b c d e f g h", func([]byte) {})
		for range 4 {
			w.run(second)
			runtime.GC()
			runtime.GC() // which empties pools
			c := w.callFor(w.aWriteTo(b.partition))
			c.Kind, c.Program = call.Read, command.Program{Commands: [][][]byte{bytes.Fields([]byte("SRANDMEMBER " + key + " -40"))}}
			w.expect(via.life.host.TryRead(c), "the read was not local")
			w.expect(!drawn[string(c.Reply)], "the same draws came twice: %q", c.Reply)
			drawn[string(c.Reply)] = true
		}
	})
}
