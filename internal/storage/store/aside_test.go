package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/once"
)

// Each damage is to the first thing of its kind that a copy reads.
func TestDamageCostsDataThatIsSetAsideOnlyWhatItTouches(t *testing.T) {
	readable := func(sh *Bank, want content) (n int) {
		var tx Tx
		for key, value := range want {
			var right bool
			if sh.Read(&tx, slotOfKey([]byte(key)), func() {
				got := keptGet(&tx, Space(key[slotKeyBytes]), []byte(key[slotKeyBytes+1:]))
				right = string(got) == value
			}) == nil && right {
				n++
			}
		}
		return n
	}
	for _, text := range []string{fmt.Sprint(1, 2, noise(305))[10:100], noise(95)} { // in a table, and in history
		disk, want := stagedDisk(1, 0, true)
		flipBit(disk, filesIn(disk, testVolume, "*"), text)
		sh := openTestShard(disk)
		before, quarantine := readable(sh, want), sh.Quarantine([]byte("meta"))
		if before == 0 || before == len(want) {
			t.Fatalf("%d of %d keys can be read", before, len(want))
		}
		frozen := sh.Switch().Freeze(nil)
		check(errors.Join(quarantine.Write(), frozen.Write()))
		reclaim(sh.store)
		dir := sh.store.GivenUp()[0] + "/" + volumeName(testSlots.First)
		check(sh.store.Close())

		most := 0
		for _, kept := range []string{dir, dir + ".as-saved"} {
			if there, _ := exists(disk, kept); there {
				sh = openTestShard(folderOf(disk, kept).disk())
				most = max(most, readable(sh, want))
				check(sh.store.Close())
			}
		}
		if most < before {
			t.Errorf("%d keys could be read, and %d are set aside", before, most)
		}
	}
}

// setAsideDamaged spoils a text in the shard's files, and returns what the copy that is set aside then has.
func setAsideDamaged(disk *vfs.MemFS, text string) content {
	flipBit(disk, filesIn(disk, testVolume, "*"), text)
	return setAside(disk)
}

func setAside(disk *vfs.MemFS) content {
	sh := openSetAside(disk)
	defer func() { check(sh.store.Close()) }()
	return must(dump(sh))
}

// openSetAside has a shard set its data aside, and opens that copy.
func openSetAside(disk *vfs.MemFS) *Bank {
	sh := openTestShard(disk)
	check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("unsaved"), []byte("yes"))))
	check(sh.Quarantine([]byte("meta")).Write())
	dir := sh.store.GivenUp()[0] + "/" + volumeName(testSlots.First)
	check(sh.store.Close())
	return openTestShard(folderOf(disk, dir).disk())
}

func scrambled(space Space, i int) string {
	value := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{byte(space), byte(i), byte(i >> 8)}).Read(value) // never fails
	return string(value)
}

// diskOfTables has a checkpoint for each list of keys, in Records and in History.
func diskOfTables(tables ...[]int) (*vfs.MemFS, content) {
	disk, want := vfs.NewMem(), content{}
	sh := openTestShard(disk)
	for _, keys := range tables {
		for _, i := range keys {
			for _, space := range []Space{Records, History} {
				key := fmt.Appendf(nil, "\x00\x00\x00\x00{u}%04d", i)
				check(sh.Apply(appendPut(nil, testSlots.First, space, key, []byte(scrambled(space, i)))))
				want[contentKey(testSlots.First, space, key)] = scrambled(space, i)
			}
		}
		check(sh.Freeze([]byte("meta")).Write())
	}
	check(sh.store.Close())
	want[contentKey(testSlots.First, Records, []byte("unsaved"))] = "yes"
	return disk, want
}

func upTo(n int) (all []int) {
	for i := range n {
		all = append(all, i)
	}
	return all
}

func TestTheCopyThatIsSetAsideGoesOnBehindDamage(t *testing.T) {
	slow.SkipIfShort(t)
	for space, mostLost := range map[Space]int{Records: lsm.BlockBytes/200 + 1, History: 1} {
		for _, spoiled := range []int{0, 500, 999} {
			disk, want := diskOfTables(upTo(1000))
			got := setAsideDamaged(disk, scrambled(space, spoiled)[50:70])
			lost := 0
			for key := range want { // a table's last block of Records has pointers too
				if _, kept := got[key]; !kept && (space == History || Space(key[slotKeyBytes]) == space) {
					lost++
				}
			}
			if lost < 1 || lost > mostLost {
				t.Errorf("damage to key %d of space %d costs %d keys", spoiled, space, lost)
			}
			for key, value := range got {
				if want[key] != value {
					t.Errorf("%q is wrong", key)
				}
			}
		}
	}
}

func TestADamagedBlockCostsTheCopyThatIsSetAsideNoOtherTablesKeys(t *testing.T) {
	// The block has 2 keys of Records, and 2 pointers. A filter cannot rule out every other key of a long range.
	for last, mostLost := range map[int]int{100: 4, 9999: 200} {
		disk, want := diskOfTables(upTo(last)[1:], []int{0, last}, nil) // nothing opens without the last one's stamp
		got := setAsideDamaged(disk, scrambled(Records, last)[50:70])
		if lost := len(want) - len(got); lost > mostLost {
			t.Fatalf("a block of 4 keys costs %d", lost)
		}
		sh := openTestShard(disk)
		for key, value := range want {
			if kept, ok := got[key]; ok && kept != value {
				t.Errorf("%q is wrong", key)
			} else if !ok && sh.get([]byte(key), func([]byte) {}) == nil {
				t.Errorf("%q can be read, and is left out", key)
			}
		}
		check(sh.store.Close())
	}
}

// layeredDisk has several checkpoints that put, patch, delete and drop the same keys. Some have been merged.
func layeredDisk(t *testing.T, random *rand.Rand) (*vfs.MemFS, content) {
	disk := vfs.NewMem()
	sh := openTestShard(disk)
	for layer := range 2 + random.IntN(4) {
		for range 1 << random.IntN(9) {
			var tx Tx
			pending, space := sh.NewPending(), []Space{Records, Members, History}[random.IntN(3)]
			key := fmt.Appendf(nil, "\x00\x00\x00\x00{u}%03d", random.IntN(100))
			pending.Begin(&tx, testSlots.First+topology.Slot(random.IntN(2)))
			switch old, ok := tx.Get(space, key); {
			case ok && random.IntN(4) == 0:
				tx.Delete(space, key)
			case ok && space == Members && random.IntN(8) == 0:
				tx.DropMembers(key[:len(key)-1])
			case ok && random.IntN(2) == 0:
				tx.Put(space, key, fmt.Append(slices.Clone(old), random.Uint32()))
			default:
				tx.Put(space, key, []byte(scrambled(space, random.IntN(1<<16))))
			}
			effects := pending.Commit(&tx, 1, nil)
			check(errors.Join(tx.End(), sh.Apply(effects)))
			if random.IntN(2) == 0 {
				sh.Forget(testSlots.First, func() bool { return true }) // so that patches reach the tables
			}
		}
		if check(sh.Freeze([]byte("meta")).Write()); layer == 1 && random.IntN(2) == 0 {
			check(sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1)))
		}
	}
	want := must(dump(sh))
	check(sh.store.Close())
	want[contentKey(testSlots.First, Records, []byte("unsaved"))] = "yes"
	return disk, want
}

func TestTheCopyThatIsSetAsideHasWhatCanBeReadAndNothingOld(t *testing.T) {
	slow.SkipIfShort(t)
	partial := 0
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, want := layeredDisk(t, random)
		tables := slices.Sorted(slices.Values(filesIn(disk, testVolume, "*"+lsm.TableSuffix)))
		file := must(disk.OpenReadWrite(tables[random.IntN(len(tables))], ""))
		must(file.WriteAt([]byte("spoil"), random.Int64N(must(file.Stat()).Size()-5)))
		check(file.Close())

		sh, readable := openTestShard(disk), content{}
		if sh.Lost() { // its last checkpoint cannot be read
			check(sh.store.Close())
			continue
		}
		for key := range want {
			var tx Tx
			var value []byte
			if sh.Read(&tx, slotOfKey([]byte(key)), func() {
				value = keptGet(&tx, Space(key[slotKeyBytes]), []byte(key[slotKeyBytes+1:]))
			}) == nil && value != nil {
				readable[key] = string(value)
			}
		}
		check(sh.store.Close())
		got := setAside(disk)
		if len(got) < len(want) {
			partial++
		}
		for key, value := range got {
			if want[key] != value {
				t.Fatalf("seed %d: %q is old", seed, key)
			}
		}
		for key := range readable {
			if _, kept := got[key]; !kept {
				t.Fatalf("seed %d: %q could be read, and is left out", seed, key)
			}
		}
	}
	if partial < 3 {
		t.Errorf("only %d copies met damage", partial)
	}
}

// The tables are checkpoints or merged, and small or with two levels of index. Each but the last has some block of its index erased.
func TestADamagedIndexCostsTheCopyThatIsSetAsideNoKeys(t *testing.T) {
	slow.SkipIfShort(t)
	kinds := map[string]bool{}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, want := layeredDisk(t, random)
		if seed < 2 {
			disk, want = diskOfTables(upTo(40_000), upTo(10))
		}
		sh := openTestShard(disk)
		if seed == 0 { // no merge starts before a checkpoint
			check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1))))
		}
		tables := filesIn(disk, testVolume, "*"+lsm.TableSuffix)
		check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.store.Close()))
		for _, name := range filesIn(disk, testVolume, "*"+lsm.TableSuffix) {
			if !slices.Contains(tables, name) {
				continue
			}
			table := must(sstable.NewReader(t.Context(), must(sstable.NewSimpleReadable(must(disk.Open(name)))), sstable.ReaderOptions{}))
			layout := must(table.Layout())
			kinds[fmt.Sprint(layout.Format, len(layout.Index) > 1)], kinds[fmt.Sprint("drops ", layout.RangeDel.Length > 0)] = true, true
			index, file := layout.Index[random.IntN(len(layout.Index))], must(disk.OpenReadWrite(name, ""))
			must(file.WriteAt(make([]byte, index.Length), int64(index.Offset)))
			check(errors.Join(table.Close(), file.Close()))
		}
		if got := setAside(disk); !maps.Equal(got, want) {
			t.Errorf("seed %d: the copy has %d keys of %d, or other values", seed, len(got), len(want))
		}
	}
	if len(kinds) < 6 {
		t.Errorf("the only kinds of table were %v", kinds)
	}
}

func TestADamagedOutcomeCostsTheCopyThatIsSetAsideNoOthers(t *testing.T) {
	const ids = 100
	disk, _ := diskOfTables(upTo(1))
	sh := openTestShard(disk)
	for i := range ids {
		outcome := once.Outcome{Deadline: 1 << 50, RESP2: []byte(scrambled(Outcomes, i))}
		check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, fmt.Append(nil, i), outcome.Append(nil))))
	}
	check(errors.Join(sh.Freeze([]byte("meta")).Write(), sh.store.Close()))
	flipBit(disk, filesIn(disk, testVolume, "*"), scrambled(Outcomes, ids/2)[50:70])
	sh, kept := openSetAside(disk), 0
	for i := range ids {
		var tx Tx
		var value []byte
		if sh.Read(&tx, testSlots.First, func() { value = keptGet(&tx, Outcomes, fmt.Append(nil, i)) }) == nil && value != nil {
			kept++
		}
	}
	check(sh.store.Close())
	if kept != ids-1 {
		t.Errorf("it has %d of %d", kept, ids)
	}
}
