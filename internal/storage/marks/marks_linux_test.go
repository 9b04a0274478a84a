package marks

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

var example = provenance.AckWatermark{Trust: provenance.Unbroken, Term: 1 << 50, Last: group.Point{Term: 1 << 49, Index: 7}}

// marked returns a folder whose node has stored a mark for shard 2, and stopped.
func marked(t *testing.T) (folder string) {
	folder = filepath.Join(t.TempDir(), "node")
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = Forget(folder) })
	table := open(t, folder, "a")
	table.Store(2, example)
	_ = table.Close()
	return folder
}

func open(t *testing.T, folder, identity string) *Table {
	table, err := Open(folder, identity, 3)
	if err != nil {
		t.Fatal(err)
	}
	table.release = sync.OnceValue(table.release)
	t.Cleanup(func() { _ = table.Close() })
	return table
}

func TestAMarkOutlivesItsTable(t *testing.T) {
	table := open(t, marked(t), "a")
	if mark, found := table.Load(2); !found || mark != example {
		t.Errorf("the mark is %+v (found: %v)", mark, found)
	}
	if _, found := table.Load(1); found {
		t.Error("another shard has a mark")
	}
}

func TestMarksStopVouchingOnceTheirNodeStartsInAnotherFolder(t *testing.T) {
	for node, want := range map[string]provenance.Trust{"a": provenance.Rebooted, "b": provenance.Unbroken} {
		first, second := marked(t), t.TempDir()
		t.Cleanup(func() { _ = Forget(second) })
		table := open(t, first, "a")
		table.Tie(nil, nil)
		table.Store(2, example)
		_ = table.Close()

		_ = open(t, second, node).Close()
		table = open(t, first, "a")
		table.Tie(nil, nil)
		if mark, _ := table.Load(2); mark.Trust != want {
			t.Errorf("after a start of %s in another folder, a's mark is %+v", node, mark)
		}
	}
}

func TestMarksVouchOnlyBesideTheirTiedFile(t *testing.T) {
	const first, second = "first", "second"
	for name, c := range map[string]struct {
		found  string
		killed bool // while it saved the second version
		want   provenance.Trust
	}{
		"as it was left":            {second, false, provenance.Unbroken},
		"missing":                   {"", false, provenance.Rebooted},
		"damaged":                   {"sdcond", false, provenance.Rebooted},
		"old, or never replaced":    {first, false, provenance.Rebooted},
		"killed before it was kept": {first, true, provenance.Unbroken},
		"killed once it was kept":   {second, true, provenance.Unbroken},
	} {
		t.Run(name, func(t *testing.T) {
			folder := marked(t)
			table := open(t, folder, "a")
			var midway []byte
			save := table.Tie([]byte(first), func([]byte) { midway = slices.Clone(table.sums) })
			table.Bind(9)
			table.Store(2, example)
			if save([]byte(second)); c.killed {
				copy(table.sums, midway)
			}
			_ = table.Close()

			table, want := open(t, folder, "a"), example
			table.Tie([]byte(c.found), nil)
			table.Bind(9)
			want.Trust = c.want
			if mark, _ := table.Load(2); mark != want {
				t.Errorf("the mark is %+v", mark)
			}
			if _, found := table.Load(1); found {
				t.Error("another shard has a mark")
			}
		})
	}
}

func TestAnInstanceLastsAsLongAsItsMarks(t *testing.T) {
	folder := marked(t)
	first := open(t, folder, "a")
	if _, err := Open(folder, "a", 3); err == nil {
		t.Error("two processes have the table at once")
	}
	_ = first.Close()
	if restarted := open(t, folder, "a"); restarted.Instance != first.Instance {
		t.Error("a restart changed the instance")
	}
	if err := Forget(folder); err != nil || open(t, folder, "a").Instance == first.Instance {
		t.Errorf("a reboot kept the instance (%v)", err)
	}
}

func TestAGapInTheClocksVoidsTheMarks(t *testing.T) {
	folder, booted := marked(t), bootDate()
	var instance uint64
	for _, step := range []struct {
		gap  time.Duration
		kept bool
	}{{0, true}, {100 * time.Millisecond, true}, {-time.Hour, true}, {time.Minute, false}, {0, true}} {
		booted += step.gap
		table, err := openAsOf(booted, folder, "a", 3)
		if err != nil {
			t.Fatal(err)
		}
		if _, found := table.Load(2); found != step.kept || instance != 0 && (table.Instance == instance) != step.kept {
			t.Errorf("after a gap of %v, the mark is found: %v, and the instance is the same: %v", step.gap, found, table.Instance == instance)
		}
		instance = table.Instance
		table.Store(2, example)
		_ = table.Close()
	}
}

// The kernel may free a killed process's memory only after its parent has heard of its end.
func TestAMappingThatLingersDoesNotKeepTheNextProcessOut(t *testing.T) {
	const mayMove = 1 // with an old size of zero, mremap maps the same pages again
	folder, pageBytes := marked(t), uintptr(os.Getpagesize())
	first := open(t, folder, "a")
	page := uintptr(unsafe.Pointer(&first.slots[0])) &^ (pageBytes - 1)
	lingering, _, errno := syscall.Syscall6(syscall.SYS_MREMAP, page, 0, pageBytes, mayMove, 0, 0)
	if errno != 0 {
		t.Fatal(errno)
	}
	defer func() { _, _, _ = syscall.Syscall(syscall.SYS_MUNMAP, lingering, pageBytes, 0) }()
	_ = first.Close()
	if mark, found := open(t, folder, "a").Load(2); !found || mark != example {
		t.Errorf("the mark is %+v (found: %v)", mark, found)
	}
}

func TestNoMarkIsFound(t *testing.T) {
	for name, reopen := range map[string]func(t *testing.T, folder string) *Table{
		"by another node": func(t *testing.T, folder string) *Table { return open(t, folder, "b") },
		"after a reboot": func(t *testing.T, folder string) *Table {
			if err := Forget(folder); err != nil {
				t.Fatal(err)
			}
			return open(t, folder, "a")
		},
		"once the folder is gone": func(t *testing.T, folder string) *Table {
			if err := os.Remove(folder); err != nil {
				t.Fatal(err)
			}
			return open(t, folder, "a")
		},
		"if it was half stored": func(t *testing.T, folder string) *Table {
			table := open(t, folder, "a")
			_, mark := table.slot(2)
			mark[len(mark)-wordBytes]++
			return table
		},
	} {
		t.Run(name, func(t *testing.T) {
			if mark, found := reopen(t, marked(t)).Load(2); found {
				t.Errorf("the mark is %+v", mark)
			}
		})
	}
}

// To a process in one container, the folders of the others look gone.
func TestANeighbourRemovesOnlyMarksThatHaveLongBeenUnused(t *testing.T) {
	folder, now := marked(t), time.Now()
	path := pathFor(folder, "a")
	look := func(after time.Duration, kept bool) {
		t.Helper()
		now = now.Add(after)
		_ = removeIfUnused(path, false, now) // which fails while the node runs
		if _, err := os.Stat(path); (err == nil) != kept {
			t.Fatalf("the marks are to be kept: %t, and looking for them gives %v", kept, err)
		}
	}
	if err := os.Rename(folder, folder+".unseen"); err != nil {
		t.Fatal(err)
	}
	_ = open(t, marked(t), "b").Close() // while the node is being restarted
	look(0, true)
	if err := os.Rename(folder+".unseen", folder); err != nil {
		t.Fatal(err)
	}
	running := open(t, folder, "a")
	if err := os.Remove(folder); err != nil {
		t.Fatal(err)
	}
	_ = open(t, marked(t), "b").Close()
	look(2*orphanTime, true)
	_ = running.Close()
	look(2*orphanTime, true)
	look(orphanTime/2, true)
	look(orphanTime, false)
}

func TestMarksOutlastAChangeInTheNumberOfShards(t *testing.T) {
	folder, instance := t.TempDir(), uint64(0)
	t.Cleanup(func() { _ = Forget(folder) })
	for i, shards := range []int{4, 8, 4, 8} {
		table, err := Open(folder, "a", shards)
		if err != nil {
			t.Fatal(err)
		}
		instance = cmp.Or(instance, table.Instance)
		if mark, found := table.Load(topology.Shard(shards - 1)); table.Instance != instance || found != (i >= 2) || found && mark != example {
			t.Errorf("start %d finds %+v (%v)", i, mark, found)
		}
		table.Store(topology.Shard(shards-1), example)
		if err := table.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
