package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

func TestAnExpensiveReadAtItsLeaderStopsAtItsDeadline(t *testing.T) {
	t.Parallel()
	play(t, func(w *world) {
		name, via := w.homed(usWest, "user"), w.leader(usWest)
		w.run(second)
		words := append([][]byte{[]byte("EXISTS")}, slices.Repeat([][]byte{[]byte("k{" + name + "}")}, 5000)...)
		answered := func(waited time.Duration) bool {
			c := w.callFor(w.aWriteTo(name))
			c.Kind, c.Program, c.Waited = call.Read, command.Program{Commands: [][][]byte{words}}, waited
			return via.life.host.TryRead(c)
		}
		w.expect(answered(call.CellTimeout-millisecond), "a read that had time left was not answered")
		w.expect(!answered(call.CellTimeout), "a read ran on past its deadline")
	})
}
