package marks

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/base/logpos"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

func inShift(shift provenance.StartNumber) provenance.Progress {
	return provenance.Progress{Shift: shift}
}

// note is for progress that the folder has synced.
func (t *Table) note(shard topology.Shard, progress provenance.Progress, term logpos.Term) {
	t.NoteProgress(shard, progress, term)
	t.TakeProgress()()
}

func TestARosterOutlastsARebootAndIsOneFoldersAndFoundings(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	folder := t.TempDir()
	boot := func(folder string, founding uint64) *Table {
		roster, err := OpenRoster(folder, "node", 1, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		table := Private(4)
		table.SetRoster(roster)
		table.Bind(founding)
		return table
	}
	table, ahead := boot(folder, 7), provenance.StartNumber(1<<60)
	shift := table.NextShift(2, ahead)
	table.note(2, inShift(shift), 1<<63)
	_ = table.Close()

	table = boot(folder, 7)
	if shift <= ahead || table.LastShift(2) != shift || table.NextShift(2, 0) <= shift || table.LastShift(1) != 0 {
		t.Errorf("after shift %d, the last is %d, and the next %d", shift, table.LastShift(2), table.NextShift(2, 0))
	}
	if table.LastTerm(2) != 1<<63 || table.Supersedes(2, inShift(shift)) || !table.Supersedes(2, inShift(shift-1)) {
		t.Errorf("the last term is %v, or the wrong shift is superseded", table.LastTerm(2))
	}
	for _, other := range []*Table{boot(folder, 8), boot(filepath.Join(folder, "other"), 7)} {
		if other.LastShift(2) != 0 {
			t.Error("the shift counts against another cluster's folder")
		}
		_ = other.Close()
	}
	_ = table.Close()
}

// No table is closed before the next boot, as the power fails.
func TestARosterHasAllThatWasSyncedAndNoMore(t *testing.T) {
	cache, folder := t.TempDir(), t.TempDir()
	t.Setenv("HOME", cache)
	t.Setenv("XDG_CACHE_HOME", cache)
	boot := func() *Table {
		roster, err := OpenRoster(folder, "node", 1, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		roster.close() // which only ends its mending
		table := Private(topology.Slots)
		table.SetRoster(roster)
		table.Bind(math.MaxUint64)
		return table
	}
	path, _ := notePath("rosters", folder, "node")
	if err := writeNote(path, []byte("roster 2a\nfounding ffffffffffffffff, shard 0, shift 5\nfounding ffffffffffffffff, shard 1, shift 6\n")); err != nil {
		t.Fatal(err)
	}
	const shard = topology.Slots - 1 // so that its record is the longest
	at := func(index logpos.Index) provenance.Progress {
		return provenance.Progress{Shift: math.MaxInt64, Last: logpos.Point{Term: math.MaxUint64, Index: 1<<63 + index}}
	}
	for index := logpos.Index(2); index < 8; index += 2 {
		table := boot()
		if index == 6 && os.RemoveAll(filepath.Dir(path)) != nil {
			t.Fatal("the cache cannot be cleared")
		}
		table.NoteProgress(shard, at(index), math.MaxUint64)
		save := table.TakeProgress()
		table.NoteProgress(shard, at(index+1), 0)
		save()
		if table = boot(); !table.Supersedes(shard, at(index-1)) || table.Supersedes(shard, at(index)) {
			t.Errorf("after a sync up to %d, the roster has %+v", index, table.entry(shard))
		}
		if table.roster.ID != 0x2a || table.LastShift(0) != 5 || table.LastShift(1) != 6 {
			t.Errorf("v0.7.0's roster has become %x, with %+v", table.roster.ID, table.roster.entries)
		}
	}
}

func TestAFolderThatServedUnnotedIsAheadOfTheRoster(t *testing.T) {
	folder, home := t.TempDir(), t.TempDir()
	serve := func(home string, own provenance.StartNumber) (last, next provenance.StartNumber, err error) {
		t.Setenv("HOME", home)
		t.Setenv("XDG_CACHE_HOME", home)
		roster, err := OpenRoster(folder, "node", 1, func(err error) { t.Error(err) })
		table := Private(1)
		defer func() { _ = table.Close() }()
		table.SetRoster(roster)
		if last, next = table.LastShift(0), table.NextShift(0, own); next != 0 {
			table.note(0, inShift(next), 0)
		}
		return last, next, err
	}
	if _, shift, err := serve("", 0); err == nil || shift == 0 {
		t.Errorf("without a cache, a new folder takes shift %d: %v", shift, err)
	}

	// Permissions do not stop root, so a link takes the cache into the folder, where it may not be written either.
	_, noted, err := serve(home, 1<<60)
	cache, _ := notesFolder()
	inner := filepath.Join(folder, "cache")
	if err := errors.Join(err, os.Rename(cache, inner), os.Symlink(inner, cache)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if last, shift, err := serve(home, 0); err == nil || last != noted || shift <= noted {
			t.Errorf("after shift %d, the last is %d, and a new folder takes %d: %v", noted, last, shift, err)
		}
	}

	// Any snapshot since is ahead of such a roster too, so only a mark can speak for the folder.
	roster, _ := OpenRoster(folder, "node", 1, func(err error) { t.Error(err) })
	table := Private(1)
	defer func() { _ = table.Close() }()
	if table.SetRoster(roster); !table.Supersedes(0, inShift(noted+1)) {
		t.Error("after a reboot, a roster that cannot be saved lets a folder pass")
	}
	if !table.Unnoted() {
		t.Error("status would not warn of it")
	}
	if table.Store(0, provenance.AckWatermark{Trust: provenance.Unbroken}); table.Supersedes(0, inShift(noted+1)) {
		t.Error("it blames a folder although the machine has not rebooted")
	}
}

func TestMarksVouchOnlyForTheFolderThatLeftThem(t *testing.T) {
	table := Private(1)
	for _, start := range []struct {
		imprint uint64
		want    provenance.Trust
	}{{3, provenance.Broken}, {3, provenance.Unbroken}, {5, provenance.Rebooted}} {
		table.SetImprint(start.imprint, 0)
		table.Tie(nil, func([]byte) {})([]byte{})
		if mark, _ := table.Load(0); mark.Trust != start.want {
			t.Errorf("with imprint %d, the trust is %d, and not %d", start.imprint, mark.Trust, start.want)
		}
		table.Store(0, provenance.AckWatermark{Trust: provenance.Unbroken})
	}
}
