package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/keycount"
)

var wideSlots = topology.SlotRange{First: 100, End: 700}

// overwrites returns transactions that write a few keys in each of many slots, again and again.
func overwrites(count int) (all [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		slot := wideSlots.First + topology.Slot(random.IntN(int(wideSlots.End-wideSlots.First)))
		size := []int{0, 30, 500, 500, 3000}[random.IntN(5)]
		if i%1000 == 999 {
			size = backlogChunkBytes/8 + random.IntN(backlogChunkBytes)
		}
		all = append(all, appendTransaction(nil, slot, func(buf []byte) []byte {
			buf = appendRecord(buf, opPut, []Space{Headers, Records, Members, History}[random.IntN(4)], []byte{byte(random.IntN(2))}, fmt.Append(make([]byte, size), i))
			return appendRecord(buf, opPut, Records, []byte("last"), fmt.Append(nil, i))
		}))
	}
	return all
}

func TestDeferredWritesComeToTheSame(t *testing.T) {
	for _, mostBytes := range []int64{0, 300 << 10, math.MaxInt64} {
		s := NewMemory()
		eager, late := openShard(NewMemory(), wideSlots), openShard(s, wideSlots)
		for i, effects := range overwrites(5000) {
			check(eager.Apply(effects))
			check(late.Defer(effects, keycount.Count{}, mostBytes))
			if clear(effects); late.BacklogBytes()/2-2*backlogChunkBytes > mostBytes || late.DirtyBytes() < late.BacklogBytes() {
				t.Fatalf("the backlog has %d bytes, for a limit of %d, and %d are dirty", late.BacklogBytes(), mostBytes, late.DirtyBytes())
			} else if i == 2000 {
				late.stepBacklog()
			}
		}
		check(late.Freeze(nil).Write())
		if digest(late) != digest(eager) || late.BacklogBytes() != 0 || s.Stats().DirtyBytes != 0 {
			t.Errorf("with a limit of %d, the data differs, or %d bytes are still dirty", mostBytes, s.Stats().DirtyBytes)
		}
	}
}

func TestANamesDeferredWritesComeToTheSame(t *testing.T) {
	for seed := range uint64(200) {
		random, values := rand.New(rand.NewPCG(seed, 0)), map[byte][]byte{}
		eager, late := openShard(NewMemory(), patchSlots), openShard(NewMemory(), patchSlots)
		misfits := seed%2 == 1
		for i := range 300 {
			key := []byte{byte(random.IntN(3))}
			old, op := values[key[0]], opPut
			value := fmt.Append([]byte(noise(100+random.IntN(3))), i)
			logged := value
			switch n := random.IntN(20); {
			case n == 0:
				op, value, logged = opDelete, nil, nil
			case n > 1 && old != nil:
				if misfits && i == 299 {
					old = []byte(noise(99))
				}
				value = slices.Insert(slices.Clone(old), random.IntN(len(old)), byte(i))
				op, logged = opPatch, delta.Append(nil, old, value)
			}
			values[key[0]] = value
			effects := appendTransaction(nil, 0, func(buf []byte) []byte { return appendRecord(buf, op, Records, key, logged) })
			check(eager.Apply(effects))
			check(late.Defer(effects, keycount.Count{}, math.MaxInt64))
			if random.IntN(100) == 0 { // after which patches meet values that are not in memory
				check(late.Freeze(nil).Write())
				late.Forget(0, func() bool { return random.IntN(2) == 0 })
			}
		}
		if digest(late) != digest(eager) || late.Misfit() != eager.Misfit() {
			t.Fatalf("seed %d: the data differs, or only one has a misfit", seed)
		}
	}
}

func TestAHeaderIsSeenWithoutApplyingTheBacklog(t *testing.T) {
	sh, slot, name := openShard(NewMemory(), testSlots), testSlots.First, []byte("user")
	check(sh.Apply(appendPut(appendPut(nil, slot, Headers, name, []byte("old")), slot, Records, name, []byte("old"))))
	check(sh.Defer(appendPut(appendPut(nil, slot, Headers, name, []byte("new")), slot, Records, name, []byte("new")), keycount.Count{}, math.MaxInt64))
	var gs Glances
	gs.AddHeader(sh, slot, name)
	gs.Add(sh, slot, name, name, true)
	if gs.Take(nil); string(gs.All[0].Header) != "new" || gs.All[1].Known || sh.BacklogBytes() == 0 {
		t.Errorf("the header is %q and the value %q, with a backlog of %d bytes", gs.All[0].Header, gs.All[1].Value, sh.BacklogBytes())
	}
	sh.SetWarm(true)
	if gs.Take(nil); string(gs.All[1].Value) != "new" {
		t.Errorf("once the bank is warm, the value is %q", gs.All[1].Value)
	}
}

func TestAnErasureTakesTheBacklogToo(t *testing.T) {
	s := NewMemory()
	sh := openShard(s, wideSlots)
	for _, effects := range overwrites(500) {
		check(sh.Defer(effects, keycount.Count{}, math.MaxInt64))
	}
	sh.stepBacklog()
	sh.Erase()
	sh.ApplyBacklog()
	check(sh.Freeze(nil).Write())
	if left := must(dump(sh)); len(left) > 0 || s.Stats().DirtyBytes != 0 {
		t.Errorf("%d keys are left, and %d bytes are dirty", len(left), s.Stats().DirtyBytes)
	}
}

// A lookup walks to the end of the run of places in use that it begins in, so long runs make a backlog's time quadratic.
func TestABacklogOfNewNamesSpreadsOverTheIndex(t *testing.T) {
	const names = 30_000
	sh := openShard(NewMemory(), wideSlots)
	for i := range names {
		check(sh.Defer(appendPut(nil, wideSlots.First, Members, fmt.Append(nil, i), nil), keycount.Count{}, math.MaxInt64))
	}
	for sh.stepBacklog() {
		s, run := sh.slot(wideSlots.First), 0
		for place := range s.Places() {
			if run++; s.At(place) == 0 {
				run = 0
			} else if run > names/20 {
				t.Fatalf("over %d places in a row are in use, of %d", run-1, s.Places())
			}
		}
	}
}
