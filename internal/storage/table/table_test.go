package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

func nameOf(n int) Name {
	key := fmt.Append(nil, "key", n/2)
	return NewName(xxhash.Sum64(key), byte(n%2), key) // so two names share each hash
}

func appendRecord(buf []byte, name Name, value []byte) []byte {
	buf = binary.AppendUvarint(binary.AppendUvarint(append(buf, 1), uint64(len(name.Key))), uint64(len(value)))
	return append(append(append(buf, name.Space()), name.Key...), value...)
}

func newTable(h *Heap) *Table {
	t := new(Table)
	t.Init(h)
	return t
}

func (t *Table) set(cache *BlockCache, name Name, value []byte) Ref {
	at, _ := t.Seek(name)
	return t.Put(cache, at, appendRecord(nil, name, value), Class(name.Space()))
}

func (t *Table) sweep(class Class, visit func(Place)) {
	var s Sweep
	for more := true; more; {
		more = s.Step(t, class, func(at Place) bool {
			visit(at)
			return true
		})
	}
}

func TestATableAgreesWithAMap(t *testing.T) {
	for seed := range uint64(12) {
		random, h := rand.New(rand.NewPCG(seed, 0)), NewHeap(true)
		table, want, held := newTable(h), map[int][]byte{}, map[Ref][]byte{}
		names, caches := []int{5, 100, 3000}[seed%3], []*BlockCache{nil, new(BlockCache), new(BlockCache)}
		for step := range 20_000 {
			n, cache := random.IntN(names), caches[random.IntN(len(caches))]
			table.Lock()
			at, record := table.Seek(nameOf(n))
			if !bytes.Equal(record, want[n]) {
				t.Fatalf("seed %d, step %d: name %d has %.20q, want %.20q", seed, step, n, record, want[n])
			}
			switch action := random.IntN(1000); {
			case action < 600:
				size := random.IntN([]int{1, 30, 30, 300, 300, 3000, 2 * MaxRecordBytes}[random.IntN(7)])
				value := bytes.Repeat([]byte{byte(step)}, size)
				table.set(cache, nameOf(n), value)
				want[n] = appendRecord(nil, nameOf(n), value)
			case action < 900 && record != nil:
				table.Remove(cache, at)
				delete(want, n)
			case action < 950 && record != nil && held[at.Ref] == nil:
				at.Ref.Hold()
				held[at.Ref] = want[n]
			case action == 996:
				table.sweep(AnyClass, table.Compact)
			case action == 997:
				table.sweep(1, func(at Place) { table.Remove(cache, at) })
				for n := 1; n < names; n += 2 {
					if at, record := table.Seek(nameOf(n)); record != nil { // a removal may have moved it behind the sweep
						table.Remove(cache, at)
					}
					delete(want, n)
				}
			case action == 998:
				table.release(table.Clear())
				clear(want)
			}
			table.Unlock()
			var reader Reader
			table.Read(&reader)
			if kind, value := reader.Get(nameOf(n), true); !reader.Valid() || (kind != 0) != (want[n] != nil) || kind != 0 && !bytes.Equal(appendRecord(nil, nameOf(n), value), want[n]) {
				t.Fatalf("seed %d, step %d: a reader finds %.20q", seed, step, value)
			}
		}
		for ref, record := range held {
			if !bytes.Equal(h.Record(ref), record) {
				t.Fatalf("seed %d: a record changed while it was held", seed)
			}
			table.Release(nil, ref)
		}
		table.release(table.Clear())
		h.Flush(caches[1])
		if h.Flush(caches[2]); h.UsedBytes() != 0 || h.WasteBytes() != 0 {
			t.Errorf("seed %d: an empty heap uses %d bytes, and wastes %d", seed, h.UsedBytes(), h.WasteBytes())
		}
		for range h.large.Range {
			t.Fatalf("seed %d: an empty heap has a large record", seed)
		}
	}
}

func (t *Table) release(words []uint64) {
	for i := range words {
		if ref := RefIn(atomic.LoadUint64(&words[i])); ref != 0 {
			t.Release(nil, ref)
		}
	}
}

// Two tables trade blocks as fast as they can. In each, two names always change together.
func TestAReaderNeverTrustsReusedMemory(t *testing.T) {
	const pairs = 20
	h := NewHeap(true)
	tables := []*Table{newTable(h), newTable(h)}
	valueOf := func(table, n int, version uint32) []byte {
		word := binary.BigEndian.AppendUint32(nil, version)
		return bytes.Repeat(append(word, byte(table), byte(n)), []int{1, 10, 11, 100, 3000}[version%5])
	}
	var done atomic.Bool
	var writers, readers sync.WaitGroup
	for i, table := range tables {
		writers.Go(func() {
			random, cache := rand.New(rand.NewPCG(uint64(i), 0)), []*BlockCache{nil, new(BlockCache)}[i]
			for range 40_000 {
				n, version := 2*random.IntN(pairs), random.Uint32()
				switch table.Lock(); random.IntN(200) {
				case 0:
					table.release(table.Clear())
				case 1:
					table.sweep(AnyClass, table.Compact)
				}
				table.set(cache, nameOf(n), valueOf(i, n, version))
				table.set(cache, nameOf(n+1), valueOf(i, n+1, version))
				table.Unlock()
			}
		})
		readers.Go(func() {
			for n, trusted := 0, 0; !done.Load() || trusted == 0; n = (n + 2) % (2 * pairs) {
				var reader Reader
				table.Read(&reader)
				_, first := reader.Get(nameOf(n), true)
				_, second := reader.Get(nameOf(n+1), true)
				if first, second = bytes.Clone(first), bytes.Clone(second); !reader.Valid() || first == nil && second == nil {
					continue
				}
				trusted++
				if version := binary.BigEndian.Uint32(append(first, 0, 0, 0, 0)); !bytes.Equal(first, valueOf(i, n, version)) || !bytes.Equal(second, valueOf(i, n+1, version)) {
					t.Errorf("table %d, name %d: trusted %.8x and %.8x", i, n, first, second)
					return
				}
			}
		})
	}
	writers.Wait()
	done.Store(true)
	readers.Wait()
}

func TestEveryChangeVoidsAReader(t *testing.T) {
	for what, change := range map[string]func(*Table, Place){
		"put":    func(t *Table, _ Place) { t.set(nil, nameOf(1), nil) },
		"remove": func(t *Table, at Place) { t.Remove(nil, at) },
		"clear":  func(t *Table, _ Place) { t.Clear() },
		"flags":  func(t *Table, _ Place) { t.SetFlags(1) },
	} {
		table := newTable(NewHeap(true))
		table.Lock()
		table.set(nil, nameOf(0), nil)
		table.Unlock()
		var reader Reader
		table.Read(&reader)
		table.Lock()
		at, _ := table.Seek(nameOf(0))
		if table.MarkRead(at); !reader.Valid() {
			t.Error("a holder of the lock that only reads voids a reader")
		}
		change(table, at)
		if table.Read(new(Reader)) || reader.Valid() {
			t.Errorf("a table can be read amid a %s", what)
		}
		if table.Unlock(); reader.Valid() {
			t.Errorf("a reader is valid after a %s", what)
		}
	}
}

func FuzzMatchIsSafeOnAnyBytes(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 30), []byte("key"))
	f.Add(append(binary.AppendUvarint([]byte{1, 1}, 1<<63), 0, 'k'), []byte("k"))
	f.Add(append(binary.AppendUvarint([]byte{1}, 1<<64-1), 5), []byte{})
	f.Fuzz(func(t *testing.T, start, key []byte) {
		b := make([]byte, MaxRecordBytes)
		copy(b, start)
		if value, end, ok := match(b, 0, key); ok && (!bytes.HasSuffix(b[:value], key) || end < value || end > len(b)) {
			t.Errorf("matched a value from %d to %d", value, end)
		}
	})
}

func TestCompactingFreesThePagesThatEvictionsThinned(t *testing.T) {
	h := NewHeap(true)
	table, random := newTable(h), rand.New(rand.NewPCG(1, 0))
	for n := range 100_000 {
		table.set(nil, nameOf(n), make([]byte, 100))
	}
	table.sweep(AnyClass, func(at Place) {
		if random.IntN(10) > 0 {
			table.Remove(nil, at)
		}
	})
	before := h.WasteBytes()
	if table.sweep(AnyClass, table.Compact); before < 5*h.UsedBytes() || h.WasteBytes() > h.UsedBytes()/16 {
		t.Errorf("beside %d bytes, waste went from %d to %d", h.UsedBytes(), before, h.WasteBytes())
	}
}

func TestAForgottenHeapGivesItsMemoryBack(t *testing.T) {
	const size = 32 << 20
	h := NewHeap(false)
	for range size / maxBlockBytes {
		h.Store(nil, appendRecord(nil, nameOf(0), make([]byte, MaxRecordBytes-100)))
	}
	before := ResidentBytes()
	if before < size {
		t.Fatalf("%d bytes are resident", before)
	}
	for runtime.KeepAlive(h); ResidentBytes() > before-size; ReleaseIdle(0) {
		runtime.GC()
	}
}

func TestPagesArePreparedForAGrowingHeap(t *testing.T) {
	ReleaseIdle(0)
	h := NewHeap(false)
	for range growingBytes/maxBlockBytes + 1 {
		h.Store(nil, appendRecord(nil, nameOf(0), make([]byte, MaxRecordBytes-100)))
	}
	for idle, preparing := 0, true; preparing; runtime.Gosched() {
		pool.Lock()
		idle, preparing = len(pool.idle), pool.preparing
		if pool.Unlock(); !preparing && idle < readyPages {
			t.Fatalf("%d pages are ready", idle)
		}
	}
}

func TestAMarkLastsUntilItIsTaken(t *testing.T) {
	table := newTable(NewHeap(true))
	table.Lock()
	table.set(nil, nameOf(0), nil)
	table.Unlock()
	var reader Reader
	table.Read(&reader)
	reader.Get(nameOf(0), true)
	table.set(nil, nameOf(0), make([]byte, 500))
	for _, want := range []bool{true, false} {
		if at, _ := table.Seek(nameOf(0)); table.Unmark(at) != want {
			t.Errorf("marked is not %v", want)
		}
	}
}

// BenchmarkTable has records of about 200 bytes, and takes random names in batches whose waits for memory overlap.
func BenchmarkTable(b *testing.B) {
	for _, records := range []int{1_000, 4_000_000} {
		table, cache, value := newTable(NewHeap(false)), new(BlockCache), make([]byte, 180)
		name := func(key []byte, n int) Name {
			key = binary.LittleEndian.AppendUint64(key[:0], uint64(n))
			return Name{Hash: xxhash.Sum64(key), Key: key}
		}
		table.Lock()
		for n := range records {
			table.set(cache, name(nil, n), value)
		}
		table.Unlock()
		var buf []byte
		uses := map[string]func(*Reader, Name){
			"read": func(r *Reader, name Name) {
				_, value := r.Get(name, true)
				if buf = append(buf[:0], value...); !r.Valid() {
					b.Fatal("not valid")
				}
			},
			"put": func(_ *Reader, name Name) {
				table.Lock()
				at, _ := table.Seek(name)
				buf = appendRecord(buf[:0], name, value)
				table.Put(cache, at, buf, 0)
				table.Unlock()
			},
		}
		for _, what := range []string{"read", "put"} {
			for _, size := range []int{1, 32} {
				b.Run(fmt.Sprintf("%d/%s/by%d", records, what, size), func(b *testing.B) {
					names, use := make([]Name, size), uses[what]
					var batch prefetch.Batch
					var reader Reader
					for range b.N / size {
						table.Read(&reader)
						for i := range names {
							names[i] = name(names[i].Key, rand.IntN(records))
							reader.ExpectPlace(&batch, names[i].Hash)
						}
						batch.Load()
						for _, name := range names {
							if ref := reader.ExpectRecord(&batch, name.Hash); ref != 0 {
								ref.ExpectRest(&batch, 1<<10)
							}
						}
						batch.Load()
						for _, name := range names {
							use(&reader, name)
						}
					}
				})
			}
		}
	}
}
