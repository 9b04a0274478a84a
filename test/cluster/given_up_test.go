package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/node/status"
)

// declareFoldersLost gives up the former folders of every node that waits for that.
func (w world) declareFoldersLost() {
	w.eventually("the orders to end the wait", func() error {
		for _, region := range w.cluster.Regions {
			_, _ = w.order(region, "declare-lost", region) // which a cell that changes its leader needs again
		}
		_, err := w.order(usEast, "status")
		return err
	})
}

// giveUpVolumes returns keys that are 3 on the nodes' unmounted volumes, and 1 in a history that has started empty since.
func (w world) giveUpVolumes() (keys []string, remount func(...string)) {
	keys, first, all := newKeys(usWest), w.cluster.NodesOf(usWest)[0], w.cluster.Regions
	for range 3 {
		w.incrementAll(usWest, keys...)
	}
	w.expectEverywhere(3, keys...)
	w.restartOn(func() {
		remount = w.unmount(all...)
		w.must(os.Mkdir(first.Dir, 0o700))
		w.must(os.Link(filepath.Join(first.Dir+".volume", "founding"), filepath.Join(first.Dir, "founding")))
	})
	w.eventually("every shard to start empty", func() error {
		_, _ = w.order(usWest, "start-empty")
		_, err := w.order(usWest, "status")
		return err
	})
	w.incrementAll(usWest, keys...)
	return keys, remount
}

func TestTheAdviceEndsAConflictOfHistories(t *testing.T) {
	w := start(t)
	keys, remount := w.giveUpVolumes()
	w.fault("kill", usEast, euWest)
	remount(usEast, euWest)
	w.fault("start", usEast, euWest)
	w.awaitAdvice("final entries conflict.*Stop every node, and put back the folders of one history")
	w.restartOn(func() { remount(usWest, euNorth) })
	w.awaitAdvice("or the nodes have brought all that was in them along")
	w.declareAsAdvised()
	w.expectAll(usEast, "strong", 3, keys...)
}

// It ends with the manual's steps for getting at that data.
func TestDataThatReturnsAfterAnOrderIsSetAside(t *testing.T) {
	w := start(t)
	first := w.cluster.NodesOf(usWest)[0]
	keys, remount := w.giveUpVolumes()
	w.fault("kill", first.Name)
	remount(first.Name)
	w.fault("start", first.Name)
	var dirs []string
	w.awaitStatus("each shard's data to be set aside", func(c status.Cluster) bool {
		dirs = c.Regions[0].Nodes[0].GivenUp
		return c.Healthy && len(dirs) == c.Shards
	})
	w.expectOrder(true, dirs[0], usEast, "status")
	w.awaitAdvice("Delete what " + first.Name + " set aside, or first read it")
	w.expectEverywhere(1, keys...)

	w.restartOn(func() {
		for _, n := range w.cluster.Nodes[1:] {
			w.must(os.RemoveAll(n.Dir))
		}
		w.loseLog(first)
		for _, dir := range dirs {
			shard := strings.Split(filepath.Base(dir), "-")[2]
			w.must(os.RemoveAll(filepath.Join(first.Dir, "store", shard)))
			w.must(os.Rename(filepath.Join(dir, shard), filepath.Join(first.Dir, "store", shard)))
		}
	})
	w.declareFoldersLost()
	w.expectAll(usEast, "strong", 3, keys...)
}
