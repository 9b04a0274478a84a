package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A link to /dev stands in for a mount, which would take root. Nothing is written through it.
func TestAFolderWhoseFileSystemIsUnmountedIsDown(t *testing.T) {
	ctx, share := t.Context(), filepath.Join(t.TempDir(), "share")
	b, err := Open("file://" + filepath.Join(share, "history"))
	if err != nil {
		t.Fatal(err)
	}
	expectUp := func(change error) {
		t.Helper()
		if _, err := b.Get(ctx, "k"); change != nil || !errors.Is(err, ErrNotFound) {
			t.Fatalf("an absent object gives %v (%v)", err, change)
		}
	}
	expectUp(nil)
	expectUp(os.Symlink("/dev", share))
	if err := errors.Join(os.Remove(share), os.Mkdir(share, 0o700)); err != nil {
		t.Fatal(err)
	}
	_, got := b.Get(ctx, "k")
	_, ranged := b.GetRange(ctx, "k", 0, 1)
	_, listed := b.List(ctx, "", "")
	for call, err := range map[string]error{"Get": got, "GetRange": ranged, "List": listed, "Delete": b.Delete(ctx, "k"), "Put": b.Put(ctx, "other", nil)} {
		if err == nil || errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), "no longer mounted") {
			t.Errorf("%s gives %v", call, err)
		}
	}
	expectUp(errors.Join(os.Remove(share), os.Symlink("/dev", share))) // only an empty folder can be removed
}
