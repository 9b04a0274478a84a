package directio

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestClosedWriterLeavesOtherFilesAlone(t *testing.T) {
	w, err := NewWriter()
	if err != nil {
		t.Fatal(err)
	}
	w.Close()
	// Some of these get the numbers of the Writer's descriptors.
	dir, files := t.TempDir(), make([]vfs.File, 50)
	path := func(i int) string { return filepath.Join(dir, strconv.Itoa(i)) }
	for i := range files {
		runtime.GC()
		if files[i], err = vfs.Default.Create(path(i), vfs.WriteCategoryUnspecified); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = files[i].Close() })
	}
	w.Close()
	_ = w.Write(files[0], []byte("late"))
	for i := 1; i < len(files); i++ {
		if content, err := os.ReadFile(path(i)); err != nil || len(content) > 0 {
			t.Errorf("another file now holds %v (%v)", content, err)
		}
	}
}
