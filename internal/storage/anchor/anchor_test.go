package anchor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestNothingReachesAFolderThatWasSwappedIn(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "folder")
	kept, fresh := filepath.Join(dir, "kept"), filepath.Join(dir, "fresh")
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	a, err := Drop(func(err error) { panic(err) }, dir)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = a.Close() }()
	fs := Guard(vfs.Default, a.Check)
	if _, err := fs.List(dir); errors.Join(err, os.Remove(dir), os.Mkdir(dir, 0o700), os.WriteFile(kept, []byte("data"), 0o600)) != nil {
		t.Fatal("cannot swap the folder")
	}
	const category = vfs.WriteCategoryUnspecified
	for name, use := range map[string]func(){
		"Create":        func() { _, _ = fs.Create(kept, category) },
		"Link":          func() { _ = fs.Link(kept, fresh) },
		"Open":          func() { _, _ = fs.Open(kept) },
		"OpenReadWrite": func() { _, _ = fs.OpenReadWrite(fresh, category) },
		"OpenDir":       func() { _, _ = fs.OpenDir(dir) },
		"Remove":        func() { _ = fs.Remove(kept) },
		"RemoveAll":     func() { _ = fs.RemoveAll(kept) },
		"Rename":        func() { _ = fs.Rename(kept, fresh) },
		"ReuseForWrite": func() { _, _ = fs.ReuseForWrite(kept, fresh, category) },
		"MkdirAll":      func() { _ = fs.MkdirAll(fresh, 0o700) },
		"Lock":          func() { _, _ = fs.Lock(fresh) },
		"List":          func() { _, _ = fs.List(dir) },
		"Stat":          func() { _, _ = fs.Stat(kept) },
		"GetDiskUsage":  func() { _, _ = fs.GetDiskUsage(dir) },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				data, _ := os.ReadFile(kept)
				if entries, _ := os.ReadDir(dir); recover() == nil || string(data) != "data" || len(entries) != 1 {
					t.Errorf("it went on, or left %q among %v", data, entries)
				}
			}()
			use()
		})
	}
}
