package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
)

func (x *tiered) inTheClear() (readable bool) {
	x.bucket.Edit(func(all map[string][]byte) {
		for _, object := range all {
			readable = readable || bytes.Contains(object, []byte(noise(300)[:32]))
		}
	})
	return readable
}

func TestObjectsOfHistoryAreEncrypted(t *testing.T) {
	if x := newTiered(t, vfs.NewMem(), offload.HomeUsers); x.objects() == 0 || x.inTheClear() {
		t.Errorf("the bucket has %d objects, and a value in the clear: %v", x.objects(), x.inTheClear())
	}
}

func TestObjectsFromBeforeAnUpgradeAreReadAndThenEncrypted(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.AsItIs)
	x.store.tier.Unencrypted = func() bool { return true }
	if check(takeRole(x.Bank, offload.Nothing)); !x.inTheClear() {
		t.Fatal("the previous release could not read the objects")
	}
	x.restart() // with the upgrade finished
	sweepBucket(x.store, "a")
	x.expectAll()

	x.bucket.Down.Store(true)
	if err := takeRole(x.Bank, offload.Nothing); err == nil || x.Damage() != nil {
		t.Fatalf("without the bucket, the move gives %v, and the damage is %v", err, x.Damage())
	}
	if stubs := len(filesIn(x.disk, x.dir, "*"+history.StubSuffix)); x.store.ClearObjects() != stubs || stubs == 0 {
		t.Errorf("it reports %d of its %d objects as in the clear", x.store.ClearObjects(), stubs)
	}
	x.bucket.Down.Store(false)
	check(takeRole(x.Bank, offload.Nothing))
	objects := len(filesIn(x.disk, x.dir, "*"+history.StubSuffix))
	if sweepBucket(x.store, "a"); x.inTheClear() || x.store.ClearObjects() != 0 || x.objects() != objects {
		t.Errorf("there are %d objects for %d, and a value in the clear: %v", x.objects(), objects, x.inTheClear())
	}
	x.restart()
	x.expectAll()
}

func TestAChangedByteOfAnObjectCostsOnlyItsNeighbours(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	x.bucket.Edit(func(all map[string][]byte) {
		for _, object := range all {
			object[len(object)/2] ^= 1
		}
	})
	x.restart()
	lost := 0
	for i := range 2000 {
		if err := x.readOrder(i); errors.Is(err, ErrDamaged) {
			lost++
		} else {
			check(err)
		}
	}
	if lost == 0 || lost > 20*x.objects() {
		t.Errorf("%d orders cannot be read, from %d objects", lost, x.objects())
	}
}

func TestASweepReachesAChangedByteOfAnObjectInFewRequests(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	x.bucket.Edit(func(all map[string][]byte) {
		for _, object := range all {
			object[len(object)-1] ^= 1
		}
	})
	x.restart()
	before, sn := x.store.tier.Counts().Reads, x.Snapshot()
	defer sn.Close()
	_, err := sn.Digest()
	if reads := x.store.tier.Counts().Reads - before; !errors.Is(err, ErrDamaged) || reads > 6 {
		t.Errorf("after %d requests, the error is %v", reads, err)
	}
}
