package command

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

func TestReportsAddUpToTheNumberOfKeys(t *testing.T) {
	h, random := newHome(t), rand.New(rand.NewPCG(1, 2))
	forms := []string{
		"SET # v", "SET # " + strings.Repeat("v", 400), "SET # v PX 5", "DEL # #", "PEXPIRE # 9", "PEXPIRE # -1", "PERSIST #", "GET #",
		"RENAME # #", "COPY # # REPLACE", "SADD # a", "SMOVE # # a", "SPOP #", "SUNIONSTORE # # #", "RPUSH # a", "LMOVE # # LEFT RIGHT",
		"LPOP #", "MSET # 1 # 2", "INCR #", "HS.REQUIRE # EXISTS",
	}
	var sum keycount.Count
	for step := range 5000 {
		var commands []string
		for range 1 + random.IntN(3) {
			text := forms[random.IntN(len(forms))]
			for strings.Contains(text, "#") {
				text = strings.Replace(text, "#", fmt.Sprint("{p}", random.IntN(5)), 1)
			}
			commands = append(commands, text)
		}
		h.env.Seed++
		h.env.NowMillis++
		h.pending.Begin(&h.tx, h.slot)
		_, report := h.runner.Run(program([]Mode{Multi, Atomic}[step%2], strings.Join(commands, ";")), &h.tx, h.env, nil)
		effects := h.pending.Commit(&h.tx, h.env.Seed, nil)
		if err := cmp.Or(h.tx.End(), h.shard.Apply(effects)); err != nil {
			t.Fatal(err)
		}
		h.pending.Release(h.env.Seed)
		if sum = sum.Plus(report.Keys); step%100 != 0 {
			continue
		}
		if step%300 == 0 {
			if err := h.shard.Freeze(nil).Write(); err != nil {
				t.Fatal(err)
			}
		}
		snapshot := h.shard.Snapshot()
		counted, err := CountKeys(snapshot, topology.Slots, false)
		if snapshot.Close(); err != nil || counted != sum {
			t.Fatalf("after %d programs there are %+v (%v), and the reports come to %+v", step, counted, err, sum)
		}
	}
}
