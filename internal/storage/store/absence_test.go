package store

import (
	"errors"
	"fmt"
	"testing"
)

func TestANewMemberSoonCostsNoLookup(t *testing.T) {
	const members = 1000
	sh := openShard(NewMemoryWithCache(1<<20), testSlots)
	key := func(i int) []byte { return fmt.Append(nil, "some set:", i) }
	var tx Tx
	has := func(i int) (found bool, err error) {
		err = sh.Read(&tx, testSlots.First, func() { _, found = tx.Get(Members, key(i)) })
		return found, err
	}
	for i := range members {
		if must(has(i)) || i > 0 && !must(has(i*7/8)) {
			t.Fatalf("member %d is there too soon, or an earlier one is gone", i)
		}
		check(sh.Apply(appendPut(nil, testSlots.First, Members, key(i), []byte(noise(2000)))))
		if i%10 == 0 { // members leave memory as they are saved, once there is no room
			check(sh.Freeze(nil).Write())
		}
		if sh.SetWarm(i%400 > 200); i%100 == 0 {
			sh.Forget(testSlots.First, func() bool { return true })
		}
	}
	for i := range members {
		if !must(has(i)) {
			t.Fatalf("member %d is gone", i)
		}
	}
	before := sh.store.Reads().Lookups.Load()
	for i := range members {
		must(has(members + i))
	}
	if lookups := sh.store.Reads().Lookups.Load() - before; lookups > members/20 {
		t.Errorf("%d absent members took %d lookups", members, lookups)
	}
	sh.Forfeit()
	if _, err := has(-1); !errors.Is(err, ErrDamaged) {
		t.Errorf("a member of data that could not be had is absent, with %v", err)
	}
}
