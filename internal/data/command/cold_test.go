package command

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A home runs programs on whatever happens to be in memory, and throws the run away
// if that was not enough. However the holes fall, it must neither crash nor hang,
// and the run that counts must be the same as on data that is all in memory.
func TestProgramsSurviveDataThatIsPartlyInMemory(t *testing.T) {
	const members = 3000
	commands := []string{
		"hget h m%d", "hset h m%d x m%d y", "hdel h m%d", "hincrby h m%d 1", "hrandfield h 5", "hscan h %d",
		"sadd s m%d", "srem s m%d", "spop s 3", "smove s t m%d", "sinterstore u s t", "smembers t", "sadd t m%d n%d", "srandmember t 3",
		"lindex l %d", "lset l %d x", "lpop l 9", "rpush l a b", "lrange l %d %d", "linsert l before m%d x", "lrem l 1 m%d", "lmove l l left right",
		"zadd z %d m%d", "zincrby z %d m%d", "zrem z m%d", "zrank z m%d", "zrange z %d %d", "zcount z %d %d", "zpopmin z 4", "zpopmax z",
		"set k%d x ex 100", "copy t v replace", "rename v w", "del w u",
		"setrange text %d0 x", "append text m%d", "getrange text %d %d0",
	}
	warm, cold, random := newHome(t), newHomeIn(t, store.NewMemoryWithCache(1)), rand.New(rand.NewPCG(1, 2))
	for _, h := range []*home{warm, cold} {
		for _, fill := range [][2]string{{"hset", "h"}, {"sadd", "s"}, {"rpush", "l"}, {"zadd", "z"}} {
			h.fill(fill[0], fill[1], members)
		}
		h.fill("sadd", "t", 300)
	}
	coldRuns := 0
	for range 3000 {
		format := commands[random.IntN(len(commands))]
		numbers := []any{random.IntN(members), random.IntN(members)}
		text := fmt.Sprintf(format, numbers[:bytes.Count([]byte(format), []byte("%"))]...)
		p := program(Single, text)
		if random.IntN(4) == 0 {
			if err := cold.shard.Freeze(nil).Write(); err != nil {
				t.Fatal(err)
			}
		}
		var fromLoads []byte
		for reads := (*store.ReadSet)(nil); !reads.Stalled(); coldRuns++ {
			cold.pending.Begin(&cold.tx, cold.slot)
			cold.tx.Use(reads)
			cold.tx.StayInMemory()
			env := cold.env
			env.Seed++ // as for the run that counts
			reply, _ := cold.runner.Run(p, &cold.tx, env, nil)
			if !errors.Is(cold.tx.End(), store.ErrCold) {
				fromLoads = reply
				break
			}
			reads = cold.tx.ReadSet()
			if err := reads.Load(); err != nil {
				t.Fatal(err)
			}
		}
		if want, got := warm.write(p), cold.write(p); !bytes.Equal(got, want) || !bytes.Equal(cold.effects, warm.effects) {
			t.Fatalf("%s: got %.100q, want %.100q", text, got, want)
		} else if fromLoads != nil && !bytes.Equal(fromLoads, want) {
			t.Fatalf("%s: got %.100q from its loads, want %.100q", text, fromLoads, want)
		}
	}
	if coldRuns < 1000 {
		t.Fatalf("only %d runs were cold", coldRuns)
	}
}

func TestShortScansStayInMemory(t *testing.T) {
	h := newHomeIn(t, store.NewMemoryWithCache(64<<20))
	h.fill("sadd", "few", engine.FewMembers)
	h.fill("hset", "many", 50_000)
	h.fill("sadd", "shrunk", 30_000)
	if err := h.shard.Freeze(nil).Write(); err != nil {
		t.Fatal(err)
	}
	for i := 200; i < 30_000; i++ {
		h.do(fmt.Sprint("srem shrunk m", i))
	}
	for text, stalls := range map[string]bool{
		"smembers few": false, "spop few 3": false, "hrandfield many": false, "hscan many 0": false,
		"hgetall many": true, "spop shrunk 20": true,
	} {
		var reads *store.ReadSet
		for !reads.Stalled() {
			h.pending.Begin(&h.tx, h.slot)
			h.tx.Use(reads)
			h.tx.StayInMemory()
			if h.runner.Run(program(Single, text), &h.tx, h.env, nil); h.tx.End() == nil {
				break
			}
			if reads = h.tx.ReadSet(); reads.Load() != nil {
				t.Fatal("a load failed")
			}
		}
		if reads.Stalled() != stalls {
			t.Errorf("%s: stalled is %v", text, !stalls)
		}
	}
}

func TestPicksFromALargeSetInMemoryNeedNoLoadAfterACheckpoint(t *testing.T) {
	const members, pops = 5 * engine.FewMembers, 500
	h := newHomeIn(t, store.NewMemoryWithCache(64<<20))
	h.fill("sadd", "s", members)
	h.fill("sadd", "neighbour", members)
	h.write(program(Single, "del neighbour"))
	seen := map[string]bool{}
	for i := range pops {
		if i%100 == 0 {
			if err := h.shard.Freeze(nil).Write(); err != nil {
				t.Fatal(err)
			}
		}
		h.pending.Begin(&h.tx, h.slot)
		h.tx.StayInMemory()
		if h.runner.Run(program(Single, "srandmember s 3"), &h.tx, h.env, nil); h.tx.End() != nil {
			t.Fatal("a pick needed the disk")
		}
		seen[string(h.write(program(Single, "spop s")))] = true
	}
	if left := string(h.write(program(Single, "scard s"))); len(seen) != pops || left != fmt.Sprintf(":%d\r\n", members-pops) {
		t.Errorf("%d pops gave %d members, and left %q", pops, len(seen), left)
	}
}
