package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/store"
)

var longValue = strings.Repeat("v", historyBytes)

func TestAKeyIsHistoryUntilItChanges(t *testing.T) {
	for commands, want := range map[string][2]int{ // keys in Records, and in History
		"set k LONG":                          {0, 1},
		"hset k f LONG":                       {0, 1},
		"set k short":                         {1, 0},
		"set k LONG ex 100":                   {1, 0},
		"set k short; set k LONG":             {1, 0},
		"set k LONG; set k LONG":              {1, 0},
		"set k LONG; expire k 100; persist k": {1, 0},
		"rpush k LONG; rpush k x":             {1, 0},
		"set k LONG; set k x nx; get k":       {0, 1},
		"set k LONG; del k":                   {0, 0},
		"sadd k LONG; srem k LONG":            {0, 0},
		"set k x; del k; set k LONG":          {0, 1},
		"set k LONG; rename k l":              {0, 1},
		"set k LONG; set l LONG; rename k l":  {1, 0},
		"mset k LONG k LONG":                  {1, 0},
	} {
		h := newHome(t)
		h.write(program(Multi, strings.ReplaceAll(commands, "LONG", longValue)))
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
			h.doAtKey(fmt.Sprintf("sadd {p}%d more", step%keys))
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
