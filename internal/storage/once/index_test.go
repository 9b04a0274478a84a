package once

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/history"
)

const firstIndex, firstFile = "000001.index", "000001.history"

func (k *keeper) writeIndexes() []*Index {
	indexes, err := k.set.WriteIndexes(k.Context(), k.now, 0, unpaced{})
	k.must(err)
	return indexes
}

func (k *keeper) index() { k.set.Adopt(k.writeIndexes()) }

// endedFile returns a keeper with one file, which is due for an index, and what that holds.
func endedFile(t *testing.T, ids int) (*keeper, map[string][]byte) {
	k, want := newKeeper(t), map[string][]byte{}
	var pairs [][]byte
	for i := range ids {
		key := fmt.Append(nil, "id", i)
		want[string(key)] = k.outcome(key)
		pairs = append(pairs, key, want[string(key)])
	}
	k.save(false, true, pairs...)
	k.now += spanMillis
	return k, want
}

func (k *keeper) edit(name string, change func([]byte) []byte) {
	file, err := k.fs.Open(name)
	k.must(err)
	info, err := file.Stat()
	k.must(err)
	data := make([]byte, info.Size())
	_, err = file.ReadAt(data, 0)
	k.must(err)
	file, err = k.fs.Create(name, vfs.WriteCategoryUnspecified)
	k.must(err)
	_, err = file.Write(change(data))
	k.must(errors.Join(err, file.Sync(), history.SyncDir(k.fs, "")))
}

func TestAStartReadsNoIndexedID(t *testing.T) {
	const ids = 50_000
	k, _ := endedFile(t, ids)
	k.index()
	k.edit(firstFile, func(data []byte) []byte { return make([]byte, len(data)) })
	if k.must(k.restart()); k.set.MemoryBytes() > 3*ids {
		t.Errorf("%d ids take %d bytes of memory", ids, k.set.MemoryBytes())
	}
	if got, err := k.set.Get([]byte("id7")); !errors.Is(err, history.ErrDamaged) {
		t.Errorf("an id whose entry is lost has %q, %v", got, err)
	}
}

func TestASpoiledIndexChangesNoAnswerAndIsWrittenAgain(t *testing.T) {
	const ids = blockEntries + 90
	var foreign []byte
	other, _ := endedFile(t, ids-1)
	other.index()
	other.edit(firstIndex, func(data []byte) []byte { foreign = append(foreign, data...); return data })
	spoilings := []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func([]byte) []byte { return append([]byte{}, foreign...) },
		func(data []byte) []byte { return data[:len(data)-1] },
		func(data []byte) []byte { copy(data, data[blockBytes:2*blockBytes]); return data },
	}
	for at := 0; at < 2*blockBytes+1500; at += 1111 {
		spoilings = append(spoilings, func(data []byte) []byte { data[at] ^= 4; return data })
	}
	for i, spoil := range spoilings {
		for _, restart := range []bool{false, true} {
			k, want := endedFile(t, ids)
			k.index()
			if k.edit(firstIndex, spoil); restart {
				k.must(k.restart())
			}
			k.expect(want)
			for range 2 { // only a start reads the footer
				k.index()
				k.must(k.restart())
			}
			if k.expect(want); len(k.writeIndexes()) > 0 {
				t.Errorf("spoiling %d has lasted", i)
			}
		}
	}
}

func TestAFileThatGrowsWhileItIsIndexedLosesNoID(t *testing.T) {
	k, want := endedFile(t, 100)
	late := func(key string) {
		want[key] = want["id0"] // as a copy may bring
		k.save(false, true, []byte(key), want[key])
	}
	indexes := k.writeIndexes()
	late("before it is adopted")
	k.set.Adopt(indexes)
	k.expect(want)
	k.writeIndexes()
	late("before a crash")
	k.must(k.restart())
	k.expect(want)
	k.index()
	late("afterwards")
	k.expect(want)
	k.must(k.restart())
	k.expect(want)
}

func TestNoIDIsMissedWhileAnIndexTakesOver(t *testing.T) {
	for range 20 {
		k, want := endedFile(t, 300)
		indexes := k.writeIndexes()
		var adopted atomic.Bool
		var adopting sync.WaitGroup
		adopting.Go(func() {
			k.set.Adopt(indexes)
			adopted.Store(true)
		})
		for more := true; more; {
			more = !adopted.Load()
			for key := range want {
				if !k.set.MayHave([]byte(key)) {
					t.Errorf("%s seems absent", key)
				}
			}
		}
		adopting.Wait()
	}
}

// A redaction moves ids against the direction of a lookup: out of an index, and into the table.
func TestNoIDIsMissedWhileItsIndexedFileIsWrittenAgain(t *testing.T) {
	k, _ := endedFile(t, 1)
	set, key := k.set, []byte("id0")
	var ended, missed atomic.Bool
	var readers sync.WaitGroup
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(17)) // so that it is the system that interrupts them
	for range 16 {
		readers.Go(func() {
			for !ended.Load() {
				if !set.MayHave(key) {
					missed.Store(true)
				}
			}
		})
	}
	defer readers.Wait()
	defer ended.Store(true)
	r := Redaction{Pacer: unpaced{}, All: true, Hold: func() *Set { k.set.Hold(); return k.set }}
	r.Change = func(edit func(*Update) error) error {
		u := k.set.Update(false, k.now, unpaced{})
		defer u.Close()
		k.must(edit(u))
		_, err := u.Sync()
		defer k.set.Release()
		k.set = u.Commit()
		return err
	}
	for began := time.Now(); time.Since(began) < time.Second && !missed.Load(); {
		k.index()
		k.must(r.Run(t.Context()))
	}
	if missed.Load() {
		t.Error("the id seemed absent")
	}
}

// A partition's marker is written for each erasure, and a redaction that was interrupted adds its ids again.
func TestAFileThatRepeatsIDsIsIndexed(t *testing.T) {
	for _, ids := range []int{1, 2, 3, 5, 40, 700, 12_000} {
		for _, copies := range []int{1, 2, 3, 4, 64, 65, 300} {
			k, want := endedFile(t, ids)
			var pairs [][]byte
			for i := range min(ids, 12_000/copies) * (copies - 1) {
				key := fmt.Append(nil, "id", i%min(ids, 12_000/copies))
				pairs = append(pairs, key, want[string(key)])
			}
			k.save(false, true, pairs...)
			k.index()
			for key := range want {
				if len(k.set.table.allIndexes()) != 1 || !k.set.MayHave([]byte(key)) {
					t.Fatalf("among %d ids with %d copies, %s is in no index", ids, copies, key)
				}
			}
		}
	}
}
