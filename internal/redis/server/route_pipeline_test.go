package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/route"
)

// keysLedElsewhere returns n, in slots of their own. None is in the shard of c.
func (r *rig) keysLedElsewhere(n int) (keys []string) {
	seen := map[topology.Slot]bool{}
	for i := 0; len(keys) < n; i++ {
		key := fmt.Sprint("k", i)
		if slot := partition.Slot([]byte(key)); !seen[slot] && r.options.Cluster.ShardOf(slot) > 1 {
			seen[slot], keys = true, append(keys, key)
		}
	}
	return keys
}

// Any request may be part of a pipeline whose sender has halted, or may not have been awaited, as in go-redis's
// full-duplex mode. If it were redirected, it would be sent again behind those that follow it.
func TestAClientThatAwaitsItsPipelinesIsNotRedirected(t *testing.T) {
	for _, library := range []string{"go-redis", "rueidis", "jedis", "shop", ""} {
		r := startRoutedRig(t, eager)
		p := r.dialNamed(library)
		p.play("GET c -> nil\nRPUSH c 1 -> 1\n" + multi("RPUSH c 2") + " -> [2]\nWATCH c -> OK")
		r.backend.turn(1, 3, 3, topology.Settled)
		r.anyKey.dial().play("RPUSH c 3 -> 3")
		p.play(multi("RPUSH c unguarded") + " -> nil\nRPUSH c 4 -> 4")
		r.backend.setLayout(true, func(topology.Shard) topology.NodeID { return 1 }) // as before a stop
		p.play(`RPUSH c 5 -> 5` + "\n" + `LRANGE c 0 -1 -> ["1" "2" "3" "4" "5"]`)
	}
}

func (b *fakeBackend) setDrained(drained bool) {
	layout := *b.Layout()
	layout.Serial, layout.Drained = layout.Serial+1, drained
	b.layout.Store(&layout)
}

func TestADrainedNodeSendsAllOfAConnectionsRequestsToOneNode(t *testing.T) {
	for _, library := range []string{"rueidis", "jedis", "shop", ""} {
		r := startRoutedRig(t, nil)
		p := r.dialNamed(library)
		p.play("WATCH c -> OK")
		r.backend.turn(0, 1, 1, topology.Settled)
		r.backend.setDrained(true)
		p.play("GET c -> nil\n" + multi("INCR c") + " -> [1]\nINCR c -> " + movedC)
		for _, phase := range []topology.Phase{topology.Leaderless, topology.Turning, topology.Settled} {
			r.backend.turn(1, 1, 1, phase)
			p.play("INCR c -> " + movedC + "\nGET b -> -MOVED 3300 127.0.0.1:12\nMULTI -> OK\nINCR c -> " + movedC + "\nEXEC -> -EXECABORT…")
		}
		r.dialNamed("redis-py").play(`GET c -> "1"`)
		r.dialNamed("go-redis").play(`GET c -> "1"`)

		p.play("WATCH c -> " + movedC)
		r.backend.setDrained(false)
		p.play(multi("INCR c") + " -> -TRYAGAIN: the transaction's WATCH was redirected\nINCR c -> 2")
	}
}

func TestManyRedirectsLetNoRequestPassAnEarlierOne(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.FetchTime = time.Hour })
	p := r.dialNamed("ioredis")
	p.play("INCR c -> " + movedC)
	for _, key := range r.keysLedElsewhere(route.MaxMoves) {
		p.play("WATCH " + key + " -> -MOVED…")
	}
	p.send("INCR c")
	r.Advance(topology.Redirect{ID: r.awaitHeld(t), State: topology.Answered})
	p.expect("1")
}
