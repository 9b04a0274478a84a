package marks

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/storage/provenance"
)

func TestAnImprintOutlastsUseAndNoCopyHasIt(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	imprint := func(folder string) uint64 {
		imprint, err := ImprintOf(folder)
		must(err)
		return imprint
	}
	folder, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	first := imprint(folder)
	must(os.WriteFile(filepath.Join(folder, "file"), nil, 0o600))
	must(os.Chmod(folder, 0o750))
	if imprint(folder) != first {
		t.Error("use has changed the imprint")
	}
	must(os.Rename(folder, moved))
	must(os.CopyFS(folder, os.DirFS(moved)))
	if imprint(folder) == first {
		t.Error("a copy in its original's place has its imprint")
	}
}

func TestMarksFollowTheirNodeToAnotherFolder(t *testing.T) {
	own, later, broken := example, example, provenance.AckWatermark{}
	own.Trust = provenance.Rebooted
	later.Last.Index++
	demoted := later
	demoted.Trust = provenance.Rebooted
	for name, c := range map[string]struct {
		address    string
		left, want provenance.AckWatermark
		running    bool
	}{
		"that served there":     {"here", later, demoted, false},
		"that only waited":      {"here", broken, own, false},
		"of another cluster":    {"spare", later, own, false},
		"that is still running": {"here", later, own, true},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := t.TempDir(), t.TempDir()
			t.Cleanup(func() { _, _ = Forget(first), Forget(second) })
			start := func(folder, address string) *Table {
				table, err := Open(folder, first, 4)
				if err == nil {
					err = table.Inherit(folder, first, address)
				}
				if err != nil {
					t.Fatal(err)
				}
				return table
			}
			table := start(first, "here")
			table.Store(2, own)
			_ = table.Close()
			other := start(second, c.address)
			if other.Store(2, c.left); c.running {
				defer func() { _ = other.Close() }()
			} else {
				_ = other.Close()
			}
			for _, want := range []provenance.AckWatermark{c.want, own} { // it inherits only once
				table = start(first, "here")
				if mark, _ := table.Load(2); mark != want {
					t.Errorf("the mark is %+v, and not %+v", mark, want)
				}
				table.Store(2, own)
				_ = table.Close()
			}
		})
	}
}
