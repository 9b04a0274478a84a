package marks

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

func TestAFolderCountsOnlyWhereItLastServed(t *testing.T) {
	type start struct {
		cache, folder   string
		files, instance uint64
		founding        founding.ID
	}
	first := start{t.TempDir(), t.TempDir(), 3, 1, founding.NewID(1<<20, 5)}
	open := func(s start) *Table {
		t.Setenv("HOME", s.cache)
		t.Setenv("XDG_CACHE_HOME", s.cache)
		roster, _ := OpenRoster(s.folder, "node", s.instance, func(err error) { t.Error(err) }) // which some starts cannot save
		place, err := PlaceOf(s.folder, roster)
		if err != nil {
			t.Fatal(err)
		}
		table := Private(1)
		t.Cleanup(func() { _ = table.Close() })
		table.SetRoster(roster)
		table.SetImprint(s.files, place)
		table.Bind(uint64(s.founding))
		return table
	}
	noted := open(first).Imprint()
	own, _ := readStamp(first.folder)
	released := provenance.Imprint{Files: first.files, Founding: 0xabcdef, Place: 2} // as v0.6.0 left it, with its count of visits
	for name, c := range map[string]struct {
		change        func(*start)
		want, upgrade provenance.Origin
	}{
		"after a reboot":                     {func(s *start) { s.instance++ }, provenance.Here, provenance.Here},
		"in a new container on one boot":     {func(s *start) { s.cache = t.TempDir() }, provenance.Here, provenance.Here},
		"on another machine":                 {func(s *start) { s.cache, s.instance = t.TempDir(), 9 }, provenance.Elsewhere, provenance.Here},
		"after a reboot, without its roster": {func(s *start) { s.cache, s.instance = os.DevNull, 9 }, provenance.Elsewhere, provenance.Here},
		"under another path":                 {func(s *start) { s.folder = filepath.Join(s.folder, "other") }, provenance.Elsewhere, provenance.Here},
		"as a copy":                          {func(s *start) { s.files += 2 }, provenance.Elsewhere, provenance.Copy},
		"restored":                           {func(s *start) { s.files, s.founding = 5, founding.NewID(2<<20, 6) }, provenance.Copy, provenance.Copy},
	} {
		if err := stampFolder(first.folder, own); err != nil { // as each case follows the first start
			t.Fatal(err)
		}
		next := first
		c.change(&next)
		table := open(next)
		if got, upgrade := table.Locate(noted), table.Locate(released); got != c.want || upgrade != c.upgrade {
			t.Errorf("%s, its origin is %d, and that of a folder of v0.6.0 %d; want %d and %d", name, got, upgrade, c.want, c.upgrade)
		}
		if table.Locate(provenance.Imprint{}) != provenance.Here || table.Locate(table.Imprint()) != provenance.Here {
			t.Errorf("%s, a folder that has noted nothing, or has since served there, is not at home", name)
		}
	}
}
