package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A seller's keys share their first two bytes, and spread over the next two.
func sellerKey(i int) []byte {
	return fmt.Appendf([]byte{7, 7, byte(i % 3), byte(i / 3 % 5)}, "{seller}%d", i)
}

func findInMemory(sh *Bank, key []byte) (value []byte, loads []miss) {
	var tx Tx
	for rs := (*ReadSet)(nil); ; check(rs.Load()) {
		sh.Begin(&tx, testSlots.First)
		tx.Use(rs)
		tx.StayInMemory()
		if value = keptFind(&tx, key); tx.End() == nil {
			return value, loads
		}
		rs = tx.ReadSet()
		loads = append(loads, rs.missing...)
	}
}

// The seller outgrows the list of its group, and then those of the first subgroups. Meanwhile orders
// change and go, and lists are dropped and loaded.
func TestABigSellersOrdersAreListedThroughout(t *testing.T) {
	s, random := NewMemoryWithCache(64<<20), rand.New(rand.NewPCG(1, 2))
	sh := openShard(s, testSlots)
	var want []string
	for round := 0; len(want) < 4*maxListEntries; round++ {
		var effects []byte
		for range 200 {
			if i := random.IntN(len(want) + 1); i < len(want) && random.IntN(4) == 0 {
				want[i] = ""
				effects = appendTransaction(effects, testSlots.First, func(b []byte) []byte { return appendRecord(b, opDelete, History, sellerKey(i), nil) })
			} else if i < len(want) {
				want[i] = fmt.Sprint("changed in ", round)
				effects = appendPut(effects, testSlots.First, History, sellerKey(i), []byte(want[i]))
			}
		}
		for range 1500 {
			effects, want = appendPut(effects, testSlots.First, History, sellerKey(len(want)), []byte("placed")), append(want, "placed")
		}
		check(sh.Apply(effects))
		check(sh.Freeze(nil).Write())
		switch slot := sh.slot(testSlots.First); round % 4 {
		case 1:
			s = s.Reopen()
			sh = openShard(s, testSlots)
			check(sh.Preload())
		case 3:
			slot.Lock()
			slot.remove(lists, groupOf(sellerKey(0)))
			slot.Unlock()
			slot.lose(lists)
		}

		asked := 0 // the base, rather than a list
		for i := range len(want) + 1000 {
			value, loads := findInMemory(sh, sellerKey(i))
			if i < len(want) && string(value) != want[i] || i >= len(want) && value != nil {
				t.Fatalf("round %d: order %d is %q", round, i, value)
			}
			if (i >= len(want) || want[i] != "") && len(loads) > 0 && loads[0].at.Length == 0 {
				asked++
			}
		}
		if asked > 30 { // fifteen lists, and a few keys that share a hash
			t.Errorf("round %d: %d lookups among %d orders went to the base", round, asked, len(want))
		}
	}
}
