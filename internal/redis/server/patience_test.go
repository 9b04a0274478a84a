package server

import (
	"fmt"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
)

// onLoop calls f as the reactor would.
func (r *rig) onLoop(f func()) {
	done := make(chan struct{})
	r.options.Loop.Post(func() {
		defer close(done)
		f()
	})
	<-done
}

func (r *rig) keyOf(shard topology.Shard) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("k", i); r.options.Cluster.ShardOf(partition.Slot([]byte(key))) == shard {
			return key
		}
	}
}

// writeAmidRounds has a connection's first write under way, at a node that is waiting for a beat.
func writeAmidRounds(t *testing.T, shard topology.Shard) (r routedRig, p *peer, key string, first []*call.Call) {
	r = startRoutedRig(t, nil)
	r.onLoop(func() { r.Queue().Hold(true) })
	p, key = r.dial(), r.keyOf(shard)
	r.backend.hold()
	p.send("INCR " + key)
	first = r.backend.take(t, 1)
	r.onLoop(func() {}) // so the connection's turn has ended
	return r, p, key, first
}

func TestInputBehindAWriteWaitsForTheRound(t *testing.T) {
	for name, release := range map[string]func(r routedRig){
		"the beat comes": func(r routedRig) { r.onLoop(r.Queue().RunLate) },
		"beats end":      func(r routedRig) { r.onLoop(func() { r.Queue().Hold(false) }) },
		"the write ends": nil,
	} {
		t.Run(name, func(t *testing.T) {
			r, p, key, first := writeAmidRounds(t, 0)
			r.backend.hold()
			p.send("INCR " + key)
			eventually(t, "its input is put off", r.connections()[0].task.Late)
			if r.awaitConn("it has had a turn", func(*conn) bool { return true }); r.Stats().Commands != 1 {
				t.Fatal("it was read before the round")
			}
			if release == nil {
				r.backend.answer(first)
				first = nil
			} else {
				release(r)
			}
			r.backend.answer(append(first, r.backend.take(t, 1)...))
			p.expect("1", "2")
			p.play("INCR " + key + " -> 3")
		})
	}
}

func TestInputBehindAWriteThatIsPassedOnIsReadAtOnce(t *testing.T) {
	r, p, key, first := writeAmidRounds(t, 1)
	r.backend.hold()
	p.send("INCR " + key)
	r.backend.answer(append(first, r.backend.take(t, 1)...))
	p.expect("1", "2")
}
