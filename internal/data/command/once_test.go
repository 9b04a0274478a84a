package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestOnceRemovesTheMembersThatItReturnsWhileItsSlotChanges(t *testing.T) {
	h := newHome(t)
	h.fill("sadd", "s", 10_000)
	h.do("set long " + strings.Repeat("v", 2*engine.BriefBytes))
	p := withID("id", "spop s 100; get long")

	// The long reply is asked for in mid-run, which is when another write is applied.
	env, fork := h.env, h.pending.Fork(h.slot)
	env.Seed, env.Afford = 1<<40, func(int) bool { return !h.do("incr neighbour").IsError() }
	var tx store.Tx
	var reply []byte
	draft, err := fork.Draft(&tx, func() { reply, _ = new(Runner).Run(p, &tx, env, nil) })
	h.pending.Begin(&tx, h.slot)
	tx.Redo(&draft)
	h.env.Seed++
	effects := h.pending.Commit(&tx, h.env.Seed, nil)
	if err != nil || tx.End() != nil || h.shard.Apply(effects) != nil {
		t.Fatal("the draft failed", err)
	}

	replies := h.parse(reply)
	for popped := range replies.Next().Elements() {
		h.check("sismember s "+string(popped.Bytes), ":0")
	}
	h.check("scard s", ":9900")
	p.RESP3 = true
	if !bytes.Equal(h.write(p), bytes.Replace(reply, []byte("*100"), []byte("~100"), 1)) {
		t.Error("a repeat in the other protocol got other members")
	}
}

func TestOnceLeavesAProgramAllItsSteps(t *testing.T) {
	newHome(t).expect(withID("id", "get missing"+strings.Repeat("; exists k", engine.MaxHomeSteps*3/4)), "*…")
}

func TestOnceStoresWhatEachProtocolWouldHaveGot(t *testing.T) {
	const text = "get none; hgetall h; incr h; smembers s; zrange z 0 -1 withscores; sscan s 0; lpop none 1; " +
		"zincrby z 1.5 m1; hrandfield h 2 withvalues; zmscore z m0 none; zmpop 1 z min count 2; incr h; get none; incr n"
	run := func(id string, protocols ...bool) (reply string) {
		h := newHome(t)
		h.fill("hset", "h", 2)
		h.fill("sadd", "s", 3)
		h.fill("zadd", "z", 3)
		p := program(Multi, text)
		p.Once = []byte(id)
		for _, p.RESP3 = range protocols {
			reply = string(h.write(p))
		}
		return reply
	}
	for _, resp3 := range []bool{false, true} {
		if got, want := run("id", !resp3, resp3), run("", resp3); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
