package store

import "testing"

func TestLocalUsersHistoryOutlastsOthersInMemory(t *testing.T) {
	const orders, regions = 4000, 4
	sh := openShard(NewMemoryWithCache(1<<20), testSlots)
	sh.SetWarm(true)
	for i := range orders {
		sh.SetLocal(i%regions == 0)
		if check(sh.Apply(appendPut(nil, testSlots.First, History, userKey(i, "order"), []byte(noise(600))))); i%100 == 99 {
			check(sh.Freeze(nil).Write())
		}
	}
	var kept [regions]int
	for i := range orders {
		if sh.slot(testSlots.First).get(History, userKey(i, "order"), false) != nil {
			kept[i%regions]++
		}
	}
	if kept[0] < kept[1]*2 || kept[1] == 0 {
		t.Errorf("memory has %v of the regions' orders, of which the first is local", kept)
	}
}
