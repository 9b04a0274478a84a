package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/redis/closing"
)

// atOnce has one pass find all that is sent meanwhile, which is so many bytes.
func (r *rig) atOnce(send func() (bytes int)) {
	stopped, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	r.options.Loop.Post(func() {
		close(stopped)
		<-resume
	})
	<-stopped
	sent := send()
	eventually(r.t, "it has arrived", func() bool {
		unread := 0
		for _, c := range r.connections() {
			unread += c.socket.Unread()
		}
		return unread == sent
	})
}

// sendCounted is send, and returns the size.
func (p *peer) sendCounted(requests ...string) (bytes int) {
	p.send(requests...)
	for _, request := range requests {
		bytes += len(resp.AppendCommand(nil, strings.Split(request, " ")...))
	}
	return bytes
}

type countingBackend struct {
	*fakeBackend
	lookups *atomic.Int64
}

func (b countingBackend) LookUp(l *call.Lookups) {
	b.lookups.Add(1)
	b.fakeBackend.LookUp(l)
}

func TestConnectionsThatDoNotPipelineShareALookup(t *testing.T) {
	var lookups atomic.Int64
	r := startRig(t, func(o *Options, _ *limits) { o.Backend = countingBackend{o.Backend.(*fakeBackend), &lookups} })
	r.backend.setLayout(false, func(topology.Shard) topology.NodeID { return r.options.Self.ID })
	var peers []*peer
	for i := range call.MaxLookups {
		r.dial().play(fmt.Sprintf("SET k%d %d -> OK", i, i))
		peers = append(peers, r.dial())
		peers[i].play("PING -> PONG")
	}
	r.awaitIdle()
	before := r.commands.Load()
	r.atOnce(func() (bytes int) {
		for i, p := range peers {
			bytes += p.sendCounted(fmt.Sprint("GET k", i))
		}
		return bytes
	})
	for i, p := range peers {
		p.expect(fmt.Sprintf(`"%d"`, i))
	}
	if n, counted := lookups.Load(), r.commands.Load()-before; n != 1 || counted != call.MaxLookups {
		t.Errorf("%d lookups were made, and %d commands counted", n, counted)
	}
}

// Each connection has keys of its own. Some of its requests need calls, and some replies fill the buffer that they share.
func TestConnectionsThatAreServedTogetherGetTheirOwnReplies(t *testing.T) {
	for name, start := range map[string]func(testing.TB, func(*Options, *limits)) *rig{"node": startRig, "gateway": startGatewayRig} {
		t.Run(name, func(t *testing.T) {
			r, random, values := start(t, nil), rand.New(rand.NewPCG(3, 4)), map[string]string{}
			if name == "node" { // which leads half of the shards
				r.backend.setLayout(false, func(shard topology.Shard) topology.NodeID { return topology.NodeID(2 + shard%2) })
			}
			peers, replies := make([]*peer, 50), make([][]string, 50)
			for i := range peers {
				peers[i] = r.dial()
				peers[i].play("PING -> PONG")
			}
			draw := func(owner int) (request, reply string) {
				key := fmt.Sprint([]string{"a", "b", "large", "cold"}[random.IntN(4)], owner)
				shown := func(key string) string {
					if values[key] == "" {
						return "nil"
					}
					return `"` + values[key] + `"`
				}
				switch random.IntN(10) {
				case 0:
					if values[key] = fmt.Sprint(random.Uint64()); key[0] == 'l' {
						values[key] = strings.Repeat(values[key], 1+random.IntN(200))
					}
					return "SET " + key + " " + values[key], "OK"
				case 1:
					other := fmt.Sprint("a", owner)
					return "MGET " + key + " " + other, "[" + shown(key) + " " + shown(other) + "]"
				case 2:
					return "ECHO " + key, `"` + key + `"`
				}
				return "GET " + key, shown(key)
			}
			for range 150 {
				r.awaitIdle()
				r.atOnce(func() (bytes int) {
					for i, p := range peers {
						var requests []string
						for replies[i] = nil; len(requests) == 0 || random.IntN(3) == 0; {
							request, reply := draw(i)
							requests, replies[i] = append(requests, request), append(replies[i], reply)
						}
						bytes += p.sendCounted(requests...)
					}
					return bytes
				})
				for i, p := range peers {
					p.expect(replies[i]...)
				}
			}
		})
	}
}

// A slowLeader leaves it to a test to answer.
type slowLeader struct {
	gatewayBackend
	asked chan *proxy.Batch
}

func (b slowLeader) PassOn(batch *proxy.Batch) { b.asked <- batch }

func (b slowLeader) answer(batch *proxy.Batch) {
	new(proxy.Answerer).Answer([]*proxy.Reads{&batch.Reads}, b.fakeBackend, stoppedClock, func(*proxy.Reads) { batch.Done() })
}

// startPassedRead returns once a read of b is on its way.
func startPassedRead(t *testing.T) (*rig, *peer, slowLeader, *proxy.Batch) {
	leader := slowLeader{asked: make(chan *proxy.Batch, 8)}
	r := startGatewayRig(t, func(o *Options, _ *limits) {
		leader.gatewayBackend = o.Backend.(gatewayBackend)
		o.Backend = leader
	})
	writer := r.dial()
	writer.play("SET b 1 -> OK")
	must(t, writer.Close())
	eventually(t, "the writer has gone", func() bool { return len(r.connections()) == 0 })
	p := r.dial()
	p.play("PING -> PONG")
	r.awaitIdle()
	p.send("GET b")
	return r, p, leader, <-leader.asked
}

func TestAReadThatIsPassedOnHoldsNoWorkspaceButKeepsAStopWaiting(t *testing.T) {
	r, p, leader, batch := startPassedRead(t)
	c := r.connections()[0]
	c.mu.Lock()
	if stage := c.parting.Observe(c.sight(c.now), c.now, c.now).Stage(); c.work != nil || stage != closing.Serving {
		t.Errorf("it has a workspace: %v; a stop would put it in stage %d", c.work != nil, stage)
	}
	c.mu.Unlock()
	leader.answer(batch)
	p.expect(`"1"`)
}

func TestAReadThatItsLeaderDeclinesIsNotPassedOnAgain(t *testing.T) {
	_, p, leader, batch := startPassedRead(t)
	batch.Done()
	p.expect(`"1"`)
	p.send("GET b")
	leader.answer(<-leader.asked)
	p.expect(`"1"`)
}

func TestInputBehindAReadThatIsPassedOnKeepsItsPlace(t *testing.T) {
	t.Run("before the answer", func(t *testing.T) {
		_, p, leader, first := startPassedRead(t)
		p.send("INCR b")
		leader.answer(<-leader.asked)
		p.expect(`"1"`, "2")
		leader.answer(first)
		p.play("PING -> PONG")
	})
	t.Run("with the answer", func(t *testing.T) {
		r, p, leader, first := startPassedRead(t)
		r.atOnce(func() int {
			leader.answer(first)
			return p.sendCounted("INCR b")
		})
		p.expect(`"1"`, "2")
		if len(leader.asked) > 0 {
			t.Error("the read was passed on again")
		}
	})
}

// Routing takes a request for part of a pipeline if a partial one came before it, and then does not redirect an older ioredis.
func TestInputThatIsLeftToTheTaskRunsAsIfItHadJustBeenRead(t *testing.T) {
	r := startRig(t, nil)
	p := r.dial()
	p.play("PING -> PONG")
	r.awaitIdle()
	p.send("BLPOP c 0")
	r.awaitBlocked(1)
	c := r.connections()[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.input.Partial) > 0 {
		t.Errorf("it still has %q", c.input.Partial)
	}
}
