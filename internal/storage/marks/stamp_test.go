package marks

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A machine has one node's note, and its folder.
type machine struct {
	*testing.T
	folder, note string
}

func newMachine(t *testing.T) machine {
	cache, folder := t.TempDir(), t.TempDir()
	t.Setenv("HOME", cache)
	t.Setenv("XDG_CACHE_HOME", cache)
	note, _ := notePath("rosters", folder, "node")
	return machine{t, folder, note}
}

func (m machine) must(errs ...error) {
	m.Helper()
	if err := errors.Join(errs...); err != nil {
		m.Fatal(err)
	}
}

// begin gives the folder a note with the id 1, as a new one's is random.
func (m machine) begin() machine {
	m.runV070(1)
	m.run(1)
	return m
}

// run returns the id under which the folder serves, in some boot.
func (m machine) run(id uint64) uint64 {
	m.Helper()
	roster, err := OpenRoster(m.folder, "node", id, func(err error) { m.Error(err) })
	m.must(err)
	roster.close()
	return roster.ID
}

// runV070 is run for that release, which saves only the lines that it can read.
func (m machine) runV070(id uint64) uint64 {
	saved, _ := os.ReadFile(m.note)
	_, _ = fmt.Sscanf(string(saved), "roster %x\n", &id)
	content := fmt.Appendf(nil, "roster %x\n", id)
	for line := range strings.Lines(string(saved)) {
		const layout = "founding %x, shard %d, shift %d\n"
		var e entry
		if _, err := fmt.Sscanf(line, layout, &e.founding, &e.shard, &e.progress.Shift); err == nil {
			content = fmt.Appendf(content, layout, e.founding, e.shard, e.progress.Shift)
		}
	}
	m.must(writeNote(m.note, content))
	return id
}

// away has the folder serve in some boot while its note is out of sight, and no other can be saved.
func (m machine) away(id uint64) {
	cache := os.Getenv("HOME")
	m.cacheIn("")
	roster, _ := OpenRoster(m.folder, "node", id, func(error) {})
	roster.close()
	m.cacheIn(cache)
}

func (m machine) cacheIn(dir string) {
	m.Setenv("HOME", dir)
	m.Setenv("XDG_CACHE_HOME", dir)
}

func TestAFolderThatHasReturnedKeepsItsPlaceUnderV070(t *testing.T) {
	m := newMachine(t).begin()
	for range 8 { // as a mask is random
		m.away(1)
		id := m.run(3)
		if earlier, again := m.runV070(4), m.run(5); earlier != id || again != id {
			t.Fatalf("the id %x becomes %x under v0.7.0, and then %x", id, earlier, again)
		}
	}
}

func TestANoteOfV070ThatWasOutOfSightVouchesForNoLaterFolder(t *testing.T) {
	m := newMachine(t)
	if m.runV070(1); m.run(2) != 1 {
		t.Error("an upgrade counts as a move")
	}
	m = newMachine(t)
	m.runV070(1)
	if m.away(1); m.run(2) == 1 {
		t.Error("any snapshot since the upgrade would pass")
	}
}

// The other machine has a note of v0.7.0's making, or one that this release has left.
func TestAFolderThatHasMovedUnderV070KeepsItsPlaceAtTheNextUpgrade(t *testing.T) {
	for _, known := range []bool{false, true} {
		m := newMachine(t)
		if known {
			m.run(2)
			m.must(os.Rename(m.note, m.note+".other"))
		}
		m.run(1)
		m.away(1)
		m.run(1)
		if m.must(os.Remove(m.note)); known {
			m.must(os.Rename(m.note+".other", m.note))
		}
		if earlier, id, again := m.runV070(2), m.run(3), m.run(4); id != earlier || again != earlier {
			t.Errorf("the id %x of v0.7.0 becomes %x, and then %x", earlier, id, again)
		}
	}
}

func TestADamagedStampShowsNothingOfANote(t *testing.T) {
	m := newMachine(t).begin()
	m.away(1)
	m.must(os.WriteFile(filepath.Join(m.folder, stampFile), make([]byte, 64), 0o600))
	if id := m.run(2); id == 1 || m.run(3) != id {
		t.Error("any snapshot since would pass, or the folder moves at every start")
	}
}

// The note is out of sight, and a new one can be written or not. A folder in the stamp's place fails its save, as a full disk does.
func TestNoWriteIsTakenUntilTheFolderHasItsStamp(t *testing.T) {
	for _, cache := range []string{t.TempDir(), ""} {
		m := newMachine(t)
		m.run(1)
		m.cacheIn(cache)
		path := filepath.Join(m.folder, stampFile)
		m.must(os.Remove(path), os.Mkdir(path, 0o700))
		roster, _ := OpenRoster(m.folder, "node", 1, func(error) {})
		table := Private(1)
		table.SetRoster(roster)
		expectWait(t, table, 5, func() error { return os.Remove(path) })
		m.must(table.Close())
	}
}
