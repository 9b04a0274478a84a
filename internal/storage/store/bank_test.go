package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/slow"
)

// Both banks come back as the last checkpoint had them, and the same one is live.
func TestBanksAreSavedTogether(t *testing.T) {
	slow.SkipIfShort(t)
	for seed := range uint64(20) {
		random, fs := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem()
		slots := []topology.SlotRange{{First: 0, End: 2}, {First: topology.Slots - 2, End: topology.Slots}}[seed%2]
		s := must(Open(testDir, Options{FS: fs}))
		sh := openShard(s, slots)
		live, spare, savedLive, savedSpare := content{}, content{}, content{}, content{}
		put := func(sh *Bank, want content, step int) {
			slot, key := slots.First+topology.Slot(random.IntN(2)), fmt.Append(nil, random.IntN(9))
			check(sh.Apply(appendPut(nil, slot, Records, key, fmt.Append(nil, step))))
			check(sh.Apply(appendTransaction(nil, slot, func(buf []byte) []byte { return appendRecord(buf, opDrop, Members, key, nil) })))
			want[contentKey(slot, Records, key)] = fmt.Sprint(step)
		}
		for step := range 300 {
			switch random.IntN(12) {
			case 0:
				sh, live, spare = sh.Switch(), spare, content{}
			case 1:
				sh.Spare().Erase()
				clear(spare)
			case 2, 3:
				check(sh.Freeze([]byte("meta")).Write())
				savedLive, savedSpare = maps.Clone(live), maps.Clone(spare)
			case 4:
				check(s.Close())
				s = must(Open(testDir, Options{FS: fs}))
				sh, live, spare = openShard(s, slots), maps.Clone(savedLive), maps.Clone(savedSpare)
			case 5, 6, 7:
				put(sh, live, step)
			default:
				put(sh.Spare(), spare, step)
			}
			if !maps.Equal(must(dump(sh)), live) || !maps.Equal(must(dump(sh.Spare())), spare) {
				t.Fatalf("seed %d: the banks are wrong at step %d", seed, step)
			}
		}
		check(s.Close())
	}
}
