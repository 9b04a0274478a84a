package marks

import (
	"slices"
	"testing"
)

func TestAddressesAreKeptForOneFolderOnOneMachine(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	folder := t.TempDir()
	expect := func(folder, listed string, want ...string) {
		t.Helper()
		if got, err := NoteAddresses(folder, "node", []string{listed}); err != nil || !slices.Equal(got, want) {
			t.Errorf("given %s, it knows %v (%v)", listed, got, err)
		}
	}
	expect(folder, "old:1", "old:1")
	expect(folder, "new:1", "new:1", "old:1")
	expect(t.TempDir(), "spare:1", "spare:1")
}
