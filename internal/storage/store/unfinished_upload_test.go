package store

import (
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestASweepDeletesWhatAKilledUploadLeft(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	x.restart()
	sweepBucket(x.store, "a")
	want := x.objects()
	x.bucket.Edit(func(all map[string][]byte) {
		all[path.Dir(slices.Sorted(maps.Keys(all))[0])+"/."+strings.Repeat("0", 32)+"-1234"] = nil
	})
	x.restart()
	if sweepBucket(x.store, "a"); x.objects() != want {
		t.Errorf("%d objects are left, want %d", x.objects(), want)
	}
	x.expectAll()
}
