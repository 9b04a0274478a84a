package store

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A shrunkSet had many members, and has few.
type shrunkSet struct {
	*Bank
	pending *Pending
	live    map[int]bool
}

const onceMembers = 20_000

func newShrunkSet(s *Store, checkpointed bool) *shrunkSet {
	return shrink(filledShard(s, onceMembers), checkpointed)
}

func shrink(filled *Bank, checkpointed bool) *shrunkSet {
	set := &shrunkSet{Bank: filled, live: map[int]bool{}}
	set.pending = set.NewPending()
	for i := range onceMembers {
		set.set(i, i%1000 == 7)
	}
	if checkpointed {
		check(set.Freeze(nil).Write())
	}
	return set
}

func (s *shrunkSet) set(i int, live bool) {
	op := opDelete
	if s.live[i] = live; live {
		op = opPut
	} else {
		delete(s.live, i)
	}
	check(s.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte { return appendRecord(buf, op, Members, numberKey(i), nil) })))
}

func scanNumbers(tx *Tx, from, limit int) (found []int) {
	tx.Scan(Members, numberKey(from), nil, func(key, _ []byte) bool {
		found = append(found, int(binary.BigEndian.Uint32(key)))
		return len(found) < limit
	})
	return found
}

func TestScansPassOverDeletedKeysOnce(t *testing.T) {
	for _, checkpointed := range []bool{false, true} {
		s := must(Open("store", Options{FS: vfs.NewMem()}))
		filled := filledShard(s, onceMembers)
		undeleted := filled.index().(*lsm.Pebble).DB().NewSnapshot() // or else Pebble may compact the keys away
		set := shrink(filled, checkpointed)
		var tx Tx
		for round := range 3 {
			set.Begin(&tx, testSlots.First)
			found := scanNumbers(&tx, 0, onceMembers)
			// A seek to a live key may count a step.
			passed := tx.view.dead
			if len(found) != len(set.live) || round > 0 && passed > 2*len(found) || round == 0 && passed < onceMembers-len(found) {
				t.Errorf("checkpointed %v, round %d: found %d keys, and passed over %d", checkpointed, round, len(found), passed)
			}
			set.set(round*100, true)
			check(tx.End())
		}
		check(undeleted.Close())
		check(s.Close())
	}
}

func TestGapsHideNoKey(t *testing.T) {
	random, set := rand.New(rand.NewPCG(1, 2)), newShrunkSet(NewMemory(), false)
	number := func() int { return random.IntN(onceMembers/1000)*1000 + []int{7, 8, random.IntN(1000)}[random.IntN(3)] }
	var tx Tx
	for range 400 {
		want := maps.Clone(set.live)
		set.pending.Begin(&tx, testSlots.First)
		for range random.IntN(3) { // which are never committed
			i := number()
			if want[i] = random.IntN(2) == 0; want[i] {
				tx.Put(Members, numberKey(i), nil)
			} else {
				tx.Delete(Members, numberKey(i))
			}
		}
		detached := random.IntN(2) == 0
		for range 2 {
			if detached {
				tx.Detach()
				set.set(number(), random.IntN(3) == 0)
			}
			from, limit := number(), 1+random.IntN(10)
			wanted := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(i int) bool { return i < from || !want[i] })
			if got := scanNumbers(&tx, from, limit); !slices.Equal(got, wanted[:min(limit, len(wanted))]) {
				t.Fatalf("from %d: got %v, want the first %d of %v", from, got, limit, wanted)
			}
		}
		check(tx.End())
		if random.IntN(20) == 0 { // so that they are found again
			set.slot(testSlots.First).gaps = gaps{}
		}
	}
}
