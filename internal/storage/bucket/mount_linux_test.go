package bucket

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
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

func TestAFolderIsDownIfItIsUnmountedBeforeItsFirstCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share := filepath.Join(t.TempDir(), "share")
		linked := os.Symlink("/dev", share)
		b, err := Open("file://" + filepath.Join(share, "history"))
		synctest.Wait()
		if err := errors.Join(linked, err, os.Remove(share), os.Mkdir(share, 0o700)); err != nil {
			t.Fatal(err)
		}
		if _, err := b.Get(t.Context(), "k"); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("a read gives %v", err)
		}
	})
}

// remount returns what a folder's check gives with a share, without it, and with another in its place.
// The path has a link to the mount point, or else another mount lies beneath the share.
func remount(t *testing.T, linked bool) (checks [3]error) {
	data, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	share, done := filepath.Join(data, "share"), make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the mounts end with the thread
		err := unix.Unshare(unix.CLONE_NEWNS)
		then := func(step func() error) {
			if err == nil {
				err = step()
			}
		}
		mountAt := func(point string) { then(func() error { return unix.Mount("test", point, "tmpfs", 0, "") }) }
		then(func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") })
		mountAt(data)
		then(func() error { return errors.Join(os.Mkdir(share, 0o700), os.Symlink(share, link)) })
		m := &mount{folder: filepath.Join(link, "history")}
		if !linked {
			m.folder = filepath.Join(share, "history")
			mountAt(share)
		}
		mountAt(share)
		checks[0] = m.check()
		then(func() error { return unix.Unmount(share, unix.MNT_DETACH) })
		checks[1] = m.check()
		mountAt(share)
		checks[2] = m.check()
		done <- err
	}()
	if err := <-done; err != nil {
		t.Skipf("this user cannot mount: %v", err)
	}
	return checks
}

func expectDownWhileUnmounted(t testing.TB, checks [3]error) {
	t.Helper()
	if checks[0] != nil || checks[1] == nil || checks[2] != nil {
		t.Errorf("before, during and after the outage, the checks give %v", checks)
	}
}

func TestAShareBehindALinkIsDownWhileItIsUnmounted(t *testing.T) {
	expectDownWhileUnmounted(t, remount(t, true))
}

func TestAShareOnTopOfAnotherMountIsDownWhileItIsUnmounted(t *testing.T) {
	checks := remount(t, false)
	knownbug.Expect(t, "share-behind-a-link-passes-for-lost-objects", func(t testing.TB) { expectDownWhileUnmounted(t, checks) })
}
