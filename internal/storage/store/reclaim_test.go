package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// A warehouse is one slot with 4 MiB of values, on a clock that the test moves.
type warehouse struct {
	*Bank
	fs    vfs.FS
	now   time.Time
	space Space
	value []byte
	keys  int
}

func newWarehouse(t *testing.T, space Space, valueBytes int) *warehouse {
	w := &warehouse{fs: vfs.NewMem(), space: space, value: []byte(noise(4 << 20)), keys: 4 << 20 / valueBytes}
	s := must(Open("store", Options{FS: w.fs, FileBytes: 256 << 10, Now: func() time.Time { return w.now }}))
	t.Cleanup(func() { check(s.Close()) })
	s.Hurry()
	w.Bank = openShard(s, topology.SlotRange{End: 1})
	w.write(opPut, 0, 2)
	w.write(opPut, 1, 2)
	return w
}

func (w *warehouse) write(op operation, first, step int) {
	for i, size := first, len(w.value)/w.keys; i < w.keys; i += step {
		value := w.value[i*size:][:size]
		if op != opPut {
			value = nil
		}
		check(w.Apply(appendTransaction(nil, 0, func(buf []byte) []byte {
			return appendRecord(buf, op, w.space, fmt.Appendf(nil, "%08d", i), value)
		})))
	}
	check(w.Freeze(nil).Write())
}

func (w *warehouse) folderBytes() (bytes int64) {
	for _, path := range filesIn(w.fs, w.dir, "*") {
		if info, err := w.fs.Stat(path); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// reclaimDownTo waits, as Pebble deletes its tables in the background.
func (w *warehouse) reclaimDownTo(t *testing.T, bytes, roomBytes int64, keys int) {
	for began := time.Now(); w.folderBytes() > bytes; time.Sleep(time.Millisecond) {
		if check(w.store.Reclaim(t.Context(), func() int64 { return roomBytes })); time.Since(began) > time.Minute {
			t.Fatalf("%d bytes are left, want %d", w.folderBytes(), bytes)
		}
	}
	if left := len(must(dump(w.Bank))); left != keys {
		t.Errorf("%d keys are left, want %d", left, keys)
	}
}

func eachWarehouse(t *testing.T, test func(*testing.T, *warehouse)) {
	for _, space := range []Space{Records, History} {
		for _, valueBytes := range []int{200, 4000} {
			t.Run(fmt.Sprint(space, "/", valueBytes), func(t *testing.T) { test(t, newWarehouse(t, space, valueBytes)) })
		}
	}
}

func TestReclaimFreesWhatWasDeletedWithoutFurtherWrites(t *testing.T) {
	eachWarehouse(t, func(t *testing.T, w *warehouse) {
		reclaim(w.store)
		full, _ := w.store.Footprint()
		w.write(opDelete, 0, 5)  // too few to bother with, but on a full disk
		commits := w.saved.count // of which every collection and merge makes one
		if check(w.store.Reclaim(t.Context(), func() int64 { return 1000 })); w.saved.count != commits {
			t.Error("it was rewritten without room")
		}
		w.reclaimDownTo(t, full*85/100, math.MaxInt64, w.keys-(w.keys+4)/5)
	})
}

func TestMuchGarbageIsFreedOnAnyDisk(t *testing.T) {
	eachWarehouse(t, func(t *testing.T, w *warehouse) {
		full, _ := w.store.Footprint()
		w.write(opDelete, 0, 4)
		w.write(opDelete, 1, 4)
		w.now = w.now.Add(upkeep.QuietTime)
		w.reclaimDownTo(t, full*60/100, math.MaxInt64, w.keys-(w.keys+3)/4-(w.keys+2)/4)
	})
}

func TestALittleGarbageIsFreedOnceItStopsGrowing(t *testing.T) {
	w := newWarehouse(t, History, 1<<10)
	w.write(opDelete, 0, 5)
	check(w.Apply(appendPut(nil, 0, Records, []byte("writes go on"), nil)))
	before := w.folderBytes()
	if check(w.store.Reclaim(t.Context(), func() int64 { return math.MaxInt64 })); w.folderBytes() < before*95/100 {
		t.Errorf("collected at once, from %d bytes to %d", before, w.folderBytes())
	}
	w.now = w.now.Add(2 * time.Minute)
	w.reclaimDownTo(t, before*85/100, math.MaxInt64, w.keys*4/5+1)
}

func TestOrdersThatChangedTakeNoMoreRoomOnceWritesPause(t *testing.T) {
	w := newWarehouse(t, History, 256)
	once := w.folderBytes()
	for range 2 {
		for i := range w.keys {
			check(w.Apply(appendTransaction(nil, 0, func(b []byte) []byte { return appendRecord(b, opDelete, History, fmt.Appendf(nil, "%08d", i), nil) })))
		}
		w.write(opPut, 0, 1)
	}
	w.reclaimDownTo(t, once*105/100, math.MaxInt64, w.keys)
}

func TestHistoryIsCollectedInTheRoomOfOneFile(t *testing.T) {
	w := newWarehouse(t, History, 1024)
	full, _ := w.store.Footprint()
	w.store.SetThrifty(true)
	w.write(opDelete, 0, 4)
	w.reclaimDownTo(t, full*85/100, full/16, w.keys*3/4)
}

func TestHistoryThatIsReplacedWithinATransactionIsCollected(t *testing.T) {
	now := time.Unix(0, 0)
	s := must(Open(testDir, Options{FS: vfs.NewMem(), FileBytes: 64 << 10, Now: func() time.Time { return now }}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	sh := openShard(s, testSlots)
	var tx Tx
	for round := range uint64(100) {
		p := sh.NewPending()
		p.Begin(&tx, testSlots.First)
		for i := range 50 {
			tx.Delete(History, fmt.Append(nil, i))
			tx.Put(History, fmt.Append(nil, i), []byte(noise(1000+i)))
		}
		effects := p.Commit(&tx, round, nil)
		check(tx.End())
		check(sh.Apply(effects))
		check(sh.Freeze(nil).Write())
		now = now.Add(time.Hour)
		check(s.Reclaim(t.Context(), func() int64 { return math.MaxInt64 }))
	}
	if bytes := sh.files.Load().Bytes(); bytes > 500_000 {
		t.Fatalf("50 kB of history take %d bytes", bytes)
	}
}

func TestValuesThatWereOverwrittenAndThenDeletedAreFreed(t *testing.T) {
	w := newWarehouse(t, Records, 4000)
	for range 10 {
		w.write(opPut, 0, 1)
	}
	w.write(opDelete, 0, 1)
	w.now = w.now.Add(time.Hour)
	w.reclaimDownTo(t, 1<<20, math.MaxInt64, 0)
}

func TestLayersAreMergedEarlyOnlyWhereLookupsPayForIt(t *testing.T) {
	w := newWarehouse(t, Records, 4000)
	for i := range 15 {
		w.write(opPut, i, 100)
	}
	layered := func() bool {
		check(w.store.Reclaim(t.Context(), func() int64 { return math.MaxInt64 }))
		return w.index().Backlog().LayeredBytes > 0
	}
	if !layered() {
		t.Fatal("they were merged without any")
	}
	for i := range 6000 {
		must(w.fetch(w.slot(0), Records, fmt.Append(nil, "absent", i)))
	}
	if layered() {
		t.Error("they were not merged")
	}
}
