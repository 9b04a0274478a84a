package command

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

var longValue = strings.Repeat("v", layout.HistoryBytes)

func TestAKeyIsHistoryUntilItChangesMuchOrOften(t *testing.T) {
	for commands, want := range map[string][2]int{ // keys in Records, and in History
		"set k LONG":              {0, 1},
		"hset k f LONG":           {0, 1},
		"set k short":             {1, 0},
		"set k LONG ex 100":       {1, 0},
		"set k short; set k LONG": {1, 0},
		"set k LONG" + strings.Repeat("; set k LONG", 7):                {0, 1},
		"set k LONG" + strings.Repeat("; set k LONG", 8):                {1, 0},
		"set k LONG" + strings.Repeat("; set k LONG", 9):                {1, 0},
		"set untagged LONG; set untagged LONG":                          {1, 0},
		"set k LONG; set k LONGLONG":                                    {1, 0},
		"set k LONGLONG; set k LONG":                                    {1, 0},
		"hset k f LONG; hset k s 1; hset k s 2; hset k s 3":             {0, 1},
		"hset k f LONG; hset k s 1; hset k s 2; hset k s 3; hset k s 4": {1, 0},
		"hset k f LONG; hset k g LONG":                                  {1, 0},
		"set k LONG; expire k 100; persist k":                           {1, 0},
		"rpush k LONG; rpush k LONG":                                    {1, 0},
		"set k LONG; set k x nx; get k":                                 {0, 1},
		"set k LONG; del k":                                             {0, 0},
		"sadd k LONG; srem k LONG":                                      {0, 0},
		"set k x; del k; set k LONG":                                    {0, 1},
		"set k LONG; rename k l":                                        {0, 1},
		"set k LONG; set l LONG; rename k l":                            {0, 1},
		"mset k LONG k LONG":                                            {0, 1},
	} {
		h := newHome(t)
		h.write(program(Multi, strings.NewReplacer("LONG", longValue, " k", " {p}k", " l", " {p}l").Replace(commands)))
		if got := [2]int{h.stored(store.Records), h.stored(store.History)}; got != want {
			t.Errorf("%s: the tiers hold %v keys, want %v", commands, got, want)
		}
	}
}

func TestScanSeesAKeyOnceAsItLeavesHistory(t *testing.T) {
	const keys = 600
	h := newHome(t)
	for i := range keys {
		h.doAtKey(fmt.Sprintf("sadd {p}%d %s", i, longValue))
	}
	step := 0
	seen := h.scan("type set count 7", func() {
		for range 5 {
			h.doAtKey(fmt.Sprintf("sadd {p}%d %s", step%keys, strings.Repeat("m", 1+step%2*layout.HistoryBytes))) // half of which stay
			step++
		}
	})
	for i := range keys {
		if n := seen[fmt.Sprint("{p}", i)]; n != 1 {
			t.Errorf("saw key %d %d times", i, n)
		}
	}
}

func TestAStepOfScanReadsFewLargeValues(t *testing.T) {
	h := newHome(t)
	for i := range 6 {
		h.doAtKey(fmt.Sprintf("set {p}%d %s ex 100", i, strings.Repeat("v", maxScanBytes)))
	}
	reply, err := h.runner.Survey(program(Single, "scan 0 count 1000"), h.shard, allSlots, h.env.NowMillis, never, nil)
	for cursor := ""; err == nil && cursor != "0"; {
		v := h.parse(reply)
		cursor = string(v.Next().Bytes)
		if keys := texts(v.Next()); len(keys) > 1 {
			t.Fatalf("one step read %q", keys)
		}
		reply, err = h.runner.Survey(program(Single, "scan "+cursor+" count 1000"), h.shard, allSlots, h.env.NowMillis, never, nil)
	}
	if seen := h.scan("count 1000", func() {}); err != nil || len(seen) != 6 {
		t.Errorf("saw %d keys (%v)", len(seen), err)
	}
}

func TestScanWithATagVisitsOnlyItsPartition(t *testing.T) {
	h := newHome(t)
	var neighbours []string // in the same slot
	for i := 0; len(neighbours) < 20; i++ {
		if name := fmt.Sprint(i); partition.Slot([]byte(name)) == partition.Slot([]byte("p")) {
			neighbours = append(neighbours, name)
		}
	}
	for i := range 100 {
		for _, name := range append(neighbours, "p") {
			h.doAtKey(fmt.Sprintf("set order:{%s}:%d %s", name, i, longValue[:i%2*layout.HistoryBytes]+"v"[:1-i%2]))
		}
	}
	h.doAtKey("set {other}order:{p}:1 v")
	h.doAtKey("set plain v")
	for pattern, want := range map[string]struct{ keys, mostSteps int }{
		"order:{p}:*": {100, 10}, "order:{p}:1?": {10, 10}, "order:{p}:7": {1, 10}, "plain": {1, 1}, "{nobody}*": {0, 1},
		"*{p}*": {101, 1000}, "order:{p*": {100, 1000}, `order:\{p}*`: {100, 1000}, "order:{[p]}*": {100, 1000},
	} {
		steps := 1
		if seen := h.scan("count 10 match "+pattern, func() { steps++ }); len(seen) != want.keys || steps > want.mostSteps {
			t.Errorf("%s: saw %d keys in %d steps", pattern, len(seen), steps)
		}
	}
	for cursor, want := range map[uint64]int{1: 100, 1<<46 - 1: 0} { // which a scan with another pattern gave
		reply, _ := h.runner.Survey(program(Single, fmt.Sprint("scan ", cursor, " count 1000 match order:{p}*")), h.shard, allSlots, 0, never, nil)
		if v := h.parse(reply); string(v.Next().Bytes) != "0" || len(texts(v.Next())) != want {
			t.Errorf("from %d: %.50q", cursor, reply)
		}
	}
}

// A replica finds some of an old release's writes in its store, and the rest in its log.
func TestUpgradeEndsAlikeWhereverTheLogBegins(t *testing.T) {
	old := newHome(t)
	var writes, stores [][]byte
	unlike := strings.Repeat("?", len(longValue)+2) // so that it is not logged as a patch, which those formats lacked
	for _, value := range []string{longValue, "short", longValue, "", longValue, unlike} {
		snapshot := old.shard.Snapshot()
		chunk, _, _ := snapshot.Chunk(nil, 1<<20)
		snapshot.Close()
		old.pending.Begin(&old.tx, old.slot)
		if key := []byte("hash{p}k"); value == "" {
			old.tx.Delete(store.Records, key)
		} else {
			old.tx.Put(store.Records, key, (&layout.Record{Kind: layout.StringKind, Version: 1, Payload: []byte(value)}).Append(nil))
		}
		stores, writes = append(stores, chunk), append(writes, old.pending.Commit(&old.tx, 1, nil))
		if err := cmp.Or(old.tx.End(), old.shard.Apply(writes[len(writes)-1])); err != nil {
			t.Fatal(err)
		}
		for first := range writes {
			h := newHome(t)
			if err := cmp.Or(h.shard.Apply(layout.UpgradeChunk(stores[first])), h.shard.Apply(layout.UpgradeEffects(bytes.Join(writes[first:], nil)))); err != nil {
				t.Fatal(err)
			}
			got, hot, historic := string(h.do("get {p}k").Bytes), h.stored(store.Records), h.stored(store.History)
			if got != value || hot+historic != min(len(value), 1) || historic != len(value)/layout.HistoryBytes {
				t.Errorf("write %d, from %d: %.10q, with %d and %d keys in the tiers", len(writes), first, got, hot, historic)
			}
		}
	}
}
