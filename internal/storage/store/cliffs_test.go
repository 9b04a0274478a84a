package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/lsm"
)

// countTableReads counts those that are made within a function of some name.
func countTableReads(fs vfs.FS, reads *atomic.Int64, within string) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, lsm.TableSuffix) && strings.Contains(string(debug.Stack()), within) {
			reads.Add(1)
		}
		return nil
	}))
}

func TestFootprintReadsNothing(t *testing.T) {
	var reads atomic.Int64
	s := must(Open(testDir, Options{FS: countTableReads(vfs.NewMem(), &reads, ").Footprint")}))
	defer func() { check(s.Close()) }()
	s.Hurry()
	sh := openShard(s, testSlots)
	for i, bank := range []*Bank{sh, sh, sh.Spare()} {
		check(bank.Apply(appendPut(nil, testSlots.First, Records, []byte{byte(i)}, []byte(noise(100_000+i)))))
		check(sh.Freeze(nil).Write())
	}
	if total, largest := s.Footprint(); reads.Load() > 0 || total/10_000 != 30 || largest/10_000 != 20 {
		t.Errorf("in %d reads, the store has %d bytes, and its largest bank %d", reads.Load(), total, largest)
	}
}

func TestAPassReadsALargeValueOnce(t *testing.T) {
	const layers = 4
	slots, disk := topology.SlotRange{End: 500}, vfs.NewMem()
	s := must(Open(testDir, Options{FS: disk}))
	s.Hurry()
	sh := openShard(s, slots)
	for slot := range slots.End {
		check(sh.Apply(appendPut(nil, slot, Records, []byte("small"), []byte("value"))))
	}
	for i := range layers {
		check(sh.Freeze(nil).Write())
		check(sh.Apply(appendPut(nil, slots.End-1, Records, []byte{byte(i)}, []byte(noise(1<<20+i)))))
	}
	want := digest(sh)
	check(errors.Join(sh.Freeze(nil).Write(), s.Close()))

	for name, read := range map[string]func(*Bank){
		"Preload": func(sh *Bank) { check(sh.Preload()) },
		"Digest": func(sh *Bank) {
			if digest(sh) != want {
				t.Error("the digest has changed")
			}
		},
	} {
		var reads atomic.Int64
		s := must(Open(testDir, Options{FS: countTableReads(disk, &reads, name), MemoryBytes: 1 << 20}))
		if read(openShard(s, slots)); reads.Load() == 0 || reads.Load() > 20*layers {
			t.Errorf("%s made %d reads", name, reads.Load())
		}
		check(s.Close())
	}
}

func TestSamplesAreEvenAndNeedNoDisk(t *testing.T) {
	const members, draws = 200, 40_000
	sh := openShard(NewMemoryWithCache(1<<20), testSlots)
	sh.SetWarm(true)
	for i := range members {
		for _, prefix := range []string{"ours", "theirs"} {
			key := fmt.Append(nil, prefix, i)
			check(sh.Apply(appendPut(nil, testSlots.First, Members, key, key)))
		}
	}
	check(sh.Freeze(nil).Write())
	var tx Tx
	sh.NewPending().Begin(&tx, testSlots.First)
	tx.StayInMemory()
	tx.Delete(Members, []byte("ours7"))
	seen, random := map[string]int{}, rand.New(rand.NewPCG(1, 1))
	for range draws {
		value, _ := tx.Sample([]byte("ours"), members, random.Uint64)
		seen[string(value)]++
	}
	check(tx.End())
	for i := range members {
		if n := seen[fmt.Sprint("ours", i)]; (i == 7) != (n == 0) || i != 7 && (n < draws/members/2 || n > 2*draws/members) {
			t.Errorf("member %d was drawn %d times", i, n)
		}
	}
	if len(seen) != members-1 {
		t.Errorf("%d different values were drawn", len(seen))
	}
}
