package store

import (
	"errors"
	"testing"
)

func TestAShardThatIsSetAsideOutlivesItsErasure(t *testing.T) {
	disk, want := stagedDisk(1, 0, true)
	sh := openTestShard(disk)
	dirs := []string{must(sh.SetAside()), must(sh.SetAside())}
	sh.Erase()
	sh.Spare().Erase()
	sh.Found()
	check(errors.Join(sh.Freeze(nil).Write(), sh.store.Close(), openTestShard(disk).store.Close()))
	for _, dir := range dirs {
		check(errors.Join(disk.RemoveAll(testVolume), disk.Rename(dir, testVolume)))
		sh = openTestShard(disk)
		if err := errors.Join(readEveryWay(sh, want), sh.store.Close()); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
	}
}
