package marks

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// A full disk still takes empty files, as a process does under this limit.
func TestARosterThatTakesNoContentHoldsUpWrites(t *testing.T) {
	if os.Getenv("HOMESTEAD_TEST_LIMITED") == "" { // as the limit would also fail the writes of go test
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "HOMESTEAD_TEST_LIMITED=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	folder := t.TempDir()
	boot := func() *Table {
		roster, _ := OpenRoster(folder, "node", 1, func(error) {})
		table := Private(1)
		table.SetRoster(roster)
		return table
	}
	table := boot()
	table.note(0, inShift(5), 0)
	var limit syscall.Rlimit
	if err := errors.Join(table.Close(), syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit)); err != nil {
		t.Fatal(err)
	}
	unlimited := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: limit.Max})
	table = boot()
	defer func() { _ = table.Close() }()
	expectWait(t, table, 6, func() error { return errors.Join(unlimited, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)) })
}
