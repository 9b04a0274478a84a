package store

import (
	"errors"
	"fmt"
	"testing"
)

// Each damage is to the first thing of its kind that a copy reads.
func TestDamageCostsDataThatIsSetAsideOnlyWhatItTouches(t *testing.T) {
	readable := func(sh *Shard, want content) (n int) {
		var tx Tx
		for key, value := range want {
			var right bool
			if sh.Read(&tx, slotOfKey([]byte(key)), func() {
				got, _ := tx.Get(Space(key[slotKeyBytes]), []byte(key[slotKeyBytes+1:]))
				right = string(got) == value
			}) == nil && right {
				n++
			}
		}
		return n
	}
	for _, text := range []string{fmt.Sprint(1, 2, noise(305))[10:100], noise(95)} { // in a table, and in history
		disk, want := stagedDisk(1, 0, true)
		flipBit(disk, filesIn(disk, testVolume, "*"), text)
		sh := openTestShard(disk)
		before, keepsake := readable(sh, want), sh.Keepsake([]byte("meta"))
		if before == 0 || before == len(want) {
			t.Fatalf("%d of %d keys can be read", before, len(want))
		}
		frozen := sh.Switch().Freeze(nil)
		check(errors.Join(keepsake.Write(), frozen.Write()))
		reclaim(sh.store)
		dir := sh.store.GivenUp()[0] + "/" + volumeName(testSlots.First)
		check(sh.store.Close())

		most := 0
		for _, kept := range []string{dir, dir + ".as-saved"} {
			if there, _ := exists(disk, kept); there {
				sh = openTestShard(folderOf(disk, kept).disk())
				most = max(most, readable(sh, want))
				check(sh.store.Close())
			}
		}
		if most != before {
			t.Errorf("%d keys could be read, and %d are set aside", before, most)
		}
	}
}
