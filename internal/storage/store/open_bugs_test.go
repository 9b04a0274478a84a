package store

import (
	"cmp"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A checkpoint that fails ends the node. Each table is spoiled in place, once the process has opened it.
func TestATableOfFormat4ThatDecaysWhileOpenFailsNoCheckpoint(t *testing.T) {
	var failed error
	for _, s := range []specimen{{true, 0, false}, {true, 0, true}, {true, 1, true}} {
		old, want := s.files(1)
		disk := old.disk()
		sh := openTestShard(disk)
		check(readEveryWay(sh, want))
		for name, data := range old {
			if path.Ext(name) == lsm.TableSuffix && len(filesIn(disk, testVolume, name)) > 0 {
				must(must(disk.OpenReadWrite(testVolume+"/"+name, "")).WriteAt(make([]byte, len(data)), 0))
			}
		}
		failed = cmp.Or(failed, switchToFresh.take(sh, want).Freeze([]byte("meta")).Write())
		check(sh.store.Close())
	}
	if failed != nil {
		t.Fatal(failed)
	}
}

func TestADamagedFooterCostsTheCopyThatIsSetAsideNoKeys(t *testing.T) {
	disk, want := diskOfTables(upTo(100)[1:], []int{0, 100}, nil)
	name := filesIn(disk, testVolume, "*"+lsm.TableSuffix)[1]
	table := must(sstable.NewReader(t.Context(), must(sstable.NewSimpleReadable(must(disk.Open(name)))), sstable.ReaderOptions{}))
	footer := must(table.Layout()).Footer
	check(table.Close())
	must(must(disk.OpenReadWrite(name, "")).WriteAt(make([]byte, footer.Length), int64(footer.Offset)))
	got := setAside(disk)
	knownbug.Expect(t, "damage-cut-short-what-was-set-aside", func(t testing.TB) {
		if lost := len(want) - len(got); lost > 0 {
			t.Errorf("it costs %d", lost)
		}
	})
}
