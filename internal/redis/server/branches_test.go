package server

import (
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/proxy"
)

// A branchingBackend answers on the branch that its test has chosen.
type branchingBackend struct {
	*fakeBackend
	branch atomic.Uint32
}

func (b *branchingBackend) LookUp(l *call.Lookups) {
	b.fakeBackend.LookUp(l)
	for i := range l.Keys {
		l.Keys[i].Branch = lane.Branch(b.branch.Load())
	}
}

func (b *branchingBackend) TryRead(c *call.Call) bool {
	c.Branch = lane.Branch(b.branch.Load())
	return b.fakeBackend.TryRead(c)
}

func (b *branchingBackend) Submit(c *call.Call) {
	c.Branch = lane.Branch(b.branch.Load())
	b.fakeBackend.Submit(c)
}

func (b *branchingBackend) PassOn(batch *proxy.Batch) {
	new(proxy.Answerer).Answer([]*proxy.Reads{&batch.Reads}, b, stoppedClock, func(*proxy.Reads) {})
	batch.Done()
}

func TestAConnectionIsToldOnceThatDataWasGivenUp(t *testing.T) {
	for _, passedOn := range []bool{false, true} {
		b := new(branchingBackend)
		r := startRig(t, func(o *Options, _ *limits) { b.fakeBackend, o.Backend = o.Backend.(*fakeBackend), b })
		if b.branch.Store(1); passedOn {
			b.setLayout(true, func(topology.Shard) topology.NodeID { return 2 })
		}
		for read, reply := range map[string]string{"GET a": `"1"`, "MGET a {a}b": `["1" nil]`, "MGET a b": `["1" nil]`, "GET cold": `"1"`} {
			p, unused := r.dial(), r.dial()
			p.play("SET a 1 -> OK\nSET cold 1 -> OK")
			unused.play("PING -> PONG")
			b.branch.Add(1)
			p.play("SET a 1 -> OK\n" + read + " -> -BADTOKEN…")
			p.play(read + " -> " + reply + "\nGET a -> \"1\"\nGET cold -> \"1\"")
			unused.play(read + " -> " + reply)
		}
	}
}

func TestAConnectionIsToldOfGivenUpDataWhateverHidesItsFirstError(t *testing.T) {
	b := new(branchingBackend)
	p := startRig(t, func(o *Options, _ *limits) { b.fakeBackend, o.Backend = o.Backend.(*fakeBackend), b }).dial()
	b.branch.Store(1)
	p.play("SET a 1 -> OK\nSET b 1 -> OK")

	b.branch.Add(1)
	b.locked(func() { b.far, b.holding = true, true })
	p.send("MGET a b")
	parts := b.take(t, 2)
	endAs(parts[0], call.Refused, "not yet")
	b.answer(parts[1:])
	p.expect("-…not yet")
	b.locked(func() { b.far, b.holding = false, false })
	p.play("MGET a b -> -BADTOKEN…")
	p.play(`MGET a b -> ["1" "1"]`)

	b.branch.Add(1)
	p.play("BLPOP {a}jobs 0.01 -> -BADTOKEN…")
	p.play(`GET a -> "1"`)
}
