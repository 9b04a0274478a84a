package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

func numberKey(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

// Each transaction gives all keys of a slot one value. Readers race with the
// loop, checkpoints and eviction, and must never see two values, or go back.
func TestReadersSeeWholeTransactions(t *testing.T) {
	const keys, rounds = 512, 400
	s := must(Open(t.TempDir(), Options{MemoryBytes: 1 << 20}))
	s.budget.limitBytes = 16 << 10
	sh := openShard(s, testSlots)
	sh.SetWarm(true)

	var done atomic.Bool
	var others sync.WaitGroup
	for reader := range 4 {
		others.Go(func() {
			var tx Tx
			var newest []byte
			for random := rand.New(rand.NewPCG(uint64(reader), 0)); !done.Load(); {
				var first, last []byte
				same, scans := true, random.IntN(10) == 0
				keyA, keyB := numberKey(random.IntN(keys)), numberKey(random.IntN(keys))
				check(sh.Read(&tx, testSlots.First+topology.Slot(reader%2), func() {
					first = keptGet(&tx, Members, keyA)
					if scans {
						tx.Scan(Members, nil, nil, func(_, value []byte) bool {
							same = bytes.Equal(value, first)
							return same
						})
					}
					last = keptGet(&tx, Members, keyB)
				}))
				if !same || !bytes.Equal(first, last) || bytes.Compare(first, newest) < 0 {
					t.Errorf("after %x, read %x and then %x; the scan agreed: %v", newest, first, last, same)
				}
				newest = bytes.Clone(first)
			}
		})
	}
	for round := range rounds {
		check(sh.Apply(appendTransaction(nil, testSlots.First+topology.Slot(round%2), func(buf []byte) []byte {
			for key := range keys {
				buf = appendRecord(buf, opPut, Members, numberKey(key), numberKey(round))
			}
			return buf
		})))
		if round%5 == 0 && !sh.freezing.Load() {
			cp := sh.Freeze(nil)
			others.Go(func() { check(cp.Write()) })
		}
	}
	done.Store(true)
	others.Wait()
	check(s.Close())
}

// filledShard returns a warm shard whose first slot holds checkpointed members.
func filledShard(s *Store, members int) *Bank {
	sh := openShard(s, testSlots)
	sh.SetWarm(true)
	for i := range members {
		check(sh.Apply(appendPut(nil, testSlots.First, Members, numberKey(i), make([]byte, 100))))
	}
	check(sh.Freeze(nil).Write())
	return sh
}

func TestLongScanDoesNotHoldUpApply(t *testing.T) {
	const members = 768
	sh := filledShard(NewMemory(), members)
	var tx Tx
	seen := 0
	sh.Begin(&tx, testSlots.First)
	tx.Scan(Members, nil, nil, func(_, _ []byte) bool {
		if seen++; seen == 1 {
			// This would deadlock if the scan still held the slot.
			check(sh.Apply(appendPut(nil, testSlots.First, Members, numberKey(members), nil)))
			sh.Erase()
			check(sh.Freeze(nil).Write())
		}
		return true
	})
	if err := tx.End(); err != nil || seen != members {
		t.Fatalf("saw %d of %d members, %v", seen, members, err)
	}
}

// slowBase runs a function after each lookup, before its answer is used.
type slowBase struct {
	lsm.Base
	meanwhile func()
}

func (b *slowBase) Get(key []byte, found func(value []byte)) error {
	defer b.meanwhile()
	return b.Base.Get(key, found)
}

func TestReadingTheDiskNeitherHoldsUpApplyNorCachesAnOldValue(t *testing.T) {
	s := NewMemory()
	s.budget.limitBytes = 0 // so each checkpoint empties the cache
	sh := openShard(s, testSlots)
	put := func(value string) {
		check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("key"), []byte(value))))
		check(sh.Freeze(nil).Write())
	}
	put("old")
	sh.onDisk.Store(new(lsm.Base(&slowBase{sh.index(), sync.OnceFunc(func() { put("new") })})))
	var tx Tx
	var value []byte
	check(sh.Read(&tx, testSlots.First, func() { value = keptGet(&tx, Records, []byte("key")) }))
	if string(value) != "new" {
		t.Fatalf("read %q", value)
	}
}

func TestCacheStaysInBudgetAndKeepsHotKeys(t *testing.T) {
	const members = 10 * memoryLimitBytes / 100
	s := NewMemory()
	sh := filledShard(s, members)
	var tx Tx
	for i := range members {
		check(sh.Read(&tx, testSlots.First, func() {
			_, hot := tx.Get(Members, numberKey(0))
			if i > 0 && !hot {
				t.Fatalf("the hot key was evicted by read %d", i)
			}
			if _, cold := tx.Get(Members, numberKey(i)); tx.Err() == nil && (!hot || !cold) {
				t.Fatalf("read %d missed a key", i)
			}
		}))
		if stats := s.Stats(); stats.CachedBytes > memoryLimitBytes || stats.DirtyBytes != 0 {
			t.Fatalf("after read %d: %+v", i, stats)
		}
	}
}

func TestDataThatFitsStaysInMemory(t *testing.T) {
	const members = memoryLimitBytes / 1000
	s := NewMemory()
	filledShard(s, members)
	sh := openShard(s.Reopen(), testSlots)
	check(sh.Preload())
	for range 100 { // several times the limit, all of it replaced
		for range 100 {
			check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("cart"), make([]byte, 100))))
		}
		check(sh.Freeze(nil).Write())
	}
	var tx Tx
	sh.Begin(&tx, testSlots.First)
	tx.StayInMemory()
	for i := range members + 1 {
		if _, found := tx.Get(Members, numberKey(i)); found != (i < members) {
			t.Errorf("member %d: found is %v", i, found)
		}
	}
	if err := tx.End(); err != nil {
		t.Fatal(err)
	}
}

func TestPreloadingWhatIsInMemoryReadsNothing(t *testing.T) {
	s := NewMemory()
	sh := filledShard(s, 10)
	sh.onDisk.Store(new(lsm.Base(unreadableBase{sh.index()})))
	if err := sh.Preload(); err != nil {
		t.Fatal(err)
	}
}

type unreadableBase struct{ lsm.Base }

func (b unreadableBase) Pin() (lsm.Pinned, error) { return b, nil }
func (b unreadableBase) Iterate(lsm.Span) (lsm.Iterator, error) {
	return nil, errors.New("the base was read")
}

func TestADetachedTransactionScansItsOwnView(t *testing.T) {
	sh := filledShard(NewMemory(), 10)
	var tx Tx
	sh.Begin(&tx, testSlots.First)
	tx.StayInMemory()
	tx.Detach()
	check(sh.Apply(appendPut(nil, testSlots.First, Members, numberKey(10), nil)))
	found := 0
	tx.ScanSegment(Segment{numberKey(0), numberKey(20)}, numberKey(0), func(_, _ []byte) bool { found++; return true })
	if err := tx.End(); err != nil || found != 10 {
		t.Errorf("found %d members (%v)", found, err)
	}
}

func TestScanningAVacantSlotReadsNothing(t *testing.T) {
	s := NewMemory()
	filledShard(s, 10)
	s = s.Reopen()
	sh := openShard(s, testSlots)
	sh.slot(testSlots.First + 1) // as by an early read
	check(sh.Preload())
	sh.onDisk.Store(new(lsm.Base(unreadableBase{sh.index()})))
	var tx Tx
	for slot := testSlots.First; slot < testSlots.End; slot++ {
		sh.Begin(&tx, slot)
		tx.Scan(Records, nil, nil, func(_, _ []byte) bool { return true })
		if err := tx.End(); (err != nil) != (slot == testSlots.First) {
			t.Errorf("slot %d: %v", slot, err)
		}
	}
}

func TestAFollowerWithoutRoomKeepsNothing(t *testing.T) {
	s := NewMemoryWithCache(1)
	sh := openShard(s, testSlots)
	putMany(sh, content{}, "a")
	if sh.DirtyBytes() == 0 || s.Stats().DirtyBytes < sh.DirtyBytes()/2 {
		t.Fatalf("%d dirty bytes, and %+v", sh.DirtyBytes(), s.Stats())
	}
	check(sh.Freeze(nil).Write())
	if sh.DirtyBytes() != 0 || s.Stats() != (Stats{}) {
		t.Fatalf("after a checkpoint, %d dirty bytes, and %+v", sh.DirtyBytes(), s.Stats())
	}
}

func TestCachedReadDoesNotAllocate(t *testing.T) {
	sh := filledShard(NewMemory(), 10)
	var tx Tx
	if n := testing.AllocsPerRun(100, func() {
		sh.Begin(&tx, testSlots.First)
		tx.Get(Members, []byte{0, 0, 0, 7})
		check(tx.End())
	}); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}

// Apply refuses effects whole, or else they survive a checkpoint unchanged.
func FuzzApply(f *testing.F) {
	put := appendPut(nil, testSlots.First, Members, []byte("key"), []byte("value"))
	f.Add(put, []byte(nil))
	f.Add(append(put, put[:9]...), []byte{0, 10, 4, 'k'})
	f.Add(appendTransaction(put, testSlots.First, func(buf []byte) []byte {
		return appendRecord(buf, opDrop, Members, []byte{0xff}, nil)
	}), []byte{0, 11, 0xff})
	f.Fuzz(func(t *testing.T, effects, cursor []byte) {
		s := NewMemory()
		sh := openShard(s, testSlots)
		if err := sh.Apply(effects); err != nil && len(must(dump(sh))) > 0 {
			t.Fatal("refused effects changed the shard")
		}
		sn := sh.Snapshot()
		defer sn.Close()
		if chunk, _, err := sn.Chunk(cursor, 20); err == nil {
			check(openShard(NewMemory(), testSlots).Apply(chunk))
		}
		check(sh.Freeze(nil).Write())
		reopened := openShard(s.Reopen(), testSlots)
		if digest(reopened) != must(sn.Digest()) || !maps.Equal(must(dump(reopened)), must(dump(sh))) {
			t.Fatal("a checkpoint changed the content")
		}
	})
}

// BenchmarkOneSlot shows how costs grow with the size of a slot.
func BenchmarkOneSlot(b *testing.B) {
	for _, members := range []int{1000, 1_000_000} {
		s := must(Open(b.TempDir(), Options{MemoryBytes: 1 << 30}))
		sh := filledShard(s, members)
		pending, random := sh.NewPending(), rand.New(rand.NewPCG(1, 1))
		var tx Tx
		run := func(name string, operation func(key []byte)) {
			b.Run(fmt.Sprint(name, "/", members), func(b *testing.B) {
				b.ReportAllocs()
				for key := numberKey(0); b.Loop(); {
					binary.BigEndian.PutUint32(key, uint32(random.IntN(members)))
					operation(key)
				}
			})
		}
		run("get", func(key []byte) {
			sh.Begin(&tx, testSlots.First)
			tx.Get(Members, key)
			check(tx.End())
		})
		var effects []byte
		var tag uint64
		run("write", func(key []byte) {
			tag++
			pending.Begin(&tx, testSlots.First)
			value, _ := tx.Get(Members, key)
			tx.Put(Members, key, value)
			effects = pending.Commit(&tx, tag, effects[:0])
			check(tx.End())
			check(sh.Apply(effects))
			pending.Release(tag - min(tag, 100))
		})
		run("scan10", func(key []byte) {
			left := 10
			sh.Begin(&tx, testSlots.First)
			tx.Scan(Members, key, nil, func(_, _ []byte) bool { left--; return left > 0 })
			check(tx.End())
		})
		check(s.Close())
	}
}

// A search of the view opens an iterator over every table, and copies what it finds.
func TestADetachedTransactionSearchesItsViewOnceForAName(t *testing.T) {
	sh, slot, name := openShard(NewMemory(), testSlots), testSlots.First, []byte("page")
	check(sh.Apply(appendPut(nil, slot, Members, name, []byte("old"))))
	var tx Tx
	for _, values := range [][2]string{{"old", "new"}, {"new", "newer"}} {
		sh.Begin(&tx, slot)
		tx.Detach()
		check(sh.Apply(appendPut(nil, slot, Members, name, []byte(values[1]))))
		var value []byte
		if allocations := testing.AllocsPerRun(100, func() { value, _ = tx.Get(Members, name) }); allocations > 0 || string(value) != values[0] {
			t.Errorf("a lookup gives %q for %q, with %v allocations", value, values[0], allocations)
		}
		check(tx.End())
	}
}
