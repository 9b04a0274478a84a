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
	for name, c := range map[string]struct {
		change func(*start)
		want   provenance.Origin
	}{
		"after a reboot":                     {func(s *start) { s.instance++ }, provenance.Here},
		"in a new container on one boot":     {func(s *start) { s.cache = t.TempDir() }, provenance.Elsewhere},
		"without its roster, on one boot":    {func(s *start) { s.cache = os.DevNull }, provenance.Here},
		"on another machine":                 {func(s *start) { s.cache, s.instance = t.TempDir(), 9 }, provenance.Elsewhere},
		"after a reboot, without its roster": {func(s *start) { s.cache, s.instance = os.DevNull, 9 }, provenance.Elsewhere},
		"under another path":                 {func(s *start) { s.folder = filepath.Join(s.folder, "other") }, provenance.Elsewhere},
		"as a copy":                          {func(s *start) { s.files += 2 }, provenance.Elsewhere},
		"restored":                           {func(s *start) { s.files, s.founding = 5, founding.NewRestoredID(2<<20) }, provenance.Copy},
	} {
		if err := stampFolder(first.folder, own); err != nil { // as each case follows the first start
			t.Fatal(err)
		}
		next := first
		c.change(&next)
		table := open(next)
		if got := table.Locate(noted); got != c.want || table.Locate(table.Imprint()) != provenance.Here {
			t.Errorf("%s, its origin is %d, want %d; and %d once it has served there", name, got, c.want, table.Locate(table.Imprint()))
		}
	}
}

func TestAFolderWithoutAPlaceCountsOnlyOnceRestored(t *testing.T) {
	table := Private(1)
	table.SetImprint(3, 1)
	released := provenance.Imprint{Files: 3, Founding: 0xabcdef, Place: 2} // as v0.6.0 left it, with its count of visits
	for _, c := range []struct {
		of          founding.ID
		none, files provenance.Origin
	}{
		{founding.Inherited, provenance.Elsewhere, provenance.Elsewhere},
		{founding.NewID(1<<20, 5), provenance.Elsewhere, provenance.Elsewhere},
		{founding.NewID(1<<20, 7), provenance.Here, provenance.Copy},
		{founding.NewRestoredID(1 << 20), provenance.Copy, provenance.Copy},
	} {
		table.Bind(uint64(c.of))
		if none, files := table.Locate(provenance.Imprint{}), table.Locate(released); none != c.none || files != c.files {
			t.Errorf("under %v, the origins are %d and %d, want %d and %d", c.of, none, files, c.none, c.files)
		}
	}
}
