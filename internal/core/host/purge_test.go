package host

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A purgedDisk is as far with a purge as a test says.
type purgedDisk struct {
	Disk
	done bool
}

func (d *purgedDisk) Purge() uint32 { return 9 }
func (d *purgedDisk) Purged() bool  { return d.done }

func TestAPurgeNeitherShrinksTheLogsBudgetNorCountsACarryAsDone(t *testing.T) {
	s, err := store.Open("store", store.Options{FS: vfs.NewMem()})
	if err != nil || s.LogDebt().Incur() != nil {
		t.Fatal(err)
	}
	defer func() { _ = s.Close() }()
	disk, now := new(purgedDisk), time.Second
	l := sharedLog{cfg: Config{Store: s, Logger: slog.New(slog.DiscardHandler)}, disk: disk}
	after := func(d time.Duration) cell.Horizon {
		now += d
		return l.purge(cell.Horizon{Budget: 2}, 1, now)
	}
	after(0)
	if h := after(purgePatience + time.Second); h != (cell.Horizon{Budget: 2, Hurry: 9, Recent: 9, Purge: 9}) {
		t.Errorf("once its patience has run out, the horizon is %+v", h)
	}
	l.purging.noteCarry()
	disk.done = true
	if after(time.Second); s.PurgesDue() != 1 {
		t.Error("the purge counts as done, although old entries were carried past it")
	}
	if after(time.Second); s.PurgesDue() != 0 {
		t.Error("the next purge does not count")
	}
}
