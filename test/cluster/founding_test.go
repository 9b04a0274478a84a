package cluster

import (
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/node/status"
)

// order runs one of an operator's commands.
func (w world) order(at string, words ...string) (output string, err error) {
	words = append(words, "--addr", w.cluster.NodesOf(at)[0].Addr)
	said, err := exec.CommandContext(w.Context(), devtest.Binary(w), words...).CombinedOutput()
	return string(said), err
}

func (w world) expectOrder(succeeds bool, text, at string, words ...string) {
	w.Helper()
	if said, err := w.order(at, words...); (err == nil) != succeeds || !strings.Contains(said, text) {
		w.Fatalf("homestead %s ended with %v, and said:\n%s", words[0], err, said)
	}
}

// unmount moves stopped nodes' folders away, and returns what puts some back.
func (w world) unmount(targets ...string) (remount func(...string)) {
	for _, target := range targets {
		for _, n := range w.cluster.NodesOf(target) {
			w.must(os.Rename(n.Dir, n.Dir+".volume"))
		}
	}
	return func(targets ...string) {
		for _, target := range targets {
			for _, n := range w.cluster.NodesOf(target) {
				w.must(os.RemoveAll(n.Dir))
				w.must(os.Rename(n.Dir+".volume", n.Dir))
			}
		}
	}
}

// expectRefusals tries for longer than a cluster takes to start.
func (w world) expectRefusals(keys []string) {
	w.Helper()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, reply := range w.pipeline(usWest, keys, func(key string) []any { return []any{"GET", key} }).all {
			if !hasCode(reply.Err(), "TRYAGAIN") {
				w.Fatalf("%v was not refused", reply)
			}
		}
	}
	w.awaitStatus("an unhealthy status", func(c status.Cluster) bool { return !c.Healthy })
}

// contents returns a checksum of each file under a folder.
func (w world) contents(dir string) map[string]uint32 {
	sums := map[string]uint32{}
	w.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			sums[path] = crc32.ChecksumIEEE(data)
		}
		return err
	}))
	return sums
}

func (w world) restartOn(change func()) {
	w.fault("kill", w.cluster.Regions...)
	change()
	w.fault("start", w.cluster.Regions...)
}

func TestStartsEmptySaysHealthy(t *testing.T) {
	w := start(t)
	keys, all := newKeys(usWest), w.cluster.Regions
	w.incrementAll(usWest, keys...)
	w.expectOrder(true, "founded already", euWest, "found")
	w.expectOrder(false, "no shard is waiting", euWest, "start-empty")

	var remount func(...string)
	w.restartOn(func() { remount = w.unmount(all...) })
	w.awaitPage(usWest, "/readyz", "`homestead found`")
	w.expectRefusals(keys)
	w.expectOrder(false, status.Unfounded, usEast, "status")

	// An operator founds it again nonetheless, and then finds one of the volumes.
	w.expectOrder(true, "The cluster is founded.", euNorth, "found")
	w.awaitReady()
	for range 3 {
		w.incrementAll(usWest, keys...)
	}
	first := w.cluster.NodesOf(usWest)[0]
	w.fault("kill", first.Name)
	remount(first.Name)
	before, refused := w.contents(first.Dir), w.startStray(first.Config)
	select {
	case <-refused.exited:
	case <-time.After(patience):
	}
	if !strings.Contains(refused.log.String(), "another founding") || !maps.Equal(before, w.contents(first.Dir)) {
		t.Fatalf("the folder was not refused untouched, and the node said:\n%s", &refused.log)
	}

	// It cannot tell while the others are down.
	w.fault("kill", all...)
	w.fault("start", first.Name)
	w.awaitPage(first.Name, "/metrics", "homestead_cells_led")
	w.fault("start", all...)
	w.awaitPage(euNorth, "/readyz", "ready")
	w.awaitStatus("two foundings", func(c status.Cluster) bool { return len(c.Foundings) == 2 })
	w.expectAll(usEast, "strong", 3, keys...)

	// That folder alone is enough to show that it has all its data, once the others are given up.
	w.restartOn(func() {
		for _, n := range w.cluster.Nodes[1:] {
			w.must(os.RemoveAll(n.Dir))
		}
	})
	w.awaitPage(first.Name, "/readyz", "`homestead declare-lost us-east-1` in us-east")
	w.expectRefusals(keys)
	w.declareFoldersLost()
	w.expectAll(usEast, "strong", 1, keys...)
}

func TestShardsWithoutDataWaitForAnOrder(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.incrementAll(usWest, keys...)
	w.restartOn(func() {
		for _, n := range w.cluster.Nodes {
			w.must(os.RemoveAll(filepath.Join(n.Dir, "store")))
			w.must(os.RemoveAll(filepath.Join(n.Dir, "log")))
		}
	})
	for _, n := range w.cluster.NodesOf(euWest) {
		w.awaitPage(n.Name, "/readyz", "`homestead start-empty`")
	}
	w.expectOrder(true, "founded already", usWest, "found")
	w.expectRefusals(keys)
	w.expectOrder(true, "start empty: 0, 1, 2, 3, 4, 5", euWest, "start-empty")
	w.awaitReady()
	w.incrementAll(usEast, keys...)
	w.expectEverywhere(1, keys...)
}
