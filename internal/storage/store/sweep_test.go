package store

import (
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestASweepDeletesNothingWhileItCannotLookIntoAFolder(t *testing.T) {
	const nested = testDir + "/aside/shard"
	var failing atomic.Bool
	disk := vfs.NewMem()
	x := newTiered(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpStat && op.Path == nested && failing.Load() {
			return syscall.EIO
		}
		return nil
	})), offload.Nothing)
	check(disk.MkdirAll(nested, folderMode))
	for _, stub := range filesIn(disk, x.dir, "*"+history.StubSuffix) {
		check(vfs.Copy(disk, stub, nested+"/"+path.Base(stub)))
	}
	want := x.objects()
	check(takeRole(x.Bank, offload.Everything))
	failing.Store(true)
	if err := x.store.tier.Sweep(x.store.TieredBanks(), nil); err == nil || want == 0 || x.objects() != want {
		t.Errorf("the sweep has left %d of %d objects, with %v", x.objects(), want, err)
	}
}
