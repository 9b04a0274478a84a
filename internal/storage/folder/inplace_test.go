package folder

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/founding"
)

var oldFounding, restoredFounding = founding.NewID(1<<20, 5), founding.NewRestoredID(2 << 20)

func (f testFolder) inFormat(format wire.Version) testFolder {
	f.writeIdentity(f.claim().identity + formatLine(format))
	return f
}

func (f testFolder) without(names ...string) testFolder {
	for _, name := range names {
		f.must(os.RemoveAll(f.path(name)))
	}
	return f
}

// earlyFolders make one of each kind that names no place.
var earlyFolders = map[string]func(*testing.T) testFolder{
	"format 5": func(t *testing.T) testFolder { return usedFolder(t, 0, oldFounding).inFormat(5) },
	"format 4": func(t *testing.T) testFolder { return usedFolder(t, 0, oldFounding).asOfFormat4() },
	"format 1": func(t *testing.T) testFolder {
		f := usedFolder(t, 0, oldFounding).asOfFormat4().without(foundingFile)
		f.writeIdentity("cluster c with 4 shards, node a\n")
		return f
	},
	"only a store and a log": func(t *testing.T) testFolder {
		return usedFolder(t, 0, oldFounding).asOfFormat4().without(foundingFile, Identity)
	},
	"no log":  func(t *testing.T) testFolder { return usedFolder(t, 0, oldFounding).asOfFormat4().without(Log) },
	"no data": func(t *testing.T) testFolder { return usedFolder(t, 0, oldFounding).asOfFormat4().without(Store, Log) },
	"a mixture": func(t *testing.T) testFolder {
		f := usedFolder(t, 0, oldFounding).inFormat(5)
		for _, part := range []string{Store, Log} {
			f.must(os.WriteFile(f.path(part, folderID(9).label()), []byte(encodeLabel(f.found().identity, oldFounding)), 0o600))
		}
		return f
	},
}

func (f testFolder) found() *Folder {
	f.Helper()
	found, err := f.check()
	f.must(err)
	return &found
}

func (f testFolder) restoreInPlace() error {
	return f.found().RestoreInPlace(smallCluster(), smallCluster().Nodes[0], restoredFounding)
}

func TestOnlyFoldersThatNameNoPlaceNeedARestore(t *testing.T) {
	for name, early := range earlyFolders {
		if !early(t).found().NeedsRestore() {
			t.Errorf("%s: it would open", name)
		}
	}
	for name, f := range map[string]testFolder{
		"empty":                      {t, t.TempDir()},
		"never founded":              testFolder{t, t.TempDir()}.inFormat(5),
		"upgraded to format 6":       usedFolder(t, 0, oldFounding).inFormat(6),
		"upgraded to format 7":       usedFolder(t, 0, founding.Inherited).inFormat(7),
		"stopped as it joined":       usedFolder(t, 0, founding.NewID(1<<20, 6)).inFormat(5),
		"upgraded, with no identity": usedFolder(t, 0, oldFounding).without(Identity),
	} {
		if f.found().NeedsRestore() {
			t.Errorf("%s: it would not open", name)
		}
	}
}

var errKilled = errors.New("killed")

// killAfter lets only some changes to files happen in a run, and reports whether that was too few.
func killAfter(t *testing.T, changes int, run func() error) (killed bool) {
	write, remove := writeFile, removeFile
	defer func() { writeFile, removeFile = write, remove }()
	unlessKilled := func(change func() error) error {
		if changes--; changes < 0 {
			return errKilled
		}
		return change()
	}
	writeFile = func(path, text string) error { return unlessKilled(func() error { return write(path, text) }) }
	removeFile = func(path string) error { return unlessKilled(func() error { return remove(path) }) }
	err := run()
	if err != nil && !errors.Is(err, errKilled) {
		t.Fatal(err)
	}
	return err != nil
}

// data returns the files that a restore must leave in place, by their numbers on the disk.
func (f testFolder) data() map[string]os.FileInfo {
	files := map[string]os.FileInfo{}
	paths, err := filepath.Glob(f.path("*", "0*"))
	for _, path := range paths {
		files[path], err = os.Stat(path)
	}
	f.must(err)
	return files
}

func TestARestoreInPlaceGoesOnAfterAKillAtAnyStep(t *testing.T) {
	for name, early := range earlyFolders {
		for first, more := 0, true; more; first++ {
			for second, again := 0, true; again; second++ {
				t.Run(fmt.Sprint(name, "/", first, "/", second), func(t *testing.T) {
					f := early(t)
					before, data, awaited := f.contents(), f.data(), f.found().LogAwaited()
					more, again = killAfter(t, first, f.restoreInPlace), false
					if found := f.found(); more && (!found.NeedsRestore() || found.Restoring != restoredFounding && !maps.Equal(before, f.contents())) {
						t.Fatalf("some release could start on %+v", found)
					}
					if again = more && killAfter(t, second, f.restoreInPlace); again {
						f.must(f.restoreInPlace())
					}
					found := f.found()
					if found.NeedsRestore() || found.Founding != restoredFounding || found.Format != wire.Newest || found.id == 0 || found.LogAwaited() != awaited {
						t.Errorf("the folder is %+v", found)
					}
					if !maps.EqualFunc(data, f.data(), os.SameFile) {
						t.Error("its data has been replaced")
					}
					for path, text := range f.contents() {
						if strings.Contains(text, oldFounding.String()) {
							t.Error(path, "still names the old founding")
						}
					}
				})
				if t.Failed() {
					return
				}
			}
		}
	}
}
