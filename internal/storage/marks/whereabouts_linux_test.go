package marks

import (
	"os"
	"testing"
)

func TestAnEmptiedFolderIsToldFromAnUnmountedOne(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	folder := t.TempDir()
	if err := NoteWhereabouts(folder, "cluster node"); err != nil {
		t.Fatal(err)
	} else if err := os.Remove(folder); err != nil {
		t.Fatal(err)
	}
	last := LastWhereabouts("cluster node")
	if last.Folder == "" || last.Unmounted() || LastWhereabouts("another node") != (Whereabouts{}) {
		t.Errorf("a folder that was deleted has the whereabouts %+v", last)
	}
	for _, last.Volume = range []string{t.TempDir(), folder} {
		if !last.Unmounted() {
			t.Errorf("%s passes for a volume", last.Volume)
		}
	}
}

// A container's path is a mount point whatever lies beneath it. A test cannot mount, so it looks at another mount point.
func TestAnotherMountDoesNotPassForTheVolume(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	if err := NoteWhereabouts(t.TempDir(), "cluster node"); err != nil {
		t.Fatal(err)
	}
	last := LastWhereabouts("cluster node")
	if last.Volume = "/proc"; !last.Unmounted() {
		t.Error("any mount passes for the folder's volume")
	}
}
