package command

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func TestStringAgreesWithASlice(t *testing.T) {
	h, random := newHome(t), rand.New(rand.NewPCG(5, 6))
	// Most sizes and offsets are at a chunk's edge, or beside it.
	size := func() int {
		return max(random.IntN(5)*engine.ChunkBytes+[]int{-1, 0, 1, random.IntN(engine.ChunkBytes)}[random.IntN(4)], 1)
	}
	var model []byte
	for step := range 2000 {
		value := make([]byte, size())
		for i := range value {
			value[i] = byte('a' + (step+i)%26)
		}
		switch choice := random.IntN(10); {
		case choice == 0 || len(model) == 0 || len(model) > 12*engine.ChunkBytes:
			h.check("set k "+string(value), "+OK")
			model = value
		case choice < 4:
			model = append(model, value...)
			h.check("append k "+string(value), fmt.Sprint(":", len(model)))
		case choice < 8:
			offset := size() * (1 + random.IntN(2))
			model = engine.Padded(model, offset+len(value))
			copy(model[offset:], value)
			h.check(fmt.Sprint("setrange k ", offset, " ", string(value)), fmt.Sprint(":", len(model)))
		case choice == 8:
			h.expect(program(Atomic, "expire k 100; rename k other; copy other k; del other"), "*4 :1 +OK :1 :1")
		default:
			from := min(size(), len(model)-1)
			to := min(from+size(), len(model))
			if got := h.do(fmt.Sprint("getrange k ", from, " ", to-1)).Bytes; string(got) != string(model[from:to]) {
				t.Fatalf("step %d: bytes %d to %d differ", step, from, to)
			}
		}
		if got := h.do("get k").Bytes; string(got) != string(model) {
			t.Fatalf("the string differs after step %d", step)
		}
	}
	h.do("del k")
	if n := h.stored(store.Members); n != 0 {
		t.Errorf("%d chunks leaked", n)
	}
}

func TestEditingALongStringDoesNotLogItAgain(t *testing.T) {
	h := newHome(t)
	h.do("set k " + strings.Repeat("v", 1<<20))
	if n := h.stored(store.Members); n != 0 {
		t.Errorf("SET spread the string over %d entries", n)
	}
	h.do("expire k 50")
	for text, most := range map[string]int{
		"expire k 100": 100, "persist k": 100, "append k tail": engine.ChunkBytes + 100, "setrange k 70000 x": engine.ChunkBytes + 100,
	} {
		if reply := h.do(text); len(h.effects) > most || reply.IsError() {
			t.Errorf("%s logged %d bytes, and gave %v", text, len(h.effects), reply)
		}
	}
}

func TestABriefRunPadsNoStringFar(t *testing.T) {
	h := newHome(t)
	h.do("set spread " + strings.Repeat("v", engine.BriefBytes/2))
	for _, key := range []string{"new", "spread"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		expensive := h.expensive(program(Multi, "setrange "+key+" 8000000 x"))
		runtime.ReadMemStats(&after)
		if bytes := after.TotalAlloc - before.TotalAlloc; !expensive || bytes > 4_000_000 {
			t.Errorf("%s: expensive is %v, after it took %d bytes", key, expensive, bytes)
		}
	}
}
