package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A pipeliner sends one pipeline in pieces, each of which ends within a PING.
type pipeliner struct {
	*peer
	owed string
}

func (p *pipeliner) sendPiece(transcript string) {
	p.t.Helper()
	p.sendUpTo(transcript, "*1\r\n$4\r\nPI")
	p.owed = "NG\r\n"
}

func (p *pipeliner) sendUpTo(transcript, tail string) {
	p.t.Helper()
	requests, replies := parseTranscript(transcript)
	if p.sendRaw(p.owed + encodeRequests(requests) + tail); p.owed != "" {
		p.expect("PONG")
	}
	p.expect(replies...)
}

func encodeRequests(requests []string) string {
	var out []byte
	for _, request := range requests {
		out = resp.AppendCommand(out, strings.Split(request, " ")...)
	}
	return string(out)
}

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

func TestNoRequestIsRedirectedWhileItsPipelineIsArriving(t *testing.T) {
	r := startRoutedRig(t, eager)
	for _, library := range []string{"go-redis", "rueidis", ""} {
		p := pipeliner{peer: r.dialNamed(library)}
		p.sendPiece("SET c first -> OK")
		p.sendPiece("SET c second -> OK")
		p.sendUpTo("SET c last -> "+movedC, "")
	}
}

func TestAPipelineKeepsItsRedirectWhereverTheLeadGoes(t *testing.T) {
	for name, turn := range map[string]struct {
		to    topology.NodeID
		phase topology.Phase
		after string
	}{
		"it returns":    {3, topology.Settled, "1"},
		"it moves on":   {1, topology.Settled, "-MOVED 7365 127.0.0.1:11"},
		"it is turning": {2, topology.Turning, "1"},
		"there is none": {2, topology.Leaderless, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRoutedRig(t, func(l *limits) { l.passingTime = 0 })
			p := pipeliner{peer: r.dialNamed("shop")}
			p.sendPiece("MULTI -> OK\nINCR c -> " + movedC + "\nEXEC -> -EXECABORT…")
			for _, key := range r.keysLedElsewhere(2 * maxMoves) {
				p.sendPiece("MULTI -> OK\nINCR " + key + " -> -MOVED…\nEXEC -> -EXECABORT…")
			}
			r.backend.turn(1, turn.to, turn.to, turn.phase)
			p.sendPiece("INCR b -> 1\nINCR c -> " + movedC)
			p.sendPiece("GET c -> " + movedC)
			p.sendUpTo("WATCH b -> OK\nINCR c -> "+movedC+"\nUNWATCH -> OK", "")
			r.awaitIdle()
			p.play("INCR c -> " + turn.after)
		})
	}
}

// The pipeline has seemed to end with its first request, as when its sender has halted there.
func TestAPipelineOfAnyDurationKeepsItsRedirect(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.redirectInterval, l.passingTime = time.Hour, 0 })
	p := r.dialNamed("rueidis")
	p.play("SET c first -> " + movedC)
	r.awaitIdle()
	c := r.connections()[0]
	c.mu.Lock()
	for i := range c.routing.moves {
		c.routing.moves[i].at -= redirect.Memory
	}
	c.mu.Unlock()
	p.play("SET c last -> " + movedC)
}

// Other callers keep its calls under way, and the redirected one keeps coming back.
func TestABusyConnectionIsNotRedirectedForEver(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.passingTime = 20 * time.Millisecond })
	p := r.dialNamed("rueidis")
	p.play("GET c -> " + movedC)
	r.backend.turn(1, 3, 3, topology.Settled)
	r.stopWindows()
	r.backend.hold()
	p.send("INCR b")
	first, other := r.backend.take(t, 1), r.anyKey.dial()
	eventually(t, "a write runs", func() bool {
		p.send("SET c 1")
		other.send("EXISTS c")
		return other.receive().String() == "1"
	})
	r.backend.answer(first)
	p.expect("1")
}

func TestManyRedirectsLetNoRequestPassAnEarlierOne(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.fetchTime = time.Hour })
	p := r.dialNamed("ioredis")
	p.play("INCR c -> " + movedC)
	for _, key := range r.keysLedElsewhere(maxMoves) {
		p.play("WATCH " + key + " -> -MOVED…")
	}
	p.send("INCR c")
	r.Advance(topology.Redirect{ID: r.awaitHeld(t), State: topology.Answered})
	p.expect("1")
}

func TestAnEndlessPipelineIsNotSentToANodeThatHasGone(t *testing.T) {
	r := startRoutedRig(t, func(l *limits) { l.passingTime = 0 })
	p := pipeliner{peer: r.dialNamed("shop")}
	p.sendPiece("MULTI -> OK\nINCR c -> " + movedC + "\nEXEC -> -EXECABORT…")
	r.backend.turn(1, 3, 3, topology.Settled)
	p.sendPiece("INCR c -> " + movedC)
	layout := *r.backend.Layout()
	layout.Serial, layout.Running = layout.Serial+1, []topology.Endpoint{portOf(1, 10), portOf(3, 10)}
	r.backend.layout.Store(&layout)
	p.sendPiece("INCR c -> 1")
}
