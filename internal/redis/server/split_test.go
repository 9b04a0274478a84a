package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// sameSlot gives the tags {x}, {y} and {z} names that differ, and share a slot.
var sameSlot = func() func(string) string {
	var pairs []string
	for i, tags := 0, []string{"{x}", "{y}", "{z}"}; len(tags) > 0; i++ {
		if tag := fmt.Sprintf("{%d}", i); slotOf([]byte(tag)) == 0 {
			pairs, tags = append(pairs, tags[0], tag), tags[1:]
		}
	}
	return strings.NewReplacer(pairs...).Replace
}()

// pipeline plays a transcript whose requests are sent together.
func (p *peer) pipeline(transcript string, meanwhile func()) {
	p.t.Helper()
	requests, replies := parseTranscript(transcript)
	p.send(requests...)
	meanwhile()
	p.expect(replies...)
}

func multi(commands ...string) string {
	return "MULTI -> OK\n" + strings.Join(commands, " -> QUEUED\n") + " -> QUEUED\nEXEC"
}

func TestWhatIsSplit(t *testing.T) {
	startRig(t, nil).dial().play(sameSlot(`
		MSET a{x} 1 a{y} 2 a{x} 3 -> OK
		SET other 4 -> OK
		` + multi("GET a{x}", "PING", "MGET other a{y} none", "HGET other f", "EXISTS a{x} other") + ` -> ["3" PONG ["4" "2" nil] -WRONGTYPE… 2]
		` + multi("INCR a{x}", "LPUSH a{y} v", "MSET b{x} 1 b{y}", "RENAME a{y} c{y}") + ` -> [4 -WRONGTYPE… -ERR wrong number… OK]
		MSET b{x} 1 b{y} -> -ERR wrong number of arguments for 'mset' command
		DEL a{x} other a{x} b{x} -> 2
		SET other 4 -> OK
		` + multi("UNLINK c{y}", "GET other", "DEL other") + ` -> [1 "4" 1]`))
}

func TestWhatIsNeverSplit(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play(sameSlot("SET kept{x} 1 -> OK"))
	for _, request := range []string{
		"MSET a{x} 1 other 2",
		"MSETNX a{x} 1 a{y} 2",
		"RENAME kept{x} a{y}",
		"SUNIONSTORE a{x} a{y}",
		"WATCH a{x} a{y} -> -CROSSSLOT…\n" + multi("SET a{x} 1"),
		"WATCH a{x} -> OK\n" + multi("SET a{y} 1"),
		"WATCH a{x} -> OK\n" + multi("DEL kept{x} a{y}"),
		"HS.DO a{x} RUN 3 DEL kept{x} a{y}",
		multi("SET a{x} 1", "SET other 2"),
		multi("DEL kept{x} other", "SET a{x} 1"),
		multi("SET a{x} 1", "GET other"),
		multi("SET a{x} 1", "HS.REQUIRE a{y} = 0"),
		multi("GET a{x}", "HS.REQUIRE a{y} = 0"),
		multi("SET a{x} 1", "SMOVE a{y} a{z} m"),
		multi("DECR a{x}", "EVAL redis.call([[HS.SEND]],[[INCR]],[[b]]) 1 a{y}"),
		multi("DECR a{x}", "EVAL redis.call([[HS.]]..ARGV[1],[[INCR]],[[b]]) 1 a{y} SEND"),
	} {
		p.play(sameSlot(request + " -> -CROSSSLOT…"))
	}
	p.play(sameSlot("MSET a{x} 1 a{y} " + strings.Repeat("v", layout.MaxValueBytes+1) + " -> -ERR string exceeds…"))
	p.play(sameSlot("MSET a{x} 1 {y}" + strings.Repeat("k", engine.MaxKeyBytes) + " 2 -> -ERR key or…"))
	r.backend.locked(func() {
		if r.backend.position != 1 {
			t.Errorf("%d more writes ran", r.backend.position-1)
		}
	})
}

func TestASplitWriteSaysWhetherAnyPartRan(t *testing.T) {
	const partly = "-UNKNOWN only some partitions may have been written: "
	r := startRig(t, nil)
	r.backend.locked(func() { r.backend.far = true })
	p := r.dial()
	endings := map[string]func(*call.Call){
		"runs":    func(c *call.Call) { r.backend.answer([]*call.Call{c}) },
		"refused": func(c *call.Call) { endAs(c, call.Refused, "busy") },
		"unknown": func(c *call.Call) { endAs(c, call.Unknown, "late") },
		"errs":    func(c *call.Call) { endAs(c, call.Answered, "-ERR too much\r\n") },
		"damaged": func(c *call.Call) { endAs(c, call.Answered, "*1\r\n-ERR damaged\r\n") },
	}
	for _, c := range []struct{ request, first, second, want string }{
		{"DEL a b", "refused", "refused", "-TRYAGAIN: busy"},
		{"DEL a b", "runs", "refused", partly + "busy"},
		{"DEL a b", "refused", "runs", partly + "busy"},
		{"DEL a b", "refused", "unknown", partly + "busy"},
		{"MSET a{x} 1 a{y} 2", "errs", "refused", "-ERR too much"},
		{"MSET a{x} 1 a{y} 2", "runs", "errs", partly + "ERR too much"},
		{multi("GET a{x}", "INCR b{y}"), "runs", "refused", "-TRYAGAIN: busy"},
		{multi("GET a{x}", "INCR b{y}"), "refused", "runs", partly + "busy"},
		{multi("DEL a b"), "runs", "damaged", partly + "ERR damaged"},
		{multi("GET a", "GET b"), "runs", "refused", "-TRYAGAIN: busy"},
	} {
		r.backend.hold()
		p.pipeline(sameSlot(c.request+" -> "+c.want), func() {
			calls := r.backend.take(t, 2)
			endings[c.first](calls[0])
			endings[c.second](calls[1])
		})
	}
}

// The same requests go to keys in three partitions, and to their twins in one. A short
// pipeline limit makes parts wait for room.
func TestSplitRequestsAgreeWithWholeOnes(t *testing.T) {
	forms := []string{"GET K", "INCR K", "APPEND K 1", "HSET K f v", "HGETALL K", "GETDEL K", "PING",
		"MGET K K K K", "EXISTS K K K", "DEL K K K", "UNLINK K K", "MSET K 1 K 2 K v", "MSET K 1 K"}
	whole := strings.NewReplacer("{x}", "x{all}", "{y}", "y{all}", "{z}", "z{all}").Replace
	for _, protocol := range []string{"2", "3"} {
		random := rand.New(rand.NewPCG(1, uint64(protocol[0])))
		draw := func() string {
			words := strings.Fields(forms[random.IntN(len(forms))])
			for i, word := range words {
				if word == "K" {
					words[i] = fmt.Sprintf("%d{%c}", random.IntN(2), 'x'+random.IntN(3))
				}
			}
			return strings.Join(words, " ")
		}
		r := startRig(t, func(_ *Options, l *limits) { l.pipelineBytes = 4 * pendingBytes })
		split, twin := r.dial(), r.dial()
		split.play("HELLO " + protocol + " -> …")
		twin.play("HELLO " + protocol + " -> …")
		for range 300 {
			requests := []string{draw(), draw(), "MULTI", draw(), draw(), draw(), draw(), "EXEC", draw(), draw()}
			text := strings.Join(requests, "\n")
			split.send(strings.Split(sameSlot(text), "\n")...)
			twin.send(strings.Split(whole(text), "\n")...)
			for _, request := range requests {
				if got, want := split.receive(), twin.receive(); got.Kind != want.Kind || !bytes.Equal(got.Bytes, want.Bytes) {
					t.Fatalf("%s, in %q, gave %v instead of %v", request, requests, got, want)
				}
			}
		}
	}
}

func TestASplitWriteStopsAtItsFirstFailure(t *testing.T) {
	r := startRig(t, func(_ *Options, l *limits) { l.pipelineBytes = 2 * pendingBytes })
	p := r.dial()
	p.play("SET d 1 -> OK")
	r.backend.hold()
	p.pipeline("DEL a b c d -> -TRYAGAIN: busy\nGET d -> \"1\"", func() {
		for _, c := range slices.Backward(r.backend.take(t, 2)) {
			endAs(c, call.Refused, "busy")
		}
	})
}

func slotOf(key []byte) topology.Slot { return partition.Slot(partition.Of(key)) }
