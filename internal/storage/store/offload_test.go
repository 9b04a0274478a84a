package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/offload"
	"github.com/homestead-db/homestead/internal/storage/offload/offloadtest"
)

// offloadingTo has the keys that end in an even byte at home.
func offloadingTo(b *buckettest.Memory) Offloading {
	return Offloading{
		offload.Config{
			Bucket: b, Folder: func() string { return "west/" }, Node: "a", Owner: func() offload.Owner { return offload.Owner{} },
			BranchAt: func(slot topology.Slot) offload.Branch { return offload.Branch{Named: true, Slot: slot} },
			Serves:   func(b offload.Branch) (bool, error) { return b.Since == 0, nil },
		},
		func(_ *Tx, _ topology.Slot, key []byte) bool { return len(key) > 0 && key[len(key)-1]%2 == 0 },
	}
}

// takeRole returns the first error.
func takeRole(sh *Bank, role offload.Role) (err error) {
	sh.Holding().Assign(role)
	for _, bank := range sh.store.TieredBanks() {
		for moved := true; moved; {
			moved, err = sh.store.tier.Move(bank, math.MaxInt64)
		}
	}
	return err
}

func sweepBucket(s *Store, nodes ...string) { check(s.tier.Sweep(s.TieredBanks(), nodes)) }

// A tiered is a shard with a bucket, and what it should have.
type tiered struct {
	*Bank
	t      *testing.T
	disk   vfs.FS
	bucket *buckettest.Memory
	now    time.Time
	want   content
}

func newTiered(t *testing.T, disk vfs.FS, role offload.Role) *tiered {
	x := &tiered{t: t, bucket: new(buckettest.Memory), now: time.Unix(1, 0)}
	x.open(disk)
	stock(x.Bank, "old")
	check(x.Freeze(nil).Write())
	x.want = must(dump(x.Bank))
	check(takeRole(x.Bank, role))
	return x
}

func (x *tiered) open(disk vfs.FS) {
	s := must(Open(testDir, Options{FS: disk, FileBytes: 4 * memoryFileBytes, Now: func() time.Time { return x.now }}))
	s.pace.Instant = true
	s.Offload(offloadingTo(x.bucket))
	x.t.Cleanup(func() { check(s.Close()) })
	x.Bank, x.disk = openShard(s, testSlots), disk
}

func (x *tiered) restart() { x.open(x.disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})) }

func (x *tiered) objects() (n int) {
	x.bucket.Edit(func(all map[string][]byte) { n = len(all) })
	return n
}

func (x *tiered) expectAll() {
	x.t.Helper()
	if got, err := dump(x.Bank); err != nil || !maps.Equal(got, x.want) || x.Damage() != nil {
		x.t.Fatalf("it has %d of %d keys, with %v, and its damage is %v", len(got), len(x.want), err, x.Damage())
	}
}

// readOrder fails the test on a wrong answer.
func (x *tiered) readOrder(i int) error {
	var tx Tx
	var got []byte
	key := fmt.Append(nil, "old", i)
	err := x.Read(&tx, testSlots.First, func() { got = keptGet(&tx, History, key) })
	if err == nil && string(got) != x.want[contentKey(testSlots.First, History, key)] {
		x.t.Fatalf("order %d is wrong", i)
	}
	return err
}

func TestEachRoleKeepsItsPartOnTheDisk(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.HomeUsers)
	x.bucket.Down.Store(true)
	if x.restart(); len(filesIn(x.disk, x.dir, "*"+history.StubSuffix)) < 3 || !x.Partial() {
		t.Fatal("few files have gone to the bucket")
	}
	for i := range 1000 {
		if err := x.readOrder(i); i%2 == 0 && err != nil || i%2 == 1 && !errors.Is(err, history.ErrUnavailable) || x.Damage() != nil {
			t.Fatalf("without the bucket, order %d gives %v, and the damage is %v", i, err, x.Damage())
		}
	}
	x.bucket.Down.Store(false)
	x.expectAll()
	half, _ := x.store.Footprint()
	check(takeRole(x.Bank, offload.Nothing))
	x.expectAll()
	least, _ := x.store.Footprint()
	check(takeRole(x.Bank, offload.Everything))
	if all, _ := x.store.Footprint(); least >= half || half >= all || x.Partial() {
		t.Errorf("the roles take %d, %d and %d bytes", least, half, all)
	}
	if sweepBucket(x.store, "a"); x.objects() > 0 {
		t.Errorf("%d objects are left", x.objects())
	}
	x.restart()
	x.expectAll()
}

func TestABucketThatIsDownLeavesFilesOnTheDisk(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.AsItIs)
	x.bucket.Down.Store(true)
	if err := takeRole(x.Bank, offload.Nothing); !errors.Is(err, history.ErrUnavailable) || x.Partial() {
		t.Errorf("offloading ended with %v", err)
	}
	x.expectAll()
}

func TestABucketThatIsEmptiedOrWrongIsDamage(t *testing.T) {
	each := func(change func([]byte) []byte) func(map[string][]byte) {
		return func(all map[string][]byte) {
			for name, data := range all {
				all[name] = change(data)
			}
		}
	}
	var first []byte
	for name, spoil := range map[string]func(map[string][]byte){
		"emptied":   func(all map[string][]byte) { clear(all) },
		"cut short": each(func(b []byte) []byte { return b[:len(b)/2] }),
		"zeroed":    each(func(b []byte) []byte { return make([]byte, len(b)) }),
		"a bit":     each(func(b []byte) []byte { b[100] ^= 1; return b }),
		"mixed up": each(func(b []byte) []byte {
			if first == nil {
				first = b
			}
			copy(b, first)
			return b
		}),
	} {
		t.Run(name, func(t *testing.T) {
			x := newTiered(t, vfs.NewMem(), offload.Nothing)
			x.bucket.Edit(spoil)
			if takeRole(x.Bank, offload.Everything) == nil || !x.Partial() {
				t.Error("it was fetched")
			}
			x.forgetDamage()
			if sweepBucket(x.store, "a"); x.Damage() == nil {
				x.store.Scrub()
				x.store.Scrub()
			}
			if x.Damage() == nil {
				t.Error("neither a sweep nor the scrub has noticed")
			}
			for i := range 2000 {
				if err := x.readOrder(i); err != nil && !errors.Is(err, ErrDamaged) {
					t.Fatalf("order %d gives %v, which would stop the node", i, err)
				}
			}
		})
	}
}

func TestADamagedStubGivesNoWrongAnswer(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.HomeUsers)
	sound, path := x.disk, filesIn(x.disk, x.dir, "*"+history.StubSuffix)[0]
	size := len(contentOf(sound, path))
	for offset := size - 1; offset >= 0; offset -= 1 + (size-offset)/3 {
		disk := sound.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		check(spoilFile(disk, path, int64(offset), 0x80))
		x.open(disk)
		for i := 0; i < 2000; i += 7 {
			if err := x.readOrder(i); err != nil && x.Damage() == nil {
				t.Fatalf("with byte %d spoiled, order %d gives %v, and no damage is noted", offset, i, err)
			}
		}
	}
}

func TestALossOfPowerAmidMovesLosesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var crashed []vfs.FS
	recording := false
	x := newTiered(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove) && strings.Contains(op.Path, "000002.") && !strings.HasSuffix(op.Path, ".log") && recording {
			crashed = append(crashed, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), offload.AsItIs)
	recording = true
	check(errors.Join(takeRole(x.Bank, offload.HomeUsers), takeRole(x.Bank, offload.Everything)))
	if recording = false; len(crashed) < 4 {
		t.Fatalf("only %d steps were seen", len(crashed))
	}
	for _, disk := range crashed {
		x.open(disk)
		x.expectAll()
		if left := filesIn(disk, x.dir, "*"+history.ScratchSuffix); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	}
}

func TestOnlyTheSecondLoadWaitsForTheBucket(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	x.restart()
	var tx Tx
	x.Begin(&tx, testSlots.First)
	tx.StayInMemory()
	tx.Get(History, []byte("old1"))
	_ = tx.End() // which is cold
	if rs := tx.ReadSet(); rs.Load() != nil || !rs.Remote() || x.store.tier.Counts().Reads > 0 {
		t.Errorf("the first load made %d requests", x.store.tier.Counts().Reads)
	}
	if check(x.readOrder(1)); x.store.tier.Counts().Reads != 1 {
		t.Errorf("an order took %d requests", x.store.tier.Counts().Reads)
	}
}

func TestAPurgeReachesTheBucket(t *testing.T) {
	x, secret := newTiered(t, vfs.NewMem(), offload.AsItIs), []byte(noise(999))
	check(x.Apply(appendPut(nil, testSlots.First, History, []byte("a secret2"), secret)))
	stock(x.Bank, "new")
	check(errors.Join(x.Freeze(nil).Write(), takeRole(x.Bank, offload.HomeUsers)))
	keys := offloadtest.Keyring{}
	remains := func() (n int) {
		for _, path := range filesIn(x.disk, x.dir, "*"+history.StubSuffix) {
			keys.Learn([]byte(contentOf(x.disk, path)))
		}
		x.bucket.Edit(func(all map[string][]byte) {
			for name, data := range all {
				if found, known := keys.Search(name, data, secret[500:532]); !known {
					t.Errorf("%s cannot be decrypted", name)
				} else if found {
					n++
				}
			}
		})
		for _, path := range filesIn(x.disk, x.dir, "*") {
			n += strings.Count(contentOf(x.disk, path), string(secret[500:532]))
		}
		return n
	}
	if sweepBucket(x.store, "a"); remains() < 2 || x.store.tier.PurgeDue() {
		t.Fatalf("the secret is in %d places", remains())
	}
	reader := x.Snapshot()
	check(x.Apply(appendTransaction(nil, testSlots.First, func(buf []byte) []byte {
		return appendRecord(appendRecord(buf, opDelete, History, []byte("a secret2"), nil), opPut, Members, []byte(TombstonePrefix), nil)
	})))
	check(x.Freeze(nil).Write())
	x.want = must(dump(x.Bank))
	check(errors.Join(x.store.Reclaim(t.Context(), func() int64 { return 1 << 30 }), takeRole(x.Bank, offload.HomeUsers)))
	sweepBucket(x.store, "a")
	if must(reader.Digest()); !x.store.tier.PurgeDue() {
		t.Error("the purge counts as done, while a snapshot keeps the old objects")
	}
	reader.Close()
	if sweepBucket(x.store, "a"); remains() > 0 || x.store.tier.PurgeDue() || !x.Partial() {
		t.Errorf("the secret is in %d places", remains())
	}
	x.expectAll()
}

func TestASweepSparesWhatMayBeNeeded(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.Nothing)
	all, dir := x.objects(), must(x.SetAside())
	expect := func(want int, when string) {
		t.Helper()
		if x.objects() != want {
			t.Fatalf("%s, %d objects are left, want %d", when, x.objects(), want)
		}
	}
	x.Erase()
	check(x.Freeze(nil).Write())
	sweepBucket(x.store, "a")
	expect(all, "beside data that was set aside")
	check(x.store.removeAll(dir))
	x.open(vfs.NewMem())
	sweepBucket(x.store)
	expect(all, "before a node without its volume is ready")

	x.bucket.Edit(func(objects map[string][]byte) {
		for _, name := range []string{"west/a/notes", "west/b/", "west/gone/", "east/gone/"} {
			objects[name+strings.Repeat("0", 32)] = nil
		}
	})
	sweepBucket(x.store, "a", "b")
	expect(4, "once it is")
	x.now = x.now.Add(2 * time.Hour)
	sweepBucket(x.store, "a", "b")
	expect(3, "long after a node was removed")
}

// Each value of the file counted as lost, after a wait of its own.
func TestASalvageWaitsForABucketThatIsDown(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.Nothing)
	reclaim := func() { check(x.store.Reclaim(t.Context(), func() int64 { return 1 << 30 })) }
	x.flaws.Add(x.files.Load().Files()[0].Number.Flawed())
	x.bucket.Down.Store(true)
	reclaim()
	if wanted, _ := x.Salvage(); len(wanted) > 0 {
		t.Errorf("%d values count as lost, after %d requests", len(wanted), x.store.tier.Counts().Failures)
	}
	x.bucket.Down.Store(false)
	reclaim()
	x.expectAll()
}

// givenUp returns what the copy of a shard that has been set aside has, without the bucket.
func (x *tiered) givenUp() content {
	sh := openTestShard(folderOf(x.disk, x.store.GivenUp()[0]+"/"+volumeName(testSlots.First)).disk())
	defer func() { check(sh.store.Close()) }()
	return must(dump(sh))
}

// amidOutage sets the shard aside while its bucket is down, and calls then once that has been refused.
func (x *tiered) amidOutage(then func()) error {
	x.bucket.Down.Store(true)
	written, quarantine := make(chan error, 1), x.Quarantine([]byte("meta"))
	go func() { written <- quarantine.Write() }()
	for x.store.tier.Counts().Failures == 0 {
		time.Sleep(time.Millisecond)
	}
	then()
	return <-written
}

// The copy left out all that was in the bucket, for good.
func TestDataIsNotGivenUpWhileItsBucketIsDown(t *testing.T) {
	t.Parallel()
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	if err := x.amidOutage(x.store.Hurry); err == nil || len(x.store.GivenUp()) > 0 {
		t.Fatalf("a store that stopped meanwhile has set aside %v, with %v", x.store.GivenUp(), err)
	}
	x.restart()
	check(x.amidOutage(func() { x.bucket.Down.Store(false) }))
	if got := x.givenUp(); !maps.Equal(got, x.want) {
		t.Errorf("%d of %d keys were set aside", len(got), len(x.want))
	}
}

// Any damage cost the copy every value that was in the bucket.
func TestAMissingObjectCostsGivenUpDataOnlyItsOwnValues(t *testing.T) {
	x := newTiered(t, vfs.NewMem(), offload.Nothing)
	x.bucket.Edit(func(all map[string][]byte) { delete(all, slices.Sorted(maps.Keys(all))[0]) })
	check(x.Quarantine([]byte("meta")).Write())
	sweepBucket(x.store)
	missing, _ := errors.AsType[*history.Flaw](x.Damage())
	got, lost := x.givenUp(), int(x.files.Load().Find(missing.At.File()).Entries)
	maps.DeleteFunc(got, func(key, value string) bool { return x.want[key] != value })
	if len(got) != len(x.want)-lost {
		t.Errorf("%d of %d keys were set aside, and the object had %d", len(got), len(x.want), lost)
	}
}

// afterAnOrder makes the store a folder of some owner, in a cluster that has gone on without its last ones.
func (x *tiered) afterAnOrder(owner byte) {
	tier := x.store.tier
	tier.Owner = func() offload.Owner { return offload.Owner{owner} }
	tier.BranchAt = func(slot topology.Slot) offload.Branch { return offload.Branch{Named: true, Slot: slot, Since: 7} }
	tier.Serves = func(b offload.Branch) (bool, error) { return b.Since == 7, nil }
}

func TestASweepSparesTheObjectsOfAFolderThatWasGivenUp(t *testing.T) {
	x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
	all, volume := x.objects(), x.disk
	x.open(vfs.NewMem())
	x.store.tier.Serves = func(offload.Branch) (bool, error) { return true, errors.New("no answer") }
	if err := x.store.tier.Sweep(nil, []string{"a"}); err == nil || x.objects() != all || !x.store.tier.PurgeDue() {
		t.Fatalf("while the shard is silent, a sweep leaves %d of %d objects, with %v", x.objects(), all, err)
	}
	x.afterAnOrder(0)
	for _, node := range []string{"a", "b", "b"} { // the first has then been removed
		x.store.tier.Node, x.now = node, x.now.Add(2*time.Hour)
		if sweepBucket(x.store, node); x.objects() != all {
			t.Fatalf("%s has left %d of %d objects", node, x.objects(), all)
		}
	}
	if spared := x.store.tier.Spared(); len(spared) != all || x.store.tier.PurgeDue() || x.store.PurgesDue() == 0 {
		t.Errorf("of %d objects, it lists %v", all, spared)
	}
	x.disk = volume
	x.restart()
	x.expectAll()
}

func TestOnlyTheFolderThatUploadedAnObjectDeletesItAfterAnOrder(t *testing.T) {
	for owner := range byte(2) {
		x := newTiered(t, vfs.NewCrashableMem(), offload.Nothing)
		x.restart()
		sweepBucket(x.store, "a")
		want := x.objects() * int(owner)
		x.afterAnOrder(owner)
		check(errors.Join(takeRole(x.Bank, offload.HomeUsers), takeRole(x.Bank, offload.Everything)))
		if sweepBucket(x.store, "a"); x.objects() != want {
			t.Errorf("owner %d has left %d objects, want %d", owner, x.objects(), want)
		}
	}
}
