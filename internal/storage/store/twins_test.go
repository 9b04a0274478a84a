package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// twinKeys returns pairs of a seller's keys that share a subgroup, and their hash in its list.
func twinKeys(pairs int) (keys [][]byte) {
	seen := map[uint32][]byte{}
	for i := 0; len(keys) < 2*pairs; i += 15 {
		key := sellerKey(-1 - i)
		if twin := seen[hashInList(key)]; twin != nil {
			keys = append(keys, twin, key)
		}
		seen[hashInList(key)] = key
	}
	return keys
}

// A list has one entry for both twins, whatever becomes of either, and whichever list they are in.
func TestTwinsInHashAreToldApart(t *testing.T) {
	keys := twinKeys(4)
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := NewMemoryWithCache([]int64{16 << 10, 64 << 20}[seed%2])
		sh, want := openShard(s, testSlots), make([]string, len(keys))
		var frozen *Checkpoint
		save := func() {
			if frozen == nil {
				frozen = sh.Freeze(nil)
			} else {
				check(frozen.Write())
				frozen = nil
			}
		}
		change := func() {
			i := random.IntN(len(keys))
			op := opDelete
			if want[i] = ""; random.IntN(3) > 0 {
				op, want[i] = opPut, fmt.Sprint(random.Uint32(), noise([]int{300, 300, 3000, 70_000}[random.IntN(4)]))
			}
			check(sh.Apply(appendTransaction(nil, testSlots.First, func(b []byte) []byte {
				if b = appendRecord(b, opDelete, History, keys[i], nil); op == opPut {
					b = appendRecord(b, opPut, History, keys[i], []byte(want[i]))
				}
				return b
			})))
		}
		for step := range 400 {
			if step == 100 && seed%4 >= 2 { // the group's list becomes overlong
				var effects []byte
				for i := range maxListEntries {
					effects = appendPut(effects, testSlots.First, History, sellerKey(i), []byte("placed"))
				}
				check(sh.Apply(effects))
			}
			switch n := random.IntN(100); {
			case n < 40:
				change()
			case n < 70:
				save()
			case n < 78:
				s.SetThrifty(true)
				s.TendMemory()
				check(s.Reclaim(t.Context(), func() int64 {
					change()
					save()
					return 1 << 30
				}))
			case n < 88:
				sh.Forget(testSlots.First, func() bool { return random.IntN(2) == 0 })
			case n < 93:
				sh.SetWarm(n%2 == 0)
			case n < 97:
				check(sh.Preload())
			default:
				if frozen != nil {
					save()
				}
				check(sh.Freeze(nil).Write())
				s = s.Reopen()
				sh = openShard(s, testSlots)
			}
			for range 3 {
				i := random.IntN(len(keys))
				var glances Glances
				glances.Add(sh, testSlots.First, []byte("seller"), keys[i], true)
				glances.Take(nil)
				g := glances.All[0]
				var tx Tx
				var value []byte
				check(sh.Read(&tx, testSlots.First, func() { value = keptFind(&tx, keys[i]) }))
				if string(value) != want[i] || g.Known && string(g.Value) != want[i] {
					t.Fatalf("seed %d, step %d: %q is %.20q, and %.20q at a glance; want %.20q", seed, step, keys[i], value, g.Value, want[i])
				}
			}
		}
	}
}
