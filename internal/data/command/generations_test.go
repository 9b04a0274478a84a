package command

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestACollectionLeavesItsDeletedBucketsBehind(t *testing.T) {
	for _, c := range []struct{ add, pair, remove, list, scan string }{
		{"sadd", " %s", "srem", "smembers k", "sscan"},
		{"hset", " %s 1", "hdel", "hkeys k", "hscan"},
		{"zadd", " 1 %s", "zrem", "zrange k 0 -1", "zscan"},
	} {
		h, random := newHome(t), rand.New(rand.NewPCG(1, 2))
		h.env.Format = wire.Newest
		var model []string
		added, amidMoves := 0, 0
		change := func(adds, removals int) {
			var add, remove strings.Builder
			for range adds {
				added++
				model = append(model, fmt.Sprint("m", added))
				fmt.Fprintf(&add, c.pair, model[len(model)-1])
			}
			for range removals {
				i := random.IntN(len(model))
				remove.WriteString(" " + model[i])
				model[i], model = model[len(model)-1], model[:len(model)-1]
			}
			h.do(c.add + " k" + add.String())
			if removals > 0 {
				h.check(c.remove+" k"+remove.String(), fmt.Sprint(":", removals))
			}
			g := h.recordOf("k").Generations
			if g.Dead > uint64(2*(engine.DeadPerMember*len(model)+engine.MinDead)) {
				t.Fatalf("%s: %d members lie among %d deleted ones", c.add, len(model), g.Dead)
			} else if g.Moved == 0 {
				return
			}
			amidMoves++
			want, scanned := slices.Sorted(slices.Values(model)), map[string]bool{}
			for cursor := "0"; len(scanned) == 0 || cursor != "0"; {
				v := h.do(c.scan + " k " + cursor + " count 100")
				cursor = string(v.Next().Bytes)
				for _, word := range texts(v.Next()) {
					scanned[word] = true
				}
			}
			delete(scanned, "1")
			if !slices.Equal(slices.Sorted(slices.Values(texts(h.do(c.list)))), want) || !slices.Equal(slices.Sorted(maps.Keys(scanned)), want) {
				t.Fatalf("%s: amid a move, it does not have its %d members", c.add, len(model))
			}
		}
		for range 20 {
			change(2000, 0)
		}
		for len(model) > 1000 {
			change(0, 500)
		}
		for range 60 {
			change(500, 500)
		}
		change(0, len(model)-10)
		if g := h.recordOf("k").Generations; g.Current < 2 || amidMoves == 0 {
			t.Errorf("%s: it has reached %+v, and was seen amid %d moves", c.add, g, amidMoves)
		}
		if buckets := h.stored(store.Members); c.add != "zadd" && buckets != len(model) {
			t.Errorf("%s: %d members have %d buckets", c.add, len(model), buckets)
		}
	}
}

func TestAMoveOfBucketsShowsNothingAndRefusesNothing(t *testing.T) {
	h := newHome(t)
	h.env.Format = wire.Newest
	h.fill("sadd", "k", 100_000)
	remove := func(from, to int) string {
		var text strings.Builder
		for i := from; i < to; i++ {
			fmt.Fprint(&text, " m", i)
		}
		return "srem k" + text.String()
	}
	h.check(remove(0, 45_000), ":45000")
	h.check(remove(45_000, 89_000), ":44000")
	h.env.Brevity = engine.Brief
	for i := 89_000; !h.runner.Report.Expensive; i++ {
		if h.do(remove(i, i+1)); i > 95_000 {
			t.Fatal("no brief run has left a move to a longer one")
		}
	}
	h.env.Brevity = engine.Brevity{}
	h.check(remove(95_000, 99_990), ":4990")
	if c := h.recordOf("k"); c.Generations.Current == 0 && c.Generations.Moved == 0 || len(texts(h.do("smembers k"))) != c.Count {
		t.Errorf("it has reached %+v", c.Generations)
	}
}

func TestBucketsDoNotMoveInFormat7(t *testing.T) {
	h := newHome(t)
	h.env.Format = 7
	h.fill("sadd", "k", 20_000)
	if h.do("spop k 19990"); h.recordOf("k").Generations != (layout.Generations{}) {
		t.Error("its record has what v0.8.0 cannot read")
	}
}
