package store

import (
	"archive/zip"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/lab/slow"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/once"
)

// A specimen is a store from stagedDisk, of this format or of format 4.
type specimen struct {
	format4  bool
	liveBank int
	copied   bool
}

var specimens = []specimen{{false, 0, true}, {false, 1, true}, {true, 0, false}, {true, 0, true}, {true, 1, true}}

func (s specimen) String() string {
	return fmt.Sprintf("format 4 %v, bank %d, copied %v", s.format4, s.liveBank, s.copied)
}

// A folder has the files of a volume, by name.
type folder map[string]string

func folderOf(disk vfs.FS, dir string) folder {
	files := folder{}
	for _, name := range filesIn(disk, dir, "*") {
		files[path.Base(name)] = contentOf(disk, name)
	}
	return files
}

func (f folder) disk() *vfs.MemFS {
	disk := vfs.NewMem()
	check(disk.MkdirAll(testVolume, folderMode))
	for name, data := range f {
		must(must(disk.Create(testVolume+"/"+name, vfs.WriteCategoryUnspecified)).Write([]byte(data)))
	}
	return disk
}

func (s specimen) files(life byte) (folder, content) {
	disk, want := stagedDisk(life, s.liveBank, s.copied)
	if !s.format4 {
		return folderOf(disk, testVolume), want
	}
	archive, files := must(zip.OpenReader("testdata/format4.zip")), folder{}
	defer func() { check(archive.Close()) }()
	for _, name := range must(fs.Glob(archive, fmt.Sprintf("%d-%d-%v/*", life, s.liveBank, s.copied))) {
		files[path.Base(name)] = string(must(fs.ReadFile(archive, name)))
	}
	return files, want
}

// spoilings returns what may become of a file, by description. Empty stands for missing.
func spoilings(name, data, other string) map[string]string {
	all := map[string]string{"cut": data[:len(data)/2]}
	// Format 4's tables often have the same size, and nothing tells those apart before their first start.
	if other != "" && other != data && (path.Ext(name) != lsm.TableSuffix || len(other) != len(data)) {
		all["from another store"] = other
	}
	for at := 0; at < len(data); at += 512 {
		end := min(at+512, len(data))
		all[fmt.Sprint("zeros at ", at)] = data[:at] + strings.Repeat("\x00", end-at) + data[end:]
	}
	flip := func(at int) {
		all[fmt.Sprint("a bit at ", at)] = data[:at] + string([]byte{data[at] ^ 1}) + data[at+1:]
	}
	for at := len(data) - lsm.FooterEndBytes; at >= 0; at -= max(len(data)/8, 30) {
		flip(at)
	}
	maps.DeleteFunc(all, func(_, spoiled string) bool { return spoiled == data })
	all["missing"] = ""
	return all
}

// readEveryWay returns the first failure of a copy, of lookups and of scans. It panics on a wrong answer.
func readEveryWay(sh *Bank, want content) (failed error) {
	judge := func(way string, right bool, err error) {
		if failed = cmp.Or(failed, err); err == nil && !right {
			panic("a wrong answer from " + way)
		}
	}
	copied, err := copyOf(sh)
	judge("a copy", maps.Equal(copied, want), err)
	var tx Tx
	for _, key := range slices.Sorted(maps.Keys(want)) {
		var got string
		err := sh.Read(&tx, slotOfKey([]byte(key)), func() {
			value := keptGet(&tx, Space(key[slotKeyBytes]), []byte(key[slotKeyBytes+1:]))
			got = string(value)
		})
		judge(fmt.Sprintf("a lookup of %q", key), got == want[key], err)
	}
	scannable := maps.Clone(want)
	maps.DeleteFunc(scannable, func(key, _ string) bool { return Space(key[slotKeyBytes]) == Outcomes })
	scanned, err := dump(sh)
	maps.DeleteFunc(scanned, func(key, _ string) bool { return Space(key[slotKeyBytes]) == Outcomes })
	judge("a scan", maps.Equal(scanned, scannable), err)
	return failed
}

func copyOf(sh *Bank) (content, error) {
	sn, all := sh.Snapshot(), content{}
	defer sn.Close()
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		effects, next, err := sn.Chunk(cursor, 1000)
		if cursor = next; err != nil {
			return nil, err
		}
		for slot, body, rest, ok := cutTransaction(effects); ok; slot, body, rest, ok = cutTransaction(rest) {
			for _, r := range records(body, 0) {
				all[contentKey(slot, r.space(), r.key())] = string(r.value())
			}
		}
	}
	return all, nil
}

// A turn is what a replica may do next with its banks. It returns the live one.
type turn struct {
	name string
	take func(sh *Bank, want content) *Bank
}

var (
	giveUp = turn{"giving up the copy", func(sh *Bank, _ content) *Bank {
		sh.Spare().Erase()
		return sh
	}}
	switchToStaged = turn{"a switch to the staged copy", func(sh *Bank, _ content) *Bank { return sh.Switch() }}
	switchToFresh  = turn{"a switch to a fresh copy", func(sh *Bank, want content) *Bank {
		sh.Spare().Erase()
		stageCopy(sh, want)
		check(sh.Freeze([]byte("meta")).Write())
		return sh.Switch()
	}}
)

func (s specimen) turns() []turn {
	if s.copied {
		return []turn{giveUp, switchToStaged, switchToFresh}
	}
	return []turn{giveUp, switchToFresh}
}

func openTestShard(disk vfs.FS) *Bank {
	s := must(Open(testDir, Options{FS: disk, MemoryBytes: 1 << 20}))
	s.Hurry()
	return openShard(s, testSlots)
}

func TestASpoiledFileGivesTheRightDataOrDamage(t *testing.T) {
	slow.SkipIfShort(t)
	for _, s := range specimens {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			sound, want := s.files(1)
			others, _ := s.files(0)
			for name, data := range sound {
				if s.format4 && strings.Contains(data, "id0 0") {
					delete(others, name) // nothing that format 4 has stored tells two such files of ONCE ids apart
				}
				all := spoilings(name, data, others[name])
				for i, how := range slices.Sorted(maps.Keys(all)) {
					spoiled, turns := all[how], s.turns()
					if strings.Contains(how, " at ") { // there are many, so they take turns
						turns = turns[i%len(turns):][:1]
					}
					files := maps.Clone(sound)
					if files[name] = spoiled; spoiled == "" {
						delete(files, name)
					}
					for _, next := range turns {
						if complaint := s.trySpoiled(files, want, next); complaint != nil {
							t.Errorf("%s, %s, and %s: %v", name, how, next.name, complaint)
						}
					}
				}
			}
		})
	}
}

func (s specimen) trySpoiled(files folder, want content, next turn) (complaint any) {
	defer func() { complaint = cmp.Or(complaint, recover()) }()
	disk := files.disk()
	sh := openTestShard(disk)
	defer func() { check(sh.store.Close()) }()
	if sh.Lost() {
		kept := folderOf(disk, testVolume+asideSuffix)
		for name, data := range files {
			if kept[name] != data {
				return name + " was not set aside as it was"
			}
		}
		return nil
	}
	sh = next.take(sh, want)
	if err := sh.Freeze([]byte("meta")).Write(); err != nil {
		return err
	}
	for range 2 {
		err := readEveryWay(sh, want)
		if err != nil && (!errors.Is(err, ErrDamaged) || sh.Damage() == nil) {
			return fmt.Sprint("a read met ", err, ", and the bank noted ", sh.Damage())
		}
		// What format 4 has left may take a second copy to go.
		if scrubAll(sh); next.name == switchToFresh.name && !s.format4 && cmp.Or(sh.Damage(), sh.Spare().Damage()) != nil {
			return fmt.Sprint("damage has outlived a sound copy: ", cmp.Or(sh.Damage(), sh.Spare().Damage()))
		}
		check(sh.store.Close())
		if sh = openTestShard(disk); sh.Lost() {
			return "the shard was lost after its checkpoint"
		}
	}
	return nil
}

func TestSoundCopiesEndDamageToTablesOfFormat4(t *testing.T) {
	s := specimen{true, 0, true}
	files, want := s.files(1)
	disk := files.disk()
	flipBit(disk, filesIn(disk, testVolume, "*.sst"), fmt.Sprint(1, 1, noise(305))[10:100])
	sh := openTestShard(disk)
	defer func() { check(sh.store.Close()) }()
	if scrubAll(sh); sh.Damage() == nil {
		t.Fatal("the scrub found nothing")
	}
	for range 3 {
		sh = switchToFresh.take(sh, want)
		check(sh.Freeze(nil).Write())
	}
	if scrubAll(sh); cmp.Or(readEveryWay(sh, want), sh.Damage(), sh.Spare().Damage()) != nil {
		t.Error(sh.Damage(), sh.Spare().Damage())
	}
}

func TestNoMergeMakesATableOfBothBanks(t *testing.T) {
	files, want := specimen{true, 0, true}.files(1)
	sh := openTestShard(files.disk())
	defer func() { check(sh.store.Close()) }()
	shared := func() bool { return must(sh.index().(*lsm.Pebble).Cuts(&lsm.Erasure{Span: lsm.SpanOfBanks(0, 0)})) }
	if stageCopy(sh, want); !shared() {
		t.Fatal("format 4 has no such table")
	}
	check(errors.Join(sh.Freeze(nil).Write(), sh.index().Compact(t.Context(), lsm.SpanOfBanks(0, 1))))
	if err := cmp.Or(readEveryWay(sh, want), readEveryWay(sh.Spare(), want)); err != nil || shared() {
		t.Error("after a merge:", shared(), err)
	}
}

func TestTheScrubFindsZerosThatLookLikePadding(t *testing.T) {
	disk, outcome := vfs.NewMem(), once.Outcome{RESP2: []byte("+OK")}
	sh := openTestShard(disk)
	defer func() { check(sh.store.Close()) }()
	for i := range 200 {
		check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, fmt.Append(nil, i), outcome.Append(nil))))
	}
	check(sh.Freeze(nil).Write())
	must(must(disk.OpenReadWrite(filesIn(disk, testVolume, "*.history")[0], "")).WriteAt(make([]byte, 512), 4096-512))
	if scrubAll(sh); sh.Damage() == nil {
		t.Error("the scrub found nothing")
	}
	if copied, err := copyOf(sh); !errors.Is(err, ErrDamaged) {
		t.Errorf("a copy has %d ids, %v", len(copied), err)
	}
}

func TestDamageIsRememberedUntilItIsGone(t *testing.T) {
	for _, text := range []string{fmt.Sprint(1, 2, noise(305))[10:100], noise(95)} { // in a table, and in history
		disk, want := stagedDisk(1, 0, false)
		sound := folderOf(disk, testVolume)
		flipBit(disk, filesIn(disk, testVolume, "*"), text)
		sh := openTestShard(disk)
		if readEveryWay(sh, want) == nil {
			t.Fatal("nothing was spoiled")
		}
		check(errors.Join(keptVolume{sh.volume}.SaveDamage(), sh.store.Close()))
		if sh = openTestShard(disk); sh.Damage() == nil {
			t.Fatal("a restart forgot the damage")
		}
		if sh.store.keeper.Scrub(sh.store.kept()); sh.Damage() == nil {
			t.Fatal("the scrub forgot the damage")
		}
		check(errors.Join(sh.Freeze(nil).Write(), sh.store.Close()))

		for name, data := range sound { // as if the disk had only failed for a while
			if strings.Contains(data, text) {
				must(must(disk.OpenReadWrite(testVolume+"/"+name, "")).WriteAt([]byte(data), 0))
			}
		}
		if sh = openTestShard(disk); sh.Damage() == nil {
			t.Fatal("a second restart forgot the damage")
		}
		reclaim(sh.store)
		check(errors.Join(sh.Damage(), readEveryWay(sh, want), sh.store.Close()))
	}
}

func TestDamageToAStagedCopyIsThatBanksAndOutlivesASwitch(t *testing.T) {
	disk, want := stagedDisk(1, 0, false)
	sh := openTestShard(disk)
	defer func() { check(sh.store.Close()) }()
	stageCopy(sh, content{contentKey(testSlots.First, Records, []byte("staged")): noise(999)})
	check(sh.Freeze(nil).Write())
	flipBit(disk, filesIn(disk, testVolume, "*.sst"), noise(999))
	if scrubAll(sh); cmp.Or(sh.Damage(), readEveryWay(sh, want)) != nil || sh.Spare().Damage() == nil {
		t.Fatalf("the live bank has %v, and the spare %v", sh.Damage(), sh.Spare().Damage())
	}
	if sh.Switch().Damage() == nil {
		t.Error("a switch forgot the damage")
	}
}

func TestASecondFolderThatIsSetAsideIsKeptToo(t *testing.T) {
	disk, _ := stagedDisk(1, 0, false)
	for _, value := range []string{noise(100), noise(101), noise(102)} {
		check(disk.Remove(filesIn(disk, testVolume, "MANIFEST*")[0]))
		sh := openTestShard(disk)
		check(sh.Apply(appendPut(nil, testSlots.First, Records, []byte("key"), []byte(value))))
		check(errors.Join(sh.Freeze(nil).Write(), sh.store.Close()))
	}
	for _, dir := range []string{"", "/later-1", "/later-2"} {
		if len(filesIn(disk, testVolume+asideSuffix+dir, "*.sst")) == 0 {
			t.Errorf("%q has no table", dir)
		}
	}
}

func TestAVolumeThatAppearsAfterTheStartIsNotWrittenTo(t *testing.T) {
	disk, want := stagedDisk(1, 0, false)
	check(disk.Rename(testVolume, "elsewhere"))
	sh := openTestShard(disk)
	check(disk.Rename("elsewhere", testVolume))
	if err := sh.Freeze(nil).Write(); err == nil {
		t.Error("a checkpoint was written")
	}
	check(sh.store.Close())
	sh = openTestShard(disk)
	check(errors.Join(readEveryWay(sh, want), sh.store.Close()))
}
