package marks

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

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
	for _, other := range []*Table{boot(folder, 8), boot(t.TempDir(), 7)} {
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

// expectWait notes a shift while the roster cannot be saved. That must end with the mend, and no sooner.
func expectWait(t *testing.T, table *Table, shift provenance.StartNumber, mend func() error) {
	t.Helper()
	saved := make(chan struct{})
	go func() {
		table.note(0, inShift(shift), 0)
		close(saved)
	}()
	early := false
	select {
	case <-saved:
		early = true
	case <-time.After(200 * time.Millisecond):
	}
	warns := table.Unnoted() && table.Stuck()
	if err := mend(); err != nil {
		t.Fatal(err)
	}
	if <-saved; early || !warns {
		t.Errorf("a write is acknowledged without a note: %t, and status warns: %t", early, warns)
	}
}

func TestAFolderNeverGetsAheadOfARosterThatVouchesForIt(t *testing.T) {
	folder, home := t.TempDir(), t.TempDir()
	boot := func(home string, writable bool) *Table {
		t.Setenv("HOME", home)
		t.Setenv("XDG_CACHE_HOME", home)
		roster, err := OpenRoster(folder, "node", 1, func(err error) { t.Error(err) })
		if (err == nil) != writable {
			t.Errorf("with the cache %q, the error is %v", home, err)
		}
		table := Private(1)
		table.SetRoster(roster)
		return table
	}
	for i, home := range []string{"", filepath.Join(folder, "home"), home} {
		table := boot(home, i == 2)
		if table.NextShift(0, 0) == 0 {
			t.Errorf("with the cache %q, a new folder takes no shift", home)
		}
		table.note(0, inShift(1<<60), 0)
		_ = table.Close()
	}

	// Permissions do not stop root, so a link takes the cache into the folder, where it may not be written either.
	cache, _ := notesFolder()
	inner := filepath.Join(folder, "cache")
	if err := errors.Join(os.Rename(cache, inner), os.Symlink(inner, cache)); err != nil {
		t.Fatal(err)
	}
	for _, mend := range []func(*Table) error{
		func(table *Table) error { table.GiveUp(); return nil },
		func(*Table) error { return errors.Join(os.Remove(cache), os.RemoveAll(inner)) },
	} {
		table := boot(home, false)
		if table.Supersedes(0, inShift(1<<60)) || !table.Supersedes(0, inShift(1<<60-1)) || table.NextShift(0, 0) <= 1<<60 {
			t.Errorf("a roster that cannot be saved misjudges folders by %+v", table.entry(0))
		}
		expectWait(t, table, 1<<61, func() error { return mend(table) })
		_ = table.Close()
	}
	table := boot(home, true)
	if _ = table.Close(); table.LastShift(0) != 1<<61 {
		t.Errorf("the mended roster has %+v", table.entry(0))
	}
}

// The cache's volume is unmounted, while the node runs or between two starts, and is back after a reboot.
func TestARosterThatWasOutOfSightVouchesForNoLaterFolder(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		folder, cache := t.TempDir(), t.TempDir()
		t.Setenv("HOME", cache)
		t.Setenv("XDG_CACHE_HOME", cache)
		start := func(boot uint64) *Table {
			roster, err := OpenRoster(folder, "node", boot, func(err error) { t.Error(err) })
			if err != nil {
				t.Fatal(err)
			}
			roster.close() // which only ends its mending
			table := Private(1)
			table.SetRoster(roster)
			return table
		}
		table := start(1)
		first := table.roster.ID
		table.note(0, inShift(5), 0)
		path, _ := notePath("rosters", folder, "node")
		own, _ := readStamp(folder)
		hidden := os.Rename(path, path+".hidden")
		if restarts {
			table = start(1)
		}
		table.note(0, inShift(6), 0)
		later := table.roster.ID
		if start(2).roster.ID != later {
			t.Error("the later roster does not vouch for the folder")
		}
		if err := errors.Join(hidden, os.Rename(path+".hidden", path)); err != nil {
			t.Fatal(err)
		}
		if id := start(3).roster.ID; id == later || start(4).roster.ID != id {
			t.Errorf("with a restart: %t, any snapshot since would pass, or the folder moves at every start", restarts)
		}
		if stampFolder(folder, own) != nil || start(5).roster.ID != first {
			t.Error("the roster no longer vouches for a folder that has served under no other")
		}
	}
}

// The cache's volume is unmounted, and is back while the node still runs.
func TestARosterThatIsBackInUseVouchesForItsFolder(t *testing.T) {
	folder, cache := t.TempDir(), t.TempDir()
	t.Setenv("HOME", cache)
	t.Setenv("XDG_CACHE_HOME", cache)
	start := func(boot uint64) *Table {
		roster, err := OpenRoster(folder, "node", boot, func(err error) { t.Error(err) })
		if err != nil {
			t.Fatal(err)
		}
		table := Private(1)
		table.SetRoster(roster)
		return table
	}
	table := start(1)
	first := table.roster.ID
	table.note(0, inShift(5), 0)
	path, _ := notePath("rosters", folder, "node")
	hidden := os.Rename(path, path+".hidden")
	table.note(0, inShift(6), 0)
	if err := errors.Join(hidden, os.Rename(path+".hidden", path), table.Close()); err != nil {
		t.Fatal(err)
	}
	table = start(2)
	if _ = table.Close(); table.roster.ID != first || table.LastShift(0) != 6 {
		t.Errorf("the roster has the id %x and the shift %d, not %x and 6", table.roster.ID, table.LastShift(0), first)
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
