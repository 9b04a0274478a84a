package store

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/delta"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

var patchSlots = topology.SlotRange{End: 1}

// edits returns the effects of a value's being put and then changed, and what it is after each.
func edits(t *testing.T, count int, excused ...NameHash) (effects [][]byte, values []string) {
	home := openShard(NewMemory(), patchSlots)
	home.Excuse(excused)
	pending, value := home.NewPending(), noise(1000)
	for i := range count + 1 {
		var tx Tx
		pending.Begin(&tx, 0)
		value = value[:i*7] + strconv.Itoa(i) + value[i*7+1:]
		tx.Put(Members, []byte("k"), []byte(value))
		effects, values = append(effects, pending.Commit(&tx, 1, nil)), append(values, value)
		if check(tx.End()); i > 0 && len(effects[i]) > 50 {
			t.Fatalf("a change logs %d bytes", len(effects[i]))
		}
	}
	return effects, values
}

func readPatched(sh *Bank) (value string, err error) {
	var tx Tx
	err = sh.Read(&tx, 0, func() {
		stored, _ := tx.Get(Members, []byte("k"))
		value = string(stored)
	})
	return value, err
}

// patchedReaders are all the ways to a value.
var patchedReaders = []func(*Bank) string{
	func(sh *Bank) string { return must(readPatched(sh)) },
	func(sh *Bank) string { return must(dump(sh))[contentKey(0, Members, []byte("k"))] },
	func(sh *Bank) string { // a writer that may wait for the disk
		var tx Tx
		sh.NewPending().Begin(&tx, 0)
		value := keptGet(&tx, Members, []byte("k"))
		check(tx.End())
		return string(value)
	},
	func(sh *Bank) (found string) {
		var tx Tx
		check(sh.Read(&tx, 0, func() {
			tx.ScanSegment(Segment{[]byte("a"), []byte("z")}, []byte("a"), func(_, value []byte) bool {
				found = string(value)
				return true
			})
		}))
		return found
	},
	func(sh *Bank) (found string) {
		sn := sh.Snapshot()
		defer sn.Close()
		check(sn.Walk(0, Members, nil, func(_, value []byte) bool {
			found = string(value)
			return true
		}))
		return found
	},
}

// Reading settles patches and heals overlays, so this reads seldom.
func TestOneValueIsPatchedEvictedAndSavedInAnyOrder(t *testing.T) {
	const steps = 24
	effects, values := edits(t, steps)
	for seed := range uint64(3000) {
		random, s := rand.New(rand.NewPCG(seed, 0)), NewMemory()
		sh := openShard(s, patchSlots)
		check(sh.Apply(effects[0]))
		var checkpoint *Checkpoint
		applied, frozen := 0, 0
		expect := func(sh *Bank, version int) {
			if reader := random.IntN(len(patchedReaders)); patchedReaders[reader](sh) != values[version] {
				t.Fatalf("seed %d: reader %d does not find version %d", seed, reader, version)
			}
		}
		for range random.IntN(steps) {
			switch n := random.IntN(12); {
			case n < 4:
				applied++
				check(sh.Apply(effects[applied]))
			case n < 8 && checkpoint == nil:
				checkpoint, frozen = sh.Freeze(nil), applied
			case n < 7:
				check(checkpoint.Write())
				checkpoint = nil
			case n < 10:
				sh.Forget(0, func() bool { return true })
			case n < 11:
				sh.SetWarm(random.IntN(2) == 0)
			default:
				expect(sh, applied)
			}
		}
		if checkpoint != nil && random.IntN(2) == 0 {
			sh.Erase() // which is not yet durable
			check(checkpoint.Write())
			sh, applied = openShard(s.Reopen(), patchSlots), frozen
		}
		expect(sh, applied)
		check(sh.Damage())
	}
}

func TestPatchesOfAColdValueOutliveCheckpointsAndMerges(t *testing.T) {
	effects, values := edits(t, 100)
	fs := vfs.NewMem()
	for round := range 2 {
		s := must(Open("store", Options{FS: fs, MemoryBytes: 1 << 20}))
		sh := openShard(s, patchSlots)
		for i, e := range effects[50*round : 51+49*round] {
			if round == 0 || i > 0 {
				check(sh.Apply(e))
			}
			if i%5 == 0 {
				check(sh.Freeze(nil).Write())
				sh.Forget(0, func() bool { return true })
			}
		}
		if got := must(readPatched(sh)); got != values[50+49*round] {
			t.Fatalf("round %d: the value is wrong", round)
		}
		check(sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
		check(s.Close())
	}
}

// Replicas are alike, so this takes a bug or damage that no checksum has caught.
func TestAPatchThatDoesNotFitLosesOneValue(t *testing.T) {
	effects, _ := edits(t, 2)
	digests := map[uint64]bool{}
	for _, cold := range []bool{false, true} {
		for _, saved := range []bool{false, true} {
			s := must(Open("store", Options{FS: vfs.NewMem(), MemoryBytes: 1 << 20}))
			sh := openShard(s, patchSlots)
			check(sh.Apply(effects[0]))
			check(sh.Freeze(nil).Write())
			sh.Forget(0, func() bool { return cold })
			if check(sh.Apply(effects[2])); saved {
				check(sh.Freeze(nil).Write())
				check(sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
			}
			if value, err := readPatched(sh); !errors.Is(err, ErrDamaged) || value != "" || !sh.Misfit() || sh.Damage() != nil {
				t.Errorf("cold %v, saved %v: read %d bytes, %v; misfit %v, damage %v", cold, saved, len(value), err, sh.Misfit(), sh.Damage())
			}
			sn := sh.Snapshot()
			digests[must(sn.Digest())] = true
			sh.Excuse(sn.Misfits())
			sn.Close()
			if _, err := readPatched(sh); !errors.Is(err, ErrDamaged) || sh.Misfit() {
				t.Errorf("cold %v, saved %v: once excused, a read gave %v; misfit %v", cold, saved, err, sh.Misfit())
			}
			check(s.Close())
		}
	}
	if len(digests) != 1 {
		t.Errorf("replicas that applied the same have %d digests", len(digests))
	}
}

// secondMisfitIsNews loses a value to the second of some edits, and has that excused. It then writes the value
// again, and applies another edit that does not fit.
func secondMisfitIsNews(t *testing.T, edit int, cold, saved bool) bool {
	effects, _ := edits(t, 3)
	s := must(Open("store", Options{FS: vfs.NewMem(), MemoryBytes: 1 << 20}))
	defer func() { check(s.Close()) }()
	sh := openShard(s, patchSlots)
	misfit := func(patch []byte) bool {
		check(sh.Apply(effects[0]))
		check(sh.Freeze(nil).Write())
		sh.Forget(0, func() bool { return cold })
		if check(sh.Apply(patch)); saved {
			check(sh.Freeze(nil).Write())
		}
		_, err := readPatched(sh)
		return err != nil && sh.Misfit()
	}
	if !misfit(effects[2]) {
		t.Fatal("the first patch fits")
	}
	for range 3 { // each verdict replaces the last
		sn := sh.Snapshot()
		must(sn.Digest())
		sh.Excuse(sn.Misfits())
		effects, _ = edits(t, 3, sn.Misfits()...) // a home orders nothing until it has the verdict
		if sn.Close(); !misfit(effects[edit]) {
			return false
		}
	}
	return true
}

func TestAVerdictExcusesNoLaterMisfitWithTheSameResult(t *testing.T) {
	for _, cold := range []bool{false, true} {
		for _, saved := range []bool{false, true} {
			if !secondMisfitIsNews(t, 2, cold, saved) {
				t.Errorf("cold %v, saved %v: it opens no dispute", cold, saved)
			}
		}
	}
}

func TestAVerdictExcusesNoLaterMisfitOfTheName(t *testing.T) {
	for _, cold := range []bool{false, true} {
		for _, saved := range []bool{false, true} {
			if !secondMisfitIsNews(t, 3, cold, saved) {
				t.Errorf("cold %v, saved %v: it opens no dispute", cold, saved)
			}
		}
	}
}

// The author lacks a write, and so has the value that this replica's base has.
func TestAPatchIsNotFittedToAnOlderValue(t *testing.T) {
	effects, _ := edits(t, 1)
	sh := openShard(NewMemory(), patchSlots)
	check(sh.Apply(effects[0]))
	check(sh.Freeze(nil).Write())
	check(sh.Apply(appendTransaction(nil, 0, func(buf []byte) []byte { return appendRecord(buf, opPut, Members, []byte("k"), []byte("newer")) })))
	check(sh.Apply(effects[1]))
	if value, err := readPatched(sh); err == nil || !sh.Misfit() {
		t.Errorf("read %d bytes, %v; misfit %v", len(value), err, sh.Misfit())
	}
}

func TestTheMarkerOfAMisfitCannotBePut(t *testing.T) {
	var tx Tx
	openShard(NewMemory(), patchSlots).NewPending().Begin(&tx, 0)
	if tx.Put(Members, []byte("k"), delta.Marker(make([]byte, 8))); tx.End() == nil {
		t.Error("it was taken")
	}
}

// dropPatched returns a shard whose frozen memtable has a cold value's overlay, and then its drop.
func dropPatched(t *testing.T) (*Bank, *Checkpoint) {
	effects, _ := edits(t, 1)
	sh := openShard(NewMemory(), patchSlots)
	apply := func(op operation, space Space, key string) {
		check(sh.Apply(appendTransaction(nil, 0, func(buf []byte) []byte { return appendRecord(buf, op, space, []byte(key), nil) })))
	}
	check(sh.Apply(effects[0]))
	check(sh.Freeze(nil).Write())
	sh = openShard(sh.store.Reopen(), patchSlots)
	check(sh.Apply(effects[1]))
	apply(opDrop, Members, "k")
	checkpoint := sh.Freeze(nil)
	apply(opPut, Records, "other")
	return sh, checkpoint
}

func TestAPreloadBringsBackNoDroppedMember(t *testing.T) {
	sh, checkpoint := dropPatched(t)
	check(sh.Preload())
	check(checkpoint.Write())
	if content := must(dump(sh)); len(content) != 1 {
		t.Errorf("the shard has %d keys", len(content))
	}
}

// A checkpoint commits, and only then lets go of its memtables.
func TestASnapshotNeedsNoBaseForADroppedMember(t *testing.T) {
	sh, checkpoint := dropPatched(t)
	check(sh.commit(nil, func(b lsm.Batch, next *stamp) error { return checkpoint.banks[0].fill(b, &next.banks[0]) }))
	sn := sh.Snapshot()
	defer sn.Close()
	if effects, _, err := sn.Chunk(nil, 1<<20); err != nil || len(effects) > 50 || sh.Damage() != nil {
		t.Errorf("the snapshot gave %d bytes, %v", len(effects), err)
	}
}
