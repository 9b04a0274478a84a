package cluster

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/verify"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// loseLog deletes all of a stopped node's log, but for the label that shows its volume to be there.
func (w world) loseLog(n dev.ManifestNode) {
	entries, err := os.ReadDir(filepath.Join(n.Dir, "log"))
	w.must(err)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), "label-") {
			w.must(os.Remove(filepath.Join(n.Dir, "log", e.Name())))
		}
	}
}

func TestNodesWaitForTheirStoresAndLogs(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.incrementAll(usWest, keys...)
	w.fault("kill", w.cluster.Regions...)
	parts, before := []string{"store", "log"}, map[string]map[string]uint32{}
	for i, n := range w.cluster.Nodes {
		part := filepath.Join(n.Dir, parts[i%2])
		w.must(os.Rename(part, part+".volume"))
		before[n.Name] = w.contents(n.Dir)
	}
	w.fault("start", w.cluster.Regions...)
	for i, n := range w.cluster.Nodes {
		w.awaitPage(n.Name, "/readyz", "waiting for its "+parts[i%2])
	}
	w.expectOrder(false, "mount or put back its own", usWest, "status")
	w.awaitAdvice("\nTO DO: Mount the volumes that hold the store and the log of all nodes")
	for i, n := range w.cluster.Nodes {
		if !maps.Equal(before[n.Name], w.contents(n.Dir)) {
			t.Errorf("%s has changed its folder", n.Name)
		}
		part := filepath.Join(n.Dir, parts[i%2])
		w.must(os.Rename(part+".volume", part))
	}
	w.awaitReady()
	w.expectAll(usEast, "strong", 1, keys...)
}

func TestAVolumeThatIsMountedLateIsLeftAlone(t *testing.T) {
	w := start(t)
	keys, n := newKeys(usWest), w.cluster.NodesOf(usWest)[0]
	w.incrementAll(usWest, keys...)
	w.fault("kill", w.cluster.Regions...)
	w.unmount(n.Name)
	before := w.contents(n.Dir + ".volume")
	w.fault("start", n.Name)
	w.awaitPage(n.Name, "/readyz", "the cluster's data")
	w.fault("pause", n.Name) // a mount takes one step
	w.must(os.Rename(n.Dir, n.Dir+".hidden"))
	w.must(os.Symlink(n.Dir+".volume", n.Dir))
	w.fault("resume", n.Name)
	w.awaitLog(n.Name, "is no longer the folder that was opened")
	if !maps.Equal(before, w.contents(n.Dir+".volume")) {
		t.Error("the volume has changed")
	}
	w.fault("kill", n.Name)
	w.fault("start", w.cluster.Regions...)
	w.awaitReady()
	w.expectAll(usWest, "strong", 1, keys...)
	w.must(verify.CompareReplicas(w.Context(), w.cluster.Target()))
}

func TestLogsThatAreMissingAtAnUpgradeAreAwaited(t *testing.T) {
	fixture := filepath.Join(fixtureDir, "v0.5.0.zip")
	dir, older := unpack(t, fixture), filepath.Join(unpack(t, fixture), "data")
	w, _ := startRestored(t, dev.Options{Dir: dir})
	w.fault("kill", w.cluster.Regions...)
	for _, n := range w.cluster.Nodes {
		cache := filepath.Join(filepath.Dir(n.Config), "homestead") // which shows that the upgrade has run before
		w.must(errors.Join(os.RemoveAll(n.Dir), marks.Forget(n.Dir), os.RemoveAll(cache), os.Rename(filepath.Join(older, n.Name), n.Dir)))
		w.must(os.Rename(filepath.Join(n.Dir, "log"), n.Dir+".log"))
	}
	restoreInPlace(t, configsIn(dir)...)
	w.fault("start", w.cluster.Regions...)
	w.awaitPage("us-west-2", "/readyz", "`homestead declare-lost")
	if reply := w.do("us-west-2", "GET", "counter"+fixtureTags[1]); !hasCode(reply.Err(), "TRYAGAIN") {
		t.Errorf("%v was not refused", reply)
	}

	w.fault("kill", w.cluster.Regions...)
	for _, n := range w.cluster.Nodes {
		w.must(errors.Join(os.RemoveAll(filepath.Join(n.Dir, "log")), os.Rename(n.Dir+".log", filepath.Join(n.Dir, "log"))))
	}
	w.fault("start", w.cluster.Regions...)
	w.awaitReady()
	w.expectFixtureData()
}
