package store

import (
	"maps"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestASnapshotFromASlotHasThatAndAllLaterOnes(t *testing.T) {
	slots := topology.SlotRange{First: 10, End: 16}
	sh := openShard(NewMemory(), slots)
	for _, key := range []string{"saved", "dirty"} {
		check(sh.Freeze(nil).Write())
		for slot := slots.First; slot < slots.End; slot++ {
			for _, space := range []Space{Headers, History} {
				check(sh.Apply(appendPut(nil, slot, space, []byte(key), []byte(noise(700)))))
			}
		}
	}
	all := must(dump(sh))
	for from := slots.First; from < slots.End; from++ {
		sn, twin := sh.Snapshot().From(from), openShard(NewMemory(), slots)
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			effects, next, err := sn.Chunk(cursor, 1000)
			check(err)
			check(twin.Apply(effects))
			cursor = next
		}
		sn.Close()
		want := maps.Clone(all)
		maps.DeleteFunc(want, func(key, _ string) bool { return key < contentKey(from, Headers, nil) })
		if got := must(dump(twin)); len(want) != 4*int(slots.End-from) || !maps.Equal(got, want) {
			t.Errorf("from slot %d, it has %d keys, and not the %d wanted", from, len(got), len(want))
		}
	}
}
