package contention

import (
	"fmt"
	"math"
	"os"
	"testing"
	"testing/fstest"

	"github.com/prometheus/procfs"
)

// read gives each of two threads the same counts. All are in seconds.
func read(t *testing.T, ran, waited, machineRan, stolen int) Reading {
	dir, thread := t.TempDir(), &fstest.MapFile{Data: fmt.Appendf(nil, "%d000000000 %d000000000 7\n", ran, waited)}
	if err := os.CopyFS(dir, fstest.MapFS{
		"stat":                 {Data: fmt.Appendf(nil, "cpu0 %d00 0 0 0 0 0 0 0 0 0\ncpu1 %[1]d00 0 0 %[1]d00 0 0 0 %d00 0 0\n", machineRan, stolen)},
		"26/status":            {Data: []byte("Cpus_allowed_list:\t1\n")},
		"26/task/26/schedstat": thread, "26/task/27/schedstat": thread,
	}); err != nil {
		t.Fatal(err)
	}
	fs, err := procfs.NewFS(dir)
	if err != nil {
		t.Fatal(err)
	}
	return Read(fs, 26)
}

func TestWhatNeighboursAndTheHostTakeIsWithheld(t *testing.T) {
	before := read(t, 10, 10, 10, 10)
	for name, c := range map[string]struct {
		after Reading
		want  float64
	}{
		"nobody":          {read(t, 12, 12, 40, 10), 0},
		"other processes": {read(t, 11, 13, 40, 10), 0.5},
		"its own load":    {read(t, 20, 60, 40, 10), 0},
		"the host":        {read(t, 20, 10, 74, 46), 0.36},
		"both":            {read(t, 11, 13, 20, 20), 0.75},
		"an idle machine": {before, 0},
	} {
		if got := c.after.WithheldSince(before); !(math.Abs(got-c.want) < 1e-9) {
			t.Errorf("%s: %v is withheld", name, got)
		}
	}
	if taken := read(t, 20, 10, 20, 30).TakenSince(before); taken != 0.75 {
		t.Errorf("%v is taken", taken)
	}
}
