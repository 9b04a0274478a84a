package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestAPurgeIsDueWhileTheFilesOfACopyAreLeft(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.AsItIs)
	check(must(x.disk.Create(x.disk.PathJoin(x.dir, "0000000000000001.copied"), vfs.WriteCategoryUnspecified)).Close())
	check(x.Inbox().Open())
	check(x.Apply(appendPut(nil, testSlots.First, Members, []byte(TombstonePrefix), nil)))
	check(x.Freeze(nil).Write())
	check(x.store.Reclaim(t.Context(), func() int64 { return 1 << 30 }))
	x.replaced.set(nil) // which Pebble deletes in the background
	before := x.store.PurgesDue()
	if check(x.Inbox().Clear()); x.store.PurgesDue() != before-1 {
		t.Errorf("%d purges are due with those files, and %d without", before, x.store.PurgesDue())
	}
}

func TestACheckpointDeletesTheTableThatACrashLeftStaged(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.AsItIs)
	path := x.disk.PathJoin(x.dir, "also-"+lsm.StagedTable)
	check(must(x.disk.Create(path, vfs.WriteCategoryUnspecified)).Close())
	stock(x.Bank, "new")
	if check(x.Freeze(nil).Write()); must(exists(x.disk, path)) {
		t.Error("it stays, with whatever is erased later")
	}
}
