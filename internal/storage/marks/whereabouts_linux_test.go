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
