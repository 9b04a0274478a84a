package store

import (
	"maps"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestASnapshotWithinSomeSlotsHasJustThose(t *testing.T) {
	slots := topology.SlotRange{First: 10, End: 16}
	sh := openShard(NewMemory(), slots)
	for _, key := range []string{"saved", "dirty"} {
		check(sh.Freeze(nil).Write())
		for slot := slots.First; slot < slots.End; slot++ {
			for _, space := range []Space{Headers, History} {
				check(sh.Apply(appendPut(nil, slot, space, []byte(key), []byte(noise(50_000)))))
			}
		}
	}
	all := must(dump(sh))
	for _, part := range []topology.SlotRange{slots, {First: 10, End: 11}, {First: 11, End: 13}, {First: 13, End: 16}, {First: 15, End: 16}} {
		sn, twin := sh.SnapshotWithin(part), openShard(NewMemory(), slots)
		for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
			effects, next, err := sn.Chunk(cursor, 1000)
			check(err)
			check(twin.Apply(effects))
			cursor = next
		}
		sn.Close()
		want := maps.Clone(all)
		maps.DeleteFunc(want, func(key, _ string) bool {
			return key < contentKey(part.First, Headers, nil) || key >= contentKey(part.End, Headers, nil)
		})
		if got := must(dump(twin)); len(want) != 4*int(part.End-part.First) || !maps.Equal(got, want) {
			t.Errorf("within %v, it has %d keys, and not the %d wanted", part, len(got), len(want))
		}
	}
}
