package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/once"
)

// stagedDisk returns a closed store, and what its live bank has. If it is to be copied, the spare
// has the same. Stores of different lives have files of the same names and shapes, but other values.
//
// testdata/format4.zip has what this wrote in v0.5.0, so it must go on giving the same content.
func stagedDisk(life byte, liveBank int, copied bool) (*vfs.MemFS, content) {
	disk, want := vfs.NewMem(), content{}
	s := must(Open(testDir, Options{FS: disk}))
	s.Hurry()
	sh := openShard(s, testSlots)
	if liveBank == 1 {
		sh = sh.Switch()
	}
	for round := range 3 {
		for i := range 12 {
			put := func(space Space, key, value string) {
				check(sh.Apply(appendPut(nil, testSlots.First, space, []byte(key), []byte(value))))
				want[contentKey(testSlots.First, space, []byte(key))] = value
			}
			put(Records, fmt.Sprint("cart", (i+4*round)%16), fmt.Sprint(life, round, noise(300+i)))
			put(History, fmt.Sprintf("\x00\x00\x00\x00{u}order%d.%d", round, i), fmt.Sprint(life, noise(90+i)))
			put(Outcomes, fmt.Sprint("id", round, i), string((&once.Outcome{Deadline: 1 << 40, RESP2: fmt.Append(nil, life)}).Append(nil)))
		}
		if check(sh.Freeze([]byte("meta")).Write()); round == 1 {
			reclaim(s)
		}
	}
	if copied {
		stageCopy(sh, want)
		check(sh.Freeze([]byte("meta")).Write())
	}
	check(s.Close())
	return disk, want
}

func stageCopy(sh *Bank, of content) {
	for _, key := range slices.Sorted(maps.Keys(of)) {
		name := []byte(key[slotKeyBytes:])
		check(sh.Spare().Apply(appendPut(nil, slotOfKey([]byte(key)), Space(name[0]), name[1:], []byte(of[key]))))
	}
}
