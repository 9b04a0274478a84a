package command

import (
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
)

func TestAVagueTimeCutsNoLifeShort(t *testing.T) {
	h := newHome(t)
	h.env.SpreadMillis = 500
	h.do("set k 1 px 100")
	h.check("pttl k", ":100")
	h.check("pexpiretime k", ":1800000000600")
	h.env.NowMillis += 600
	h.check("pttl k", ":0")
	h.env.NowMillis++
	h.check("pttl k", ":-2")

	h.do("set k 1 pxat 1800000000602")
	h.check("exists k", ":1")
	h.do("pexpire k 0")
	h.check("exists k", ":0")
}

func TestAProgramSaysIfItNeededATimeThatWasUnknown(t *testing.T) {
	h := newHome(t)
	h.do("set lasting 1")
	h.do("set fleeting 1 ex 10")
	h.env = engine.Env{Partition: h.env.Partition, Seed: h.env.Seed, Undated: true}
	undated := func(p *Program) bool {
		h.pending.Begin(&h.tx, h.slot)
		_, report := h.runner.Run(p, &h.tx, h.env, nil)
		if err := h.tx.End(); err != nil {
			t.Fatal(err)
		}
		return report.Undated
	}
	for text, want := range map[string]bool{
		"get lasting": false, "incr lasting": false, "ttl lasting": false, "get missing": false,
		"get fleeting": true, "ttl fleeting": true, "set new 1 ex 10": true, "set new 1 exat 1": true, "expire lasting 0": true,
	} {
		if got := undated(program(Single, text)); got != want {
			t.Errorf("%s: undated is %v", text, got)
		}
	}
	withID := program(Single, "incr lasting")
	if withID.Once = []byte("id"); !undated(withID) {
		t.Error("a ONCE id was stored without the time")
	}
}
