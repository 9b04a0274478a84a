package marks

import (
	"testing"

	"github.com/homestead-db/homestead/internal/core/group"
)

func TestAVisitLastsUntilTheNodeStaysOnAnotherFolder(t *testing.T) {
	newMachine := func() {
		t.Setenv("XDG_CACHE_HOME", t.TempDir())
		t.Setenv("HOME", t.TempDir())
	}
	arrive := func(node string, folder uint64) group.MountNumber {
		v, stay := Arrive(node, folder)
		if err := stay(); err != nil {
			t.Fatal(err)
		}
		return v
	}
	newMachine()
	first := arrive("west-1", 1)
	arrive("west-2", 2)
	Arrive("west-1", 3) // and only wait there
	if again := arrive("west-1", 1); again != first {
		t.Errorf("a restart turned %v into %v", first, again)
	}
	arrive("west-1", 3)
	if back := arrive("west-1", 1); back != (group.MountNumber{Machine: first.Machine, Count: first.Count + 2}) {
		t.Errorf("a return turned %v into %v", first, back)
	}
	if newMachine(); arrive("west-1", 1).Machine == first.Machine {
		t.Error("another machine passes for the first")
	}
}
