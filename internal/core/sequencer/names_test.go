package sequencer

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestOversizedNameIsNotHandedOff(t *testing.T) {
	for size, moves := range map[int]bool{10: true, engine.MaxKeyBytes: false} {
		r := newRig(t)
		c := r.s.Cluster // in which there is a region that is nearer to the writer
		c.Regions = append(c.Regions, "near")
		c.RTT = [][]time.Duration{{0, 6 * tick, 6 * tick}, {6 * tick, 0, tick}, {6 * tick, tick, 0}}
		moved := false
		for range 20 {
			m := r.request(call.Write, "DEL here/"+strings.Repeat("k", size))
			m.Incidental = false
			r.s.Receive(there, m)
			moved = len(r.confirm().Handoffs) > 0 || moved
			r.now += call.Timeout * 10
		}
		if moved != moves {
			t.Errorf("with a name of %d bytes, moved is %v", size, moved)
		}
	}
}
