package marks

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// A notedMachine has a roster of three shards, each in shift 1.
type notedMachine struct {
	*testing.T
	folder string
	table  *Table
}

func newNotedMachine(t *testing.T) *notedMachine {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	m := &notedMachine{T: t, folder: t.TempDir()}
	m.table = m.boot()
	for shard := range topology.Shard(3) {
		m.table.note(shard, inShift(1), 1)
	}
	return m
}

func (m *notedMachine) boot() *Table {
	roster, err := OpenRoster(m.folder, "node", 1, func(err error) { m.Error(err) })
	if err != nil {
		m.Fatal(err)
	}
	roster.close() // which only ends its mending
	table := Private(4)
	table.SetRoster(roster)
	return table
}

// sync writes a log, which may be read-only, and then a patch.
func (m *notedMachine) sync(writable bool, then *directio.Patch) error {
	w, err := directio.NewWriter()
	if err != nil {
		m.Fatal(err)
	}
	defer w.Close()
	path := filepath.Join(m.TempDir(), "log")
	log, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil && !writable {
		_ = log.Close()
		log, err = vfs.Default.Open(path)
	}
	if err != nil {
		m.Fatal(err)
	}
	defer func() { _ = log.Close() }()
	w.Begin(log, []byte("entry"), 0, nil, then)
	for fd, _ := w.Signal(); ; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
		if ended, err := w.End(); ended {
			return err
		}
	}
}

func (m *notedMachine) expectShifts(table *Table, want [3]provenance.StartNumber) {
	m.Helper()
	if got := [...]provenance.StartNumber{table.LastShift(0), table.LastShift(1), table.LastShift(2)}; got != want {
		m.Errorf("the shifts are %v, and not %v", got, want)
	}
}

func TestTheLogsThreadSavesTheRoster(t *testing.T) {
	m := newNotedMachine(t)
	m.table.NoteProgress(2, inShift(5), 1)
	m.table.NoteProgress(0, inShift(4), 1)
	m.table.NoteProgress(2, inShift(3), 7)
	m.table.TakeProgress()
	m.table.NoteProgress(1, inShift(9), 1) // which is for the next sync
	if err := m.sync(true, m.table.PrepareSave()); err != nil || !m.table.ConfirmSave() {
		t.Fatalf("the save is not confirmed, after a sync with the error %v", err)
	}
	m.expectShifts(m.table, [...]provenance.StartNumber{4, 1, 5})
	m.expectShifts(m.boot(), [...]provenance.StartNumber{4, 1, 5})
	m.table.roster.file.mend()
	if rebooted := m.boot(); rebooted.LastShift(2) != 5 || rebooted.LastTerm(2) != 7 {
		t.Errorf("a rewrite leaves %+v", rebooted.entry(2))
	}
}

func TestNothingIsSavedAheadOfTheLog(t *testing.T) {
	m := newNotedMachine(t)
	m.table.NoteProgress(1, inShift(2), 1)
	m.table.TakeProgress()
	patch := m.table.PrepareSave()
	m.table.roster.file.mend()
	if m.sync(false, patch) == nil || m.table.ConfirmSave() {
		t.Error("the sync has succeeded, or the save")
	}
	m.expectShifts(m.boot(), [...]provenance.StartNumber{1, 1, 1})
}

func TestAPatchThatTheFileMayLackIsNoSave(t *testing.T) {
	for _, mishap := range []string{"deleted before", "rewritten after", "locked after"} {
		t.Run(mishap, func(t *testing.T) {
			m := newNotedMachine(t)
			f := m.table.roster.file
			m.table.NoteProgress(1, inShift(2), 1)
			save, patch := m.table.TakeProgress(), m.table.PrepareSave()
			if strings.HasPrefix(mishap, "deleted") && os.Remove(f.path) != nil {
				t.Fatal("the note cannot be deleted")
			}
			if err := m.sync(true, patch); err != nil {
				t.Fatal(err)
			}
			if strings.HasPrefix(mishap, "rewritten") {
				f.mend()
			}
			locked := strings.HasPrefix(mishap, "locked") && f.mu.TryLock()
			if m.table.ConfirmSave() {
				t.Error("the save is confirmed")
			}
			if locked {
				f.mu.Unlock()
			}
			save()
			m.expectShifts(m.boot(), [...]provenance.StartNumber{1, 2, 1})
		})
	}
}

func TestANewEntryIsNotSavedByAPatch(t *testing.T) {
	m := newNotedMachine(t)
	m.table.NoteProgress(0, inShift(2), 1)
	m.table.NoteProgress(3, inShift(2), 1)
	if m.table.TakeProgress(); m.table.PrepareSave() != nil {
		t.Error("the header would not count the entry")
	}
}
