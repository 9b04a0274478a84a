package bucket

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func expectDown(t *testing.T, b Bucket, why string) {
	t.Helper()
	ctx := t.Context()
	_, got := b.Get(ctx, "k")
	_, ranged := b.GetRange(ctx, "k", 0, 1)
	_, listed := b.List(ctx, "", "")
	for call, err := range map[string]error{
		"Get": got, "GetRange": ranged, "List": listed, "Delete": b.Delete(ctx, "k"), "Put": b.Put(ctx, "k", nil), "CheckMarker": CheckMarker(b),
	} {
		if err == nil || errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), why) {
			t.Fatalf("%s gives %v", call, err)
		}
	}
}

// A renaming stands in for an unmount, which would take root.
func TestAFolderIsABucketOnlyWhileItHasItsMarker(t *testing.T) {
	ctx, share := t.Context(), filepath.Join(t.TempDir(), "ann's $share")
	open := func() Bucket {
		b, err := Open("file://" + filepath.Join(share, "history"))
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	running := open()
	expectDown(t, running, "has no file homestead-bucket")
	_, advice, _ := strings.Cut(CheckMarker(running).Error(), "writes to it: ")
	if err := errors.Join(exec.Command("sh", "-c", advice).Run(), running.Put(ctx, "k", []byte("v"))); err != nil {
		t.Fatalf("after %q: %v", advice, err)
	}

	if err := errors.Join(os.Rename(share, share+".away"), os.Mkdir(share, 0o700)); err != nil {
		t.Fatal(err)
	}
	restarted := open()
	expectDown(t, running, "mount that")
	expectDown(t, restarted, "mount that")
	if err := errors.Join(os.Remove(share), os.Rename(share+".away", share)); err != nil { // only an empty folder can be removed
		t.Fatal(err)
	}
	for _, b := range []Bucket{running, restarted} {
		if data, err := b.Get(ctx, "k"); string(data) != "v" || err != nil {
			t.Errorf("with the share back, a read gives %q (%v)", data, err)
		}
	}
}

func TestAnObjectCanStandInForTheMarker(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	b, err := Open("file://" + dir)
	b = MarkedBy(b, "root")
	if _, unread := b.Get(ctx, "root"); err != nil || !errors.Is(unread, ErrNotFound) {
		t.Fatalf("without that object, its read gives %v (%v)", unread, err)
	}
	expectDown(t, b, "no longer has its root")
	err = Folder(dir).Put(ctx, "root", nil)
	if _, unread := b.Get(ctx, "k"); err != nil || !errors.Is(unread, ErrNotFound) {
		t.Errorf("with it, an absent object gives %v (%v)", unread, err)
	}
}
