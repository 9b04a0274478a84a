package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
)

// A testFolder is one of the first node's, with some data in each part.
type testFolder struct {
	*testing.T
	dir string
}

func (f testFolder) must(errs ...error) {
	f.Helper()
	if err := errors.Join(errs...); err != nil {
		f.Fatal(err)
	}
}

func (f testFolder) path(names ...string) string {
	return filepath.Join(append([]string{f.dir}, names...)...)
}

func (f testFolder) check() (Folder, error) {
	return Check(f.dir, smallCluster(), smallCluster().Nodes[0])
}

func (f testFolder) claim() Folder {
	f.Helper()
	f.must(claimFolder(f.dir, smallCluster(), smallCluster().Nodes[0]))
	found, err := f.check()
	f.must(err)
	return found
}

func usedFolder(t *testing.T, node int, of founding.ID) testFolder {
	f, c := testFolder{t, t.TempDir()}, smallCluster()
	f.must(saveFounding(f.dir, founding.Record{ID: of}), claimFolder(f.dir, c, c.Nodes[node]))
	f.must(os.Mkdir(f.path(Store, "00000"), 0o700), os.WriteFile(f.path(Log, "0000000007.log"), nil, 0o600))
	return f
}

// asOfFormat4 takes away what v0.5.0 did not write.
func (f testFolder) asOfFormat4() testFolder {
	found := f.claim()
	f.must(os.Remove(f.path(Store, found.id.label())), os.Remove(f.path(Log, found.id.label())))
	f.must(os.WriteFile(f.path(Identity), []byte(found.identity+formatLine(4)), 0o600))
	return f
}

func (f testFolder) contents() map[string]string {
	files := map[string]string{}
	f.must(filepath.WalkDir(f.dir, func(path string, _ fs.DirEntry, err error) error {
		data, _ := os.ReadFile(path) // a folder has none
		files[path] = string(data)
		return err
	}))
	return files
}

// expectWaitWith has the node wait for as long as a part is replaced by another folder's.
func (f testFolder) expectWaitWith(part string, other testFolder) {
	f.Helper()
	own := filepath.Join(f.TempDir(), part)
	f.must(os.Rename(f.path(part), own), os.CopyFS(f.path(part), os.DirFS(other.path(part))))
	before := f.contents()
	if err := claimFolder(f.dir, smallCluster(), smallCluster().Nodes[0]); !errors.As(err, new(Mismatch)) || !strings.Contains(err.Error(), f.path(part)) {
		f.Errorf("the folder was opened with %v", err)
	}
	if !maps.Equal(before, f.contents()) {
		f.Error("the folder has changed")
	}
	f.must(os.RemoveAll(f.path(part)), os.Rename(own, f.path(part)))
	f.claim()
}

func TestAPartThatIsMissingOrForeignKeepsTheNodeOut(t *testing.T) {
	for _, part := range []string{Store, Log} {
		unmounted := testFolder{t, t.TempDir()}
		unmounted.must(os.MkdirAll(unmounted.path(part, "lost+found"), 0o700))
		for name, other := range map[string]testFolder{
			"not mounted":          unmounted,
			"another node's":       usedFolder(t, 1, 7),
			"another founding's":   usedFolder(t, 0, 8),
			"another folder's":     usedFolder(t, 0, 7),
			"an earlier release's": usedFolder(t, 0, 7).asOfFormat4(),
		} {
			t.Run(part+"/"+name, func(t *testing.T) { usedFolder(t, 0, 7).expectWaitWith(part, other) })
		}
		if part == Store {
			t.Run("store/not mounted at an upgrade", func(t *testing.T) { usedFolder(t, 0, 7).asOfFormat4().expectWaitWith(part, unmounted) })
		}
	}
}

func TestBothPartsOfAnotherFoundingKeepTheNodeOut(t *testing.T) {
	f := usedFolder(t, 0, 7)
	f.must(saveFounding(f.dir, founding.Record{ID: 8}))
	if _, err := f.check(); !errors.As(err, new(Mismatch)) {
		t.Error("the folder was opened with", err)
	}
}

func TestAFolderKeepsItsIDAndFoundingThroughDamage(t *testing.T) {
	f := usedFolder(t, 0, 7)
	want, whole := f.claim(), f.contents()
	label := want.id.label()
	for name, damage := range map[string]func() error{
		"only the parts are left": func() error { return cmp.Or(os.Remove(f.path(Identity)), os.Remove(f.path(foundingFile))) },
		"a label is damaged":      func() error { return os.WriteFile(f.path(Log, label), make([]byte, 100), 0o600) },
		"a crash came between the labels": func() error {
			return os.Rename(f.path(Store, label), f.path(Store, label+pendingSuffix))
		},
	} {
		if f.must(damage()); f.claim() != want || !maps.Equal(f.contents(), whole) {
			t.Errorf("%s: the folder is %+v, and was %+v", name, f.claim(), want)
		}
	}
}

func TestAFolderThatIsEmptiedOrMixedWithABackupIsANewOne(t *testing.T) {
	f, backup := usedFolder(t, 0, 7), usedFolder(t, 0, 7)
	first := f.claim()
	f.must(os.CopyFS(f.path(Store), os.DirFS(backup.path(Store))))
	mixed := f.claim()
	f.must(os.RemoveAll(f.path(Store)), os.RemoveAll(f.path(Log)))
	if emptied := f.claim(); mixed.id == first.id || mixed.id == backup.claim().id || emptied.id == mixed.id || mixed.id == 0 || emptied.id == 0 {
		t.Errorf("the ids were %x, %x and %x", first.id, mixed.id, emptied.id)
	}
}

func TestAPartThatWasEmptyAtTheUpgradeMayComeBack(t *testing.T) {
	for _, part := range []string{Store, Log} {
		f, own := usedFolder(t, 0, 7).asOfFormat4(), filepath.Join(t.TempDir(), part)
		f.must(os.Rename(f.path(Log, "0000000007.log"), f.path(Log, "0000000001.log")), os.Rename(f.path(part), own))
		without := f.claim()
		f.expectWaitWith(part, usedFolder(t, 0, 7))
		f.must(os.RemoveAll(f.path(part)), os.Rename(own, f.path(part)))
		if with := f.claim(); with.Founding != 7 || with.id == without.id {
			t.Errorf("the folder is %+v with its %s, and was %+v without", with, part, without)
		}
		f.expectWaitWith(part, usedFolder(t, 0, 7).asOfFormat4())
	}
}

func TestBothPartsMayComeBackAfterTheUpgrade(t *testing.T) {
	f, volumes := usedFolder(t, 0, 7).asOfFormat4(), testFolder{t, t.TempDir()}
	f.must(os.Rename(f.path(Store), volumes.path(Store)), os.Rename(f.path(Log), volumes.path(Log)))
	without := f.claim()
	f.claim()
	f.must(os.RemoveAll(f.path(Store)), os.Rename(volumes.path(Store), f.path(Store)))
	if _, err := f.check(); !errors.As(err, new(Mismatch)) {
		t.Error("the store was opened beside the log's stand-in, with", err)
	}
	f.must(os.RemoveAll(f.path(Log)), os.Rename(volumes.path(Log), f.path(Log)))
	with := f.claim()
	if with.Founding != 7 || with.id == without.id {
		t.Errorf("the folder is %+v with its parts, and was %+v without", with, without)
	}
	f.must(os.Remove(f.path(Store, with.id.label())), os.Remove(f.path(Log, with.id.label())))
	if _, err := f.check(); !errors.As(err, new(Mismatch)) {
		t.Error("a second pair without labels was opened, with", err)
	}
}

// startWithout starts a node with some of its three volumes missing, a bit for each. If it takes
// part, its store and its log must have been last used together.
func (f testFolder) startWithout(missing int, shelf, start string) (tookPart bool) {
	mounts := []string{f.dir, f.path(Store), f.path(Log)}
	exchange := func(i int) {
		if volume := filepath.Join(shelf, fmt.Sprint(i)); missing&(1<<i) == 0 {
			f.must(os.MkdirAll(mounts[i], 0o700), os.MkdirAll(volume, 0o700))
			f.must(os.Rename(mounts[i], volume+".beneath"), os.Rename(volume, mounts[i]), os.Rename(volume+".beneath", volume))
		}
	}
	for i := range mounts {
		exchange(i)
		defer exchange(i)
	}
	before := f.contents()
	if err := claimFolder(f.dir, smallCluster(), smallCluster().Nodes[0]); err != nil {
		if !errors.As(err, new(Mismatch)) || !maps.Equal(before, f.contents()) {
			f.Fatalf("%s: the folder has changed, or was refused with %v", start, err)
		}
		return false
	}
	store, log := f.path(Store, "data"), f.path(Log, "data")
	if before[store] != before[log] {
		f.Fatalf("%s: the store of %q was opened beside the log of %q", start, before[store], before[log])
	}
	f.must(os.WriteFile(store, []byte(start), 0o600), os.WriteFile(log, []byte(start), 0o600))
	return true
}

func TestANodeOpensOnlyPartsThatBelongTogetherWhicheverVolumesAreMissing(t *testing.T) {
	const sets = 1 << 3
	for order := range sets * sets {
		f, shelf, first, second := testFolder{t, t.TempDir()}, t.TempDir(), order/sets, order%sets
		var opened [sets]bool
		for i, missing := range []int{0, first, second, first, second, 0} {
			start := fmt.Sprintf("start %d, without %03b and %03b in turn", i, first, second)
			tookPart := f.startWithout(missing, shelf, start)
			if !tookPart && (opened[missing] || missing == 0) {
				t.Fatalf("%s: the node refuses parts that it has used", start)
			}
			opened[missing] = tookPart
		}
	}
}

func TestAStoreAndALogAloneAreNoEmptyFolder(t *testing.T) {
	f := usedFolder(t, 0, 7).asOfFormat4()
	f.must(os.Remove(f.path(Identity)), os.Remove(f.path(foundingFile)))
	empty := testFolder{t, t.TempDir()}
	for range 2 { // the first start labels them
		if found := f.claim(); !found.HasData || found.Founding != 0 {
			t.Errorf("a store and a log are taken for %+v", found)
		}
		if found := empty.claim(); found.HasData {
			t.Errorf("an empty folder is taken for %+v", found)
		}
	}
}
