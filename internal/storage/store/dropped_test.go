package store

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// A level in between may have patches of those members, and its merge needs their values.
func TestTheTablesOfADroppedCollectionGoOnlyByAMerge(t *testing.T) {
	sh := openTestShard(vfs.NewMem())
	defer func() { check(sh.store.Close()) }()
	save := func() { check(sh.Freeze(nil).Write()) }
	save()
	for i := range 3 * lsm.TableBytes / 60_000 {
		check(sh.Apply(appendPut(nil, testSlots.First, Members, fmt.Append(nil, "hash.", i), []byte(noise(60_000+i)))))
	}
	save()
	base := sh.index().(*lsm.Pebble)
	check(base.Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
	check(sh.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte { return appendRecord(buf, opDrop, Members, []byte("hash."), nil) })))
	save()

	m := base.DB().Metrics()
	for ; m.Table.Garbage.RangeDeletionsBytesEstimate == 0 && m.Levels[0].TablesCount > 0 || m.Compact.NumInProgress > 0; m = base.DB().Metrics() {
		runtime.Gosched() // until Pebble has seen what the drop covers
	}
	if m.Compact.DeleteOnlyCount > 0 {
		t.Error("a table was deleted from under the levels above it")
	}
	if check(base.Compact(t.Context(), lsm.SpanOfBanks(0, 1))); must(base.Size(lsm.SpanOfBanks(0, 1))) > lsm.TableBytes {
		t.Error("a merge has not freed them")
	}
}
