package store

import (
	"errors"
	"maps"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/once"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
	"github.com/homestead-db/homestead/internal/storage/worn"
)

func scrubAll(sh *Bank) {
	for from, more := (upkeep.Cursor{}), true; more; {
		from, more = sh.store.keeper.ScrubFrom(keptVolume{sh.volume}, from, new(int64(3000)))
	}
}

func TestAnUnreadableSectorOfAnyFileIsDamage(t *testing.T) {
	disk, want := filledDisk()
	s := must(Open(testDir, Options{FS: disk}))
	sh, outcome := openShard(s, testSlots), once.Outcome{RESP2: []byte(noise(9000))}
	check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, []byte("id"), outcome.Append(nil))))
	check(errors.Join(sh.Freeze([]byte("meta")).Write(), s.Close()))
	check(must(disk.Open(testVolume)).Sync()) // or the crash may bring back an obsolete file, which nothing reads
	disk = disk.CrashClone(vfs.CrashCloneCfg{})

	for _, name := range filesIn(disk, testVolume, "*") {
		for offset, size := 0, len(contentOf(disk, name)); offset < size; offset += worn.SectorBytes {
			s := must(Open(testDir, Options{FS: worn.FS(disk.CrashClone(vfs.CrashCloneCfg{}), name, int64(offset))}))
			s.Hurry()
			sh := openShard(s, testSlots)
			scrubAll(sh)
			if found := sh.Lost() || sh.Damage() != nil; !found && path.Ext(name) != "" && path.Base(name) != lsm.StagedTable {
				t.Errorf("%s, byte %d of %d: the scrub found nothing", name, offset, size)
			} else if got, err := dump(sh); !sh.Lost() && !errors.Is(err, ErrDamaged) && (err != nil || !maps.Equal(got, want)) {
				t.Errorf("%s, byte %d of %d: read %d keys, %v", name, offset, size, len(got), err)
			}
			reclaim(s)

			putMany(sh.Spare(), content{}, "d")
			sh = sh.Switch()
			check(sh.Freeze(nil).Write())
			if scrubAll(sh); sh.Damage() != nil {
				t.Errorf("%s, byte %d of %d: a sound copy has damage: %v", name, offset, size, sh.Damage())
			}
			check(s.Close())
		}
	}
}

func TestAnUnreadableSectorOfHistoryCostsOnlyItsValues(t *testing.T) {
	disk, want := filledDisk()
	peer := openShard(NewMemory(), testSlots)
	for _, label := range []string{"a", "b", "c"} {
		putMany(peer, content{}, label)
	}
	s := must(Open(testDir, Options{FS: worn.FS(disk, filesIn(disk, testVolume, "*.history")[0], 4*worn.SectorBytes)}))
	sh := openShard(s, testSlots)
	reclaim(s) // scrubs
	reclaim(s) // finds the keys
	wanted, possible := sh.Salvage()
	bytes := 0
	for _, key := range wanted {
		value := peer.Recall(key)
		if bytes += len(value); !sh.Supply(key, value) {
			t.Errorf("the value of %q was not taken", key)
		}
	}
	if !possible || bytes == 0 || bytes > 2*worn.SectorBytes {
		t.Fatalf("%d bytes are wanted, with damage %v", bytes, sh.Damage())
	}
	reclaim(s)
	check(errors.Join(sh.Damage(), s.Close()))
	if _, got, err := recovered(disk); err != nil || !maps.Equal(got, want) {
		t.Fatalf("recovered %d keys, %v", len(got), err)
	}
}

// If Pebble got to see the block, each of these would take minutes, and have another error.
func TestAFlippedBitInALargeBlockIsReportedWithoutASearch(t *testing.T) {
	disk, value := vfs.NewMem(), noise(8<<20)
	s := must(Open(testDir, Options{FS: disk}))
	s.Hurry()
	sh := openShard(s, testSlots)
	check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("large"), []byte(value))))
	check(errors.Join(sh.Freeze(nil).Write(), s.Close()))
	flipBit(disk, filesIn(disk, testVolume, "*.sst"), value[len(value)-100:])

	for name, meet := range map[string]func(*Bank){"a read": func(sh *Bank) { _, _ = dump(sh) }, "the scrub": scrubAll} {
		s := must(Open(testDir, Options{FS: disk}))
		sh := openShard(s, testSlots)
		if meet(sh); sh.Damage() == nil || !strings.Contains(sh.Damage().Error(), "the block at byte 0") {
			t.Errorf("%s found %v", name, sh.Damage())
		}
		check(s.Close())
	}
}

func TestScrubIsNotServedFromPebblesCache(t *testing.T) {
	disk, _ := filledDisk()
	s := must(Open(testDir, Options{FS: disk}))
	sh := openShard(s, testSlots)
	must(dump(sh))
	flipBit(disk, filesIn(disk, testVolume, "*.sst"), ("c" + noise(57*20))[:100])
	if scrubAll(sh); sh.Damage() == nil {
		t.Error("the scrub found nothing")
	}
	check(s.Close())
}
