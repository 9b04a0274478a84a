package cluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// backUpFolders stops every node, and returns a folder with a copy of each one's.
func (w world) backUpFolders() (backup string) {
	backup = w.TempDir()
	for _, n := range w.cluster.Nodes {
		w.must(syscall.Kill(w.process(n.Name).PID, syscall.SIGTERM))
	}
	for _, n := range w.cluster.Nodes {
		w.awaitExit(n.Name)
		w.must(os.CopyFS(filepath.Join(backup, n.Name), os.DirFS(n.Dir)))
	}
	return backup
}

// restoreFolders runs the command for each region, as if those were on machines of their own.
func (w world) restoreFolders(backup string) {
	var founding []string
	for _, region := range w.cluster.Regions {
		words := append([]string{"restore-folders", "--from", backup}, founding...)
		for _, n := range w.cluster.NodesOf(region) {
			w.must(os.RemoveAll(n.Dir))
			words = append(words, n.Config)
		}
		said, err := exec.CommandContext(w.Context(), devtest.Binary(w), words...).CombinedOutput()
		if err != nil {
			w.Fatalf("restore-folders ended with %v, and said:\n%s", err, said)
		} else if founding == nil {
			founding = strings.Fields(regexp.MustCompile(`--founding \w+`).FindString(string(said)))
		}
	}
}

// tokenOf returns that of a new session, once it has incremented a key.
func (w world) tokenOf(key string) (token any) {
	w.eventually("a token", func() error {
		reply, err := w.do(usWest, "HS.DO", key, "ONCE", key, "RUN", 2, "INCR", key).Slice()
		if err == nil {
			token = reply[0]
		}
		return err
	})
	return token
}

func (w world) expectBadToken(token any, key string) {
	w.Helper()
	for _, region := range w.cluster.Regions {
		w.eventually("a verdict on the token", func() error {
			err := w.do(region, "HS.DO", key, "SESSION", token, "RUN", 2, "GET", key).Err()
			if err == nil {
				w.Fatalf("%s took the token", region)
			} else if hasCode(err, "BADTOKEN") {
				return nil
			}
			return err
		})
	}
}

// These are the steps of docs/operating/restoring.md, on machines that are rebooted, on those that are not, and on new ones.
func TestTheManualsRestore(t *testing.T) {
	for machines, stop := range map[string]string{"running": "kill", "rebooted": "power-off", "new": "power-off"} {
		t.Run(machines, func(t *testing.T) {
			w := start(t)
			all, keys := w.cluster.Regions, append(newKeys(usWest), newKeys(euWest)...)
			w.incrementAll(usWest, keys...)
			kept := newKey(usWest)
			token := w.tokenOf(kept) // which names nothing that the backup lacks
			w.eventually("a feed", func() error { return w.do(usWest, "HS.FEED", "CREATE", "all", "MATCH", "*", "STREAMS", 1).Err() })
			w.eventually("a group", func() error {
				_ = w.do(usWest, "XGROUP", "CREATE", "feed:{all:0}", "g", 0)
				return w.do(usWest, "XGROUP", "SETID", "feed:{all:0}", "g", 0).Err()
			})
			backup := w.backUpFolders()
			w.fault("start", all...)
			w.awaitReady()
			w.incrementAll(usWest, keys...)

			w.fault(stop, all...)
			for _, n := range w.cluster.Nodes {
				if machines == "new" { // which have no note of the folders that they served from
					w.must(os.RemoveAll(filepath.Join(filepath.Dir(n.Config), "homestead")))
				}
			}
			w.restoreFolders(backup)
			w.fault("start", all...)
			w.awaitReady()
			w.expectEverywhere(1, append(keys, kept)...)
			for _, order := range [][]string{{"vouch"}, {"declare-lost", usEast}, {"declare-lost", w.cluster.NodesOf(usWest)[1].Name}} {
				w.expectOrder(false, "nothing has changed", usWest, order...)
			}
			w.expectBadToken(token, kept)
			w.eventually("a gap in the feed", func() error {
				if err := w.do(usWest, "XREADGROUP", "GROUP", "g", "c", "STREAMS", "feed:{all:0}", ">").Err(); err == nil || !hasCode(err, "GAP") {
					return errors.Join(errors.New("there is none"), err)
				}
				return nil
			})
		})
	}
}

func TestFoldersOfAnEarlierVersionAreRestored(t *testing.T) {
	for _, release := range []string{"v0.2.0", "v0.6.0"} {
		t.Run(release, func(t *testing.T) {
			fixture := filepath.Join(fixtureDir, release+".zip")
			w, _ := startRestored(t, dev.Options{Dir: unpack(t, fixture)})
			w.restartOn(func() { w.restoreFolders(filepath.Join(unpack(t, fixture), "data")) })
			w.awaitReady()
			w.expectFixtureData()
		})
	}
}

// No machine can tell these copies from ones that are out of date.
func TestCopiesThatArePutBackByHandWaitForAnOrder(t *testing.T) {
	w := start(t)
	keys := append(newKeys(usWest), newKeys(euWest)...)
	w.incrementAll(usWest, keys...)
	token := w.tokenOf(newKey(usWest))
	backup := w.backUpFolders()
	for _, n := range w.cluster.Nodes {
		w.must(errors.Join(os.Rename(n.Dir, n.Dir+".original"), os.Rename(filepath.Join(backup, n.Name), n.Dir)))
	}
	w.fault("start", w.cluster.Regions...)
	w.awaitPage(usWest, "/readyz", "last served from")
	w.awaitAdvice("TO DO: [^\n]*restart each node on that folder.*\n    homestead declare-lost us-west --addr")
	w.expectRefusals(keys)
	w.declareFoldersLost()
	w.expectEverywhere(1, keys...)
	for _, key := range keys { // most of which are in shards that it does not name
		w.expectBadToken(token, key)
	}
}

// One region's data is wrong, and passes every checksum, as when an old table has been copied over one of its name and size.
func TestWrongDataOfAnEarlierVersionIsNoticedAtTheUpgrade(t *testing.T) {
	dir, key := unpack(t, filepath.Join(fixtureDir, "v0.5.0.zip")), "string"+fixtureTags[0]
	folders, err := filepath.Glob(filepath.Join(dir, "data", euWest+"-*"))
	if err != nil || len(folders) == 0 {
		t.Fatal("the fixture lacks the region:", err)
	}
	for _, folder := range folders {
		world{TB: t}.plant(dev.ManifestNode{Dir: folder}, map[string]string{key: "older"})
	}
	w, _ := startRestored(t, dev.Options{Dir: dir})
	w.expectEverywhere("plain", key)
	w.awaitLog(euWest+"-1", "it has been set aside")
}

func TestADevClusterResumesInAFolderThatWasMoved(t *testing.T) {
	devtest.SkipIfShort(t)
	t.Parallel()
	first, keys := filepath.Join(t.TempDir(), "first"), newKeys(usWest)
	t.Run("before", func(t *testing.T) {
		startWith(unparallel{t}, dev.Options{Dir: first, Shards: 1}).incrementAll(usWest, keys...)
	})
	if err := os.Rename(first, first+".moved"); err != nil {
		t.Fatal(err)
	}
	startWith(unparallel{t}, dev.Options{Dir: first + ".moved"}).expectEverywhere(1, keys...)
}

// unparallel keeps a test that starts a cluster from being put off.
type unparallel struct{ testing.TB }
