package openfiles

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSharesStayWithinTheLimit(t *testing.T) {
	for _, l := range []Limit{2048, 4096, 20_000, 32_768, 1 << 20} {
		if sum := Tables() + l.own() + l.Handshakes() + l.HTTP() + l.Overflow() + l.Clients(500) + 500; sum != int(l) {
			t.Errorf("the shares of %d add up to %d", l, sum)
		}
	}
	if clients := Limit(32_768).Clients(2000); clients < 20_000 {
		t.Errorf("the limit that the manual advises has room for %d clients", clients)
	}
	if Limit(1024).Check(12, 300) != nil || Limit(1024).Check(1000, 0) == nil || Limit(1024).Check(12, 500) == nil {
		t.Error("1,024 files must do for 12 nodes, and not for 1,000, nor for data that takes half")
	}
}

func TestOpeningWaitsForAFile(t *testing.T) {
	tries := 0
	fs := Patient(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if tries++; tries%3 != 0 {
			return syscall.EMFILE
		}
		return nil
	})))
	_, created := fs.Create("file", vfs.WriteCategoryUnspecified)
	_, read := fs.Open("file")
	_, written := fs.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
	_, synced := fs.OpenDir("")
	_, listed := fs.List("")
	if err := errors.Join(created, read, written, synced, listed); err != nil {
		t.Error(err)
	}
	if _, err := fs.Open("absent"); err == nil || tries != 18 {
		t.Errorf("an absent file gave %v, after %d tries in all", err, tries)
	}
}

func TestALobbyEvictsTheOldest(t *testing.T) {
	var lobby Lobby
	var evicted []int
	enter := func(room, id int) func() { return lobby.Enter(room, func() { evicted = append(evicted, id) }) }
	first, second := enter(3, 1), enter(3, 2)
	enter(3, 3)
	second()
	enter(3, 4)
	enter(3, 5)
	first() // too late to make room
	enter(2, 6)
	if !slices.Equal(evicted, []int{1, 3, 4}) {
		t.Errorf("it evicted %v", evicted)
	}
}
