package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/offload"
)

func TestObjectsOfHistoryAreEncrypted(t *testing.T) {
	readable := false
	newTiered(t, vfs.NewMem(), offload.HomeUsers).bucket.Edit(func(all map[string][]byte) {
		for _, object := range all {
			readable = readable || bytes.Contains(object, []byte(noise(300)[:32]))
		}
	})
	if readable {
		t.Error("the bucket has a value in the clear")
	}
}

func TestObjectsFromBeforeAndAfterAnUpgradeAreRead(t *testing.T) {
	for _, unencrypted := range []bool{true, false} {
		x := newTiered(t, vfs.NewMem(), offload.AsItIs)
		x.store.tier.Unencrypted = func() bool { return unencrypted }
		check(takeRole(x.Bank, offload.Nothing))
		x.store.tier.Unencrypted = nil
		sweepBucket(x.store, "a")
		for i := range 2000 {
			check(x.readOrder(i))
		}
		if check(takeRole(x.Bank, offload.Everything)); x.Partial() || x.Damage() != nil {
			t.Errorf("it was not fetched whole: %v", x.Damage())
		}
	}
}
