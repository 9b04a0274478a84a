package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Every command that can be a plain read, on every kind of value, replies as it does in a transaction, or gives up.
func TestPlainReadsAgreeWithTransactions(t *testing.T) {
	shard, _, err := store.NewMemory().Shard(topology.SlotRange{End: topology.Slots})
	if err != nil {
		t.Fatal(err)
	}
	var (
		runner  Runner
		tx      store.Tx
		pending = shard.NewPending()
		slot    = partition.Slot([]byte("p"))
		long    = strings.Repeat("x", 2*engine.ChunkBytes)
	)
	for i, write := range []string{
		"SET {p}string 12", "SET {p}long " + long, "SET {p}spread " + long, "APPEND {p}spread 1", "SET {p}fleeting 1 PX 5000", "SET {p}overdue 1 PX 5",
		"HSET {p}hash 0 1 1 2", "HSET {p}spreadhash 0 " + long, "SADD {p}set 0 1", "RPUSH {p}list 0 1", "ZADD {p}zset 0 0 1 1",
		"HPEXPIRE {p}hash 5000 FIELDS 1 0",
	} {
		pending.Begin(&tx, slot)
		runner.Run(&Program{Commands: [][][]byte{bytes.Fields([]byte(write))}}, &tx, engine.Env{NowMillis: 1, Seed: uint64(i), Format: engine.DeadlinesSince}, nil)
		if effects := pending.Commit(&tx, uint64(i+1), nil); tx.End() != nil || shard.Apply(effects) != nil {
			t.Fatal(write)
		}
		pending.Release(uint64(i + 1))
	}
	env := engine.Env{NowMillis: 1000, Seed: 7}
	for _, name := range strings.Fields("missing string long spread fleeting overdue hash spreadhash set list zset") {
		key := []byte("{p}" + name)
		var glances store.Glances
		glances.Add(shard, slot, []byte("p"), layout.AppendRecordKey(nil, key), true)
		if glances.Take(nil); !glances.All[0].Known {
			t.Fatalf("%s is not known", key)
		}
		for _, spec := range All() {
			for _, rest := range []string{"", "0", "0 -1", "-inf +inf withscores", "- +", "x y z w", "fields 2 0 1"} {
				args := append([][]byte{[]byte(spec.Name), key}, bytes.Fields([]byte(rest))...)
				for _, resp3 := range []bool{false, true} {
					if !spec.Plain(len(args)) {
						continue
					}
					shard.Begin(&tx, slot)
					want, _ := runner.Run(&Program{Commands: [][][]byte{args}, RESP3: resp3}, &tx, env, []byte("before"))
					_ = tx.End()
					got, ok := runner.RunPlain(spec, args, glances.All[0].Value, &env, resp3, []byte("before"))
					needsMore := strings.HasPrefix(name, "spread") || name == "overdue"
					if ok && !bytes.Equal(got, want) || !ok && (!needsMore || string(got) != "before") || ok && needsMore && got[len("before")] != '-' {
						t.Errorf("%q gives %.60q, %v; want %.60q", args, got, ok, want)
					}
				}
			}
		}
	}
}
