package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/keycount"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// follow applies effects as a follower does.
func follow(sh *Bank, effects []byte) {
	check(sh.Defer(effects, keycount.Count{}, math.MaxInt64))
	sh.ApplyBacklog()
}

func TestAFollowerIndexesOnlyWhatIsLookedFor(t *testing.T) {
	for _, orders := range []int{100, maxUnindexed + 100} {
		s := NewMemory()
		sh := openShard(s, patchSlots)
		for i := range orders {
			follow(sh, appendPut(nil, 0, History, numberKey(i), numberKey(i)))
		}
		if indexed := sh.slot(0).Places() > 0; indexed != (orders > maxUnindexed) {
			t.Errorf("that %d orders are indexed is %v", orders, indexed)
		}
		var tx Tx
		sh.Begin(&tx, 0)
		for i := range orders {
			if string(keptFind(&tx, numberKey(i))) != string(numberKey(i)) {
				t.Fatalf("order %d of %d is not found", i, orders)
			}
		}
		check(tx.End())
		if check(sh.Freeze(nil).Write()); s.Stats().DirtyBytes != 0 || sh.slot(0).cleanBytes[historyClass] != 0 {
			t.Errorf("%d bytes are still dirty, and %d of orders are cached", s.Stats().DirtyBytes, sh.slot(0).cleanBytes[historyClass])
		}
	}
}

// checkpointSteps take a checkpoint of one slot, between any two of which a reader may come.
func checkpointSteps(sh *Bank) []func() {
	var f *frozenBank
	r := &retirement{slot: sh.slot(0), warm: true, keeps: [classes]bool{true, true, true, true}, breathe: func() {}}
	return []func(){
		func() { f = &sh.Freeze(nil).banks[0] },
		func() {
			check(sh.commit(nil, func(b lsm.Batch, next *stamp) error { return f.fill(b, &next.banks[0]) }))
			f.commitOutcomes()
		},
		func() { r.begin(&f.slots[0]) },
		func() { r.amendLists(f.slots[0].placed) },
		func() {
			r.release(f.slots[0].memtable, true)
			sh.settle(&r.own)
			sh.freezing.Store(false)
		},
	}
}

func TestAnOrderThatWasNotIndexedIsFoundAtEveryStepOfItsCheckpoint(t *testing.T) {
	key := userKey(1, "order")
	put := func(value string) []byte { return appendPut(nil, 0, History, key, []byte(value)) }
	before := map[string]func(*Bank){
		"absent":    func(*Bank) {},
		"unindexed": func(sh *Bank) { follow(sh, put("old")) },
		"dirty":     func(sh *Bank) { check(sh.Apply(put("old"))) },
		"cached": func(sh *Bank) {
			check(sh.Apply(put("old")))
			check(sh.Freeze(nil).Write())
		},
	}
	for was, prepare := range before {
		for first := range 6 {
			for _, later := range []string{"", "followed", "led"} {
				t.Run(fmt.Sprintf("%s/%d/%s", was, first, later), func(t *testing.T) {
					s, want := NewMemory(), "new"
					sh := openShard(s, patchSlots)
					sh.SetWarm(true)
					prepare(sh)
					follow(sh, put(want))
					for i, step := range append(checkpointSteps(sh), func() { check(sh.Freeze(nil).Write()) }, func() {}) {
						if i == 2 && later == "followed" {
							want = later
							follow(sh, put(later))
						} else if i == 2 && later == "led" {
							want = later
							check(sh.Apply(put(later)))
						}
						if i >= first {
							expectOrder(t, sh, key, want)
						}
						step()
					}
					if s.Stats().DirtyBytes != 0 {
						t.Errorf("%d bytes are still dirty", s.Stats().DirtyBytes)
					}
				})
			}
		}
	}
}

func expectOrder(t *testing.T, sh *Bank, key []byte, want string) {
	t.Helper()
	var gs Glances
	gs.Add(sh, 0, key, key, true)
	if gs.Take(nil); gs.All[0].Known && string(gs.All[0].Value) != want {
		t.Fatalf("a glance finds %q, and not %q", gs.All[0].Value, want)
	}
	var tx Tx
	var found []byte
	if check(sh.Read(&tx, 0, func() { found = keptFind(&tx, key) })); string(found) != want {
		t.Fatalf("a transaction finds %q, and not %q", found, want)
	}
}

func TestALeaderRemembersThatAnotherRegionsKeyLeftHistory(t *testing.T) {
	m := &market{Bank: openShard(NewMemory(), testSlots)}
	m.SetWarm(true)
	cart := Write{Slot: testSlots.First, Space: History, Key: userKey(0, "cart")}
	put := appendPut(nil, cart.Slot, cart.Space, cart.Key, []byte(noise(600)))
	for i, effects := range [][]byte{put, AppendDelete(nil, cart), put} {
		check(m.ApplyForeign(effects, keycount.Count{}))
		check(m.Freeze(nil).Write())
		found, loads := m.find(0, "cart")
		if deleted := i == 1; found == deleted || deleted && len(loads) > 0 {
			t.Errorf("after write %d, the key is found: %v, after %v", i, found, loads)
		}
	}
}

func TestALeaderKeepsOnlyItsOwnUsersHistory(t *testing.T) {
	m := &market{Bank: openShard(NewMemory(), testSlots)}
	m.SetWarm(true)
	put := func(user int, name string) []byte {
		return appendPut(nil, testSlots.First, History, userKey(user, name), []byte(noise(600)))
	}
	check(m.Apply(put(0, "cart")))
	check(m.Freeze(nil).Write())
	check(m.ApplyCounted(AppendDelete(put(0, "order"), Write{Slot: testSlots.First, Space: History, Key: userKey(0, "cart")}), keycount.Count{}))
	check(m.ApplyForeign(put(1, "order"), keycount.Count{}))
	check(m.Freeze(nil).Write())
	own, ownLoads := m.find(0, "order")
	deleted, deletedLoads := m.find(0, "cart")
	foreign, foreignLoads := m.find(1, "order")
	if !own || deleted || !foreign || len(ownLoads)+len(deletedLoads) > 0 || len(foreignLoads) != 1 {
		t.Errorf("its own order: %v after %v; its deleted key: %v after %v; another region's order: %v after %v", own, ownLoads, deleted, deletedLoads, foreign, foreignLoads)
	}
}

func TestAFormerLeaderDropsItsHistoryAndIndexesNoMore(t *testing.T) {
	sh := openShard(NewMemory(), patchSlots)
	put := func(i int, value string) []byte {
		return appendPut(nil, 0, History, userKey(1, fmt.Sprint(i)), []byte(value))
	}
	sh.SetWarm(true)
	check(sh.Apply(append(put(0, "old"), put(1, "old")...)))
	check(sh.Freeze(nil).Write())
	sh.SetWarm(false)
	follow(sh, put(0, "new"))
	if check(sh.Freeze(nil).Write()); sh.slot(0).cleanBytes[historyClass] != 0 {
		t.Error("it still has history in memory, and so will index each later order at its checkpoint")
	}
	expectOrder(t, sh, userKey(1, "0"), "new")
	expectOrder(t, sh, userKey(1, "1"), "old")
}
