package store

import (
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/storage/filecopy"
	"github.com/homestead-db/homestead/internal/storage/once"
)

// copyFiles stages a copy until between returns false, and returns the bytes of files that it took.
func copyFiles(from, to *Bank, chunkBytes int, between func(fileBytes int) bool) (fileBytes int, err error) {
	held, _ := to.Inbox().Held()
	source := from.Snapshot().AsFiles(held)
	defer source.Close()
	to.Erase()
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 && between(fileBytes) {
		var chunk []byte
		if chunk, cursor, err = source.Chunk(cursor, chunkBytes); err != nil {
			return fileBytes, err
		} else if kind, body := filecopy.Cut(chunk); kind == filecopy.Bytes {
			fileBytes += len(body)
		}
		check(to.Stage(chunk))
		clear(chunk)
	}
	return fileBytes, nil
}

func toTheEnd(int) bool { return true }

// switchToCopy returns the new live bank.
func switchToCopy(live *Bank) *Bank {
	for !live.Spare().Staged() {
		check(live.Freeze(nil).Write())
	}
	live = live.Switch()
	check(live.Freeze(nil).Write())
	return live
}

func (m *model) replaceByFileCopy() {
	spare := m.shard.Spare()
	must(copyFiles(m.shard, spare, 1+m.random.IntN(4000), func(int) bool {
		if m.random.IntN(8) == 0 {
			m.advanceCheckpoint()
		}
		return true
	}))
	for !spare.Staged() {
		m.advanceCheckpoint()
	}
	check(spare.Damage())
	m.shard = m.shard.Switch()
	m.unapplied, m.pending = nil, m.shard.NewPending()
}

// openCopying opens a store of small files.
func openCopying(t *testing.T, disk vfs.FS) *Bank {
	s := must(Open(testDir, Options{FS: disk, FileBytes: memoryFileBytes}))
	s.Hurry()
	t.Cleanup(func() { check(s.Close()) })
	return openShard(s, testSlots)
}

// stock saves orders that compress, in many files, and leaves some more in memory.
func stock(sh *Bank, label string) {
	const orders = 2000
	for i := range orders {
		check(sh.Apply(appendPut(nil, testSlots.First, History, fmt.Append(nil, label, i), fmt.Append(nil, i, noise(300), noise(100+i%500)))))
		check(sh.Apply(appendPut(nil, testSlots.First, Outcomes, fmt.Append(nil, label, i), (&once.Outcome{Deadline: 1 << 40, RESP2: []byte(label)}).Append(nil))))
		if i == orders*9/10 {
			check(sh.Freeze(nil).Write())
		}
	}
}

func expectSame(t *testing.T, got, want *Bank) {
	t.Helper()
	if !maps.Equal(must(dump(got)), must(dump(want))) || digest(got) != digest(want) || got.Damage() != nil {
		t.Fatalf("the copy differs, and its damage is %v", got.Damage())
	}
	var tx Tx
	for _, id := range []string{"old0", "old1999"} {
		check(got.Read(&tx, testSlots.First, func() {
			if _, found := tx.Get(Outcomes, []byte(id)); !found && tx.Err() == nil {
				t.Errorf("the copy has forgotten the id %s", id)
			}
		}))
	}
}

func TestACopyByFilesResumesAfterBothEndsRestart(t *testing.T) {
	sourceDisk, disk := vfs.NewCrashableMem(), vfs.NewCrashableMem()
	source, live := openCopying(t, sourceDisk), openCopying(t, disk)
	stock(source, "old")
	all := int(source.files.Load().Bytes())
	must(copyFiles(source, live.Spare(), 4<<10, func(fileBytes int) bool { return fileBytes < all*3/4 }))
	check(live.Freeze(nil).Write())
	check(source.Freeze(nil).Write())

	source = openCopying(t, sourceDisk.CrashClone(vfs.CrashCloneCfg{}))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	live = openCopying(t, disk)
	if again := must(copyFiles(source, live.Spare(), 4<<10, toTheEnd)); again > all/2 {
		t.Errorf("after three quarters of %d bytes, the rest took %d", all, again)
	}
	live = switchToCopy(live)
	check(live.Inbox().Clear())
	if left := filesIn(disk, live.dir, "*.copied"); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
	expectSame(t, live, source)
	expectSame(t, openCopying(t, disk.CrashClone(vfs.CrashCloneCfg{})), source)
}

// The disk's reserve goes by that count, and a copy that overran it filled the disk for good.
func TestACopysChunksCountAsUnsavedUntilTheyAreWritten(t *testing.T) {
	source, live := openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem())
	stock(source, "old")
	half := source.files.Load().Bytes() / 2
	must(copyFiles(source, live.Spare(), 4<<10, func(fileBytes int) bool { return int64(fileBytes) < half }))
	queued := live.DirtyBytes()
	before := live.store.Stats().DirtyBytes
	checkpoint := live.Freeze(nil)
	during := live.store.Stats().DirtyBytes
	check(checkpoint.Write())
	if after := live.store.Stats().DirtyBytes; queued == 0 || before < queued || during < queued || after != 0 {
		t.Errorf("%d bytes counted as %d, as %d during their checkpoint, and then as %d", queued, before, during, after)
	}
}

func TestAnotherSourcesFilesGiveWay(t *testing.T) {
	first, second, live := openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem())
	stock(first, "new")
	stock(second, "old")
	check(second.Freeze(nil).Write())
	must(copyFiles(first, live.Spare(), 4<<10, toTheEnd))
	check(live.Freeze(nil).Write())
	must(copyFiles(second, live.Spare(), 4<<10, toTheEnd))
	expectSame(t, switchToCopy(live), second)
	if held, _ := live.Inbox().Held(); len(held) != len(second.files.Load().Files()) {
		t.Errorf("the inbox has %d files, for a copy of %d", len(held), len(second.files.Load().Files()))
	}
}

func TestADamagedFileIsNotCopied(t *testing.T) {
	disk := vfs.NewMem()
	source, live := openCopying(t, disk), openCopying(t, vfs.NewMem())
	stock(source, "old")
	check(spoilFile(disk, source.files.Load().Files()[2].Path(), 100, 1))
	if _, err := copyFiles(source, live.Spare(), 4<<10, toTheEnd); !errors.Is(err, ErrDamaged) || source.Damage() == nil {
		t.Errorf("the copy ended with %v, and its source has noted %v", err, source.Damage())
	}
}

func TestAFileThatLeavesTheInboxIsDamageToTheCopy(t *testing.T) {
	source, live := openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem())
	stock(source, "old")
	cleared := false
	must(copyFiles(source, live.Spare(), 4<<10, func(fileBytes int) bool {
		if !cleared && fileBytes > 40<<10 {
			check(live.Freeze(nil).Write())
			check(live.Inbox().Clear())
			cleared = true
		}
		return true
	}))
	if check(live.Freeze(nil).Write()); live.Spare().Damage() == nil {
		t.Error("the copy passes for whole")
	}
}

func TestABanksOldFiltersDoNotHideTheMembersOfACopy(t *testing.T) {
	first, source := openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem())
	member := []byte("some set:member")
	first.noteAbsentMember(testSlots.First, member)
	check(source.Apply(appendPut(nil, testSlots.First, Members, member, nil)))
	live := first.Switch()
	must(copyFiles(source, first, 4<<10, toTheEnd))
	var tx Tx
	var found bool
	if check(switchToCopy(live).Read(&tx, testSlots.First, func() { _, found = tx.Get(Members, member) })); !found {
		t.Error("the member is absent")
	}
}

// The source's last file grew twice to the same extent, and the first was taken for the second.
func TestACopyResumesFromASourceWithAnOldDisk(t *testing.T) {
	disk := vfs.NewCrashableMem()
	source, live := openCopying(t, disk), openCopying(t, vfs.NewMem())
	save := func(key, value string) {
		check(source.Apply(appendPut(nil, testSlots.First, History, []byte(key), []byte(value))))
		check(source.Freeze(nil).Write())
	}
	save("first order", "sent")
	old := disk.CrashClone(vfs.CrashCloneCfg{})
	save("second order", "open")
	must(copyFiles(source, live.Spare(), 4<<10, toTheEnd))
	check(live.Freeze(nil).Write())

	source = openCopying(t, old)
	save("second order", "paid")
	must(copyFiles(source, live.Spare(), 4<<10, toTheEnd))
	if got, err := dump(switchToCopy(live)); err != nil || !maps.Equal(got, must(dump(source))) {
		t.Errorf("the copy has %q, with %v", got, err)
	}
}

// Only the receiver noticed, so it copied the same source for ever.
func TestASourceNotesAPointerToNoFile(t *testing.T) {
	source, live := openCopying(t, vfs.NewMem()), openCopying(t, vfs.NewMem())
	stock(source, "old")
	source.saved.banks[source.bank].forget(source.files.Load().Files()[1].Number)
	source.dropFiles()
	if _, err := copyFiles(source, live.Spare(), 4<<10, toTheEnd); !errors.Is(err, ErrDamaged) || source.Damage() == nil {
		t.Errorf("the copy ended with %v, and its source has noted %v", err, source.Damage())
	}
}
