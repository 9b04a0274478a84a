package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestOpenFilesAreCounted(t *testing.T) {
	dir := must(filepath.EvalSymlinks(t.TempDir()))
	s := must(Open(dir, Options{FileBytes: 4 << 10}))
	defer func() { check(s.Close()) }()
	for _, slots := range []topology.SlotRange{testSlots, otherSlots} {
		sh := openShard(s, slots)
		for i := range byte(10) {
			check(sh.Apply(appendPut(nil, slots.First, History, []byte{0, 0, 0, 0, 0, 0, 0, 0, i}, []byte(noise(20_000)))))
			check(sh.Freeze(nil).Write())
		}
	}
	var open []string
	for _, fd := range must(filepath.Glob("/proc/self/fd/*")) {
		if path, _ := os.Readlink(fd); strings.HasPrefix(path, dir) && filepath.Ext(path) != ".sst" {
			open = append(open, path)
		}
	}
	// A file system that has no direct I/O spares one for each history file.
	counted, foreseen := s.OpenFiles(), FilesToOpen(vfs.Default, dir, 2)
	if len(open) > counted || len(open) < counted/2 || foreseen != counted || counted < 2*(filesPerVolume+5) {
		t.Errorf("%d files are counted, %d foreseen, and %d open: %v", counted, foreseen, len(open), open)
	}
}
