package store

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/once"
)

var otherSlots = topology.SlotRange{First: 100, End: 101}

// filledDisk returns a closed store that has tables, merged and not, and history files.
func filledDisk() (*vfs.MemFS, content) {
	disk := vfs.NewCrashableMem()
	s := must(Open(testDir, Options{FS: disk, FileBytes: 32 << 10}))
	sh, other, want := openShard(s, testSlots), openShard(s, otherSlots), content{}
	for _, label := range []string{"a", "b", "c"} {
		if label == "c" {
			reclaim(s)
		}
		putMany(sh, want, label)
		check(sh.Freeze([]byte("meta")).Write())
	}
	check(other.Apply(appendPut(nil, otherSlots.First, History, []byte("key"), []byte("value"))))
	check(errors.Join(other.Freeze(nil).Write(), s.Close()))
	// The system gets round to writing the witness, which the store never syncs.
	for _, path := range []string{testVolume, testVolume + "/" + witnessFile} {
		check(must(disk.Open(path)).Sync())
	}
	return disk, want
}

func filesIn(disk vfs.FS, dir, pattern string) (paths []string) {
	for _, name := range must(disk.List(dir)) {
		if must(path.Match(pattern, name)) {
			paths = append(paths, dir+"/"+name)
		}
	}
	slices.Sort(paths)
	return paths
}

// contentOf is empty for a table that Pebble has deleted since it was listed.
func contentOf(disk vfs.FS, path string) string {
	file, err := disk.Open(path)
	if errors.Is(err, os.ErrNotExist) && strings.HasSuffix(path, lsm.TableSuffix) {
		return ""
	}
	return string(must(io.ReadAll(must(file, err))))
}

// flipBit changes a bit of the first file that has some text, where it has it.
func flipBit(disk vfs.FS, paths []string, text string) {
	for _, path := range paths {
		if at := strings.Index(contentOf(disk, path), text); at >= 0 {
			check(spoilFile(disk, path, int64(at), 1))
			return
		}
	}
	panic("no file has the text")
}

func TestDamagedShardGoesOnTakingWrites(t *testing.T) {
	for pattern, length := range map[string]int{"*.sst": 57 * 20, "*.history": 58 * 20} {
		disk, want := filledDisk()
		flipBit(disk, filesIn(disk, testVolume, pattern), ("c" + noise(length))[:100])
		s := must(Open(testDir, Options{FS: disk}))
		s.Hurry()
		sh, other := openShard(s, testSlots), openShard(s, otherSlots)
		for range 2 * lsm.MergeDepth { // like a follower, which only its upkeep makes read
			deleteSome(sh, want, "a")
			putMany(sh, want, "a")
			check(sh.Freeze([]byte("meta")).Write())
		}
		reclaim(s)
		if _, err := dump(sh); !errors.Is(err, ErrDamaged) || sh.Damage() == nil || other.Damage() != nil {
			t.Fatalf("%s: read %v, with damage %v, and in the other shard %v", pattern, err, sh.Damage(), other.Damage())
		}

		clear(want)
		putMany(sh.Spare(), want, "d")
		sh = sh.Switch()
		check(errors.Join(sh.Damage(), sh.Freeze([]byte("meta")).Write(), s.Close()))
		if _, got, err := recovered(disk); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%s: after a switch, recovered %d keys, %v", pattern, len(got), err)
		}
	}
}

func TestLostOrTruncatedFileIsDamageToOneShard(t *testing.T) {
	disk, _ := filledDisk()
	for _, path := range slices.Concat(filesIn(disk, testVolume, "*.sst"), filesIn(disk, testVolume, "*.history"), filesIn(disk, testVolume, "MANIFEST*")) {
		for _, truncate := range []bool{false, true} {
			fs, data := disk.CrashClone(vfs.CrashCloneCfg{}), contentOf(disk, path)
			check(fs.Remove(path))
			if truncate {
				must(must(fs.Create(path, vfs.WriteCategoryUnspecified)).Write([]byte(data[:len(data)/2])))
			}
			if _, _, err := recovered(fs); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s, truncated %v: %v", path, truncate, err)
			}
			s := must(Open(testDir, Options{FS: fs}))
			if all := must(dump(openShard(s, otherSlots))); len(all) != 1 {
				t.Errorf("%s, truncated %v: the other shard has %d keys", path, truncate, len(all))
			}
			check(s.Close())
		}
	}
}

func TestShardWithADamagedManifestIsLostUntilACopyIsSaved(t *testing.T) {
	disk, _ := filledDisk()
	for _, path := range filesIn(disk, testVolume, "MANIFEST*") {
		check(spoilFile(disk, path, int64(len(contentOf(disk, path))-2), 0xff))
	}
	for start, lost := range []bool{true, true, false} {
		s := must(Open(testDir, Options{FS: disk}))
		sh := openShard(s, testSlots)
		if sh.Lost() != lost || len(must(dump(sh))) > 0 || must(exists(disk, testVolume+asideSuffix)) != lost {
			t.Fatalf("at start %d, lost is %v", start, sh.Lost())
		}
		if start == 1 {
			sh.Found()
		}
		check(errors.Join(sh.Freeze(nil).Write(), s.Close()))
	}
}

func TestFlippedBitIsNeverServed(t *testing.T) {
	disk, want := filledDisk()
	random, noticed := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	for _, name := range filesIn(disk, testVolume, "*") {
		for trial, size := 0, len(contentOf(disk, name)); trial < 12 && size > 0; trial++ {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			at := []int{random.IntN(size), size - 1 - random.IntN(min(size, 900))}[trial%2]
			check(spoilFile(fs, name, int64(at), 1<<random.IntN(8)))
			if meta, got, err := recovered(fs); errors.Is(err, ErrDamaged) {
				noticed[path.Ext(name)]++
			} else if err != nil || meta != "meta" || !maps.Equal(got, want) {
				t.Errorf("%s, byte %d of %d: recovered meta %q with %d keys, %v", name, at, size, meta, len(got), err)
			}
		}
	}
	if noticed[".sst"] == 0 || noticed[".history"] == 0 || noticed[""] == 0 {
		t.Fatalf("damage was noticed in only %v", noticed)
	}
}

func TestForfeitBankNeverSaysThatAKeyIsAbsent(t *testing.T) {
	s := NewMemory()
	sh := openShard(s, testSlots)
	putMany(sh, content{}, "a")
	sh.Erase()
	sh.Forfeit()
	check(sh.Freeze(nil).Write())
	for _, sh := range []*Bank{sh, openShard(s.Reopen(), testSlots)} {
		_ = sh.Preload() // which must not make it seem complete
		var tx Tx
		for _, space := range []Space{Records, History, Outcomes} {
			if err := sh.Read(&tx, testSlots.First, func() { tx.Get(space, []byte("any")) }); !errors.Is(err, ErrDamaged) {
				t.Errorf("a read in space %d gave %v", space, err)
			}
		}
		if _, _, err := sh.Snapshot().Chunk(nil, 100); !errors.Is(err, ErrDamaged) || sh.Damage() == nil {
			t.Errorf("a snapshot gave %v", err)
		}
		if sh.Erase(); sh.Damage() != nil {
			t.Error("an erased bank is still forfeit")
		}
	}
}

func TestScrubFindsDamageInEitherTier(t *testing.T) {
	for pattern, length := range map[string]int{"*.sst": 57 * 20, "*.history": 58 * 20, "": 0} {
		disk, _ := filledDisk()
		if pattern != "" {
			flipBit(disk, filesIn(disk, testVolume, pattern), ("c" + noise(length))[:100])
		}
		s := must(Open(testDir, Options{FS: disk}))
		sh := openShard(s, testSlots)
		scrubAll(sh)
		if (sh.Damage() != nil) != (pattern != "") {
			t.Errorf("with a flipped bit in %q, the damage is %v", pattern, sh.Damage())
		}
		check(s.Close())
	}
}

func TestHistoryFileIsSalvagedWithAnotherReplicasValues(t *testing.T) {
	for name, spoil := range map[string]func(disk vfs.FS, path string){
		"a bit": func(disk vfs.FS, path string) { check(spoilFile(disk, path, 5000, 1)) },
		"a block": func(disk vfs.FS, path string) {
			must(must(disk.OpenReadWrite(path, "")).WriteAt(make([]byte, 4096), 4096))
		},
		"a file": func(disk vfs.FS, path string) { check(disk.Remove(path)) },
	} {
		disk, want := filledDisk()
		peer := openShard(NewMemory(), testSlots)
		for _, label := range []string{"a", "b", "c"} {
			putMany(peer, content{}, label)
		}
		spoil(disk, filesIn(disk, testVolume, "*.history")[0])
		s := must(Open(testDir, Options{FS: disk}))
		sh := openShard(s, testSlots)
		reclaim(s) // scrubs
		reclaim(s) // finds the keys
		wanted, possible := sh.Salvage()
		if !possible || len(wanted) == 0 || name == "a bit" && len(wanted) > 1 || sh.Damage() == nil {
			t.Fatalf("%s: %d values are wanted, with damage %v", name, len(wanted), sh.Damage())
		}
		for _, key := range wanted {
			if value := peer.Recall(key); sh.Supply(key, append(slices.Clip(value), 0)) || !sh.Supply(key, value) {
				t.Fatalf("%s: took another value for %q, or not the right one", name, key)
			}
		}
		reclaim(s)
		check(errors.Join(sh.Damage(), s.Close()))
		if _, got, err := recovered(disk); err != nil || !maps.Equal(got, want) {
			t.Fatalf("%s: recovered %d keys, %v", name, len(got), err)
		}
	}
}

func TestScrubFindsDamagedOutcomesWhichNoSalvageCanMend(t *testing.T) {
	disk, outcome := vfs.NewMem(), once.Outcome{RESP2: []byte(noise(100))}
	s := must(Open(testDir, Options{FS: disk}))
	sh := openShard(s, testSlots)
	check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, []byte("id"), outcome.Append(nil))))
	check(sh.Freeze(nil).Write())
	flipBit(disk, filesIn(disk, testVolume, "*.history"), noise(100))
	reclaim(s)
	if _, possible := sh.Salvage(); sh.Damage() == nil || possible {
		t.Errorf("the damage is %v; to be salvaged: %v", sh.Damage(), possible)
	}
	check(s.Close())
}

// An erasure has Pebble read the index of every table that it cuts, and a checkpoint that fails on
// one costs the whole folder.
func TestNoDamagedTableKeepsACopyFromBeingStaged(t *testing.T) {
	disk, _ := filledDisk()
	for _, path := range filesIn(disk, testVolume, "*.sst") {
		for size, back := len(contentOf(disk, path)), 1; back < 1500; back += 100 {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			check(spoilFile(fs, path, int64(size-back), 1))
			s := must(Open(testDir, Options{FS: fs}))
			s.Hurry()
			sh := openShard(s, testSlots)
			sh.Spare().Erase()
			putMany(sh.Spare(), content{}, "d")
			if back%200 > 100 { // a copy that is small enough needs no checkpoint before the switch
				sh = sh.Switch()
			}
			if err := errors.Join(sh.Freeze(nil).Write(), s.Close()); err != nil {
				t.Fatalf("%s, %d bytes from its end: %v", path, back, err)
			}
		}
	}
}
