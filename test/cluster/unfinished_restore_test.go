package cluster

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestARestoreThatCannotKeepClientsAwayIsRefused(t *testing.T) {
	previous, url := programIn(t, olderVariable), buckettest.Folder(t)
	w := startWith(t, dev.Options{Shards: 1, Workload: twoNearRegions(), Binary: previous})
	fill := func(tag string, value int) {
		for first := 0; first < 12_000; first += 1000 {
			write := []any{"MSET"}
			for i := range 1000 {
				write = append(write, fmt.Sprint(tag, first+i), value)
			}
			w.surely(usWest, write...)
		}
	}
	w.surely(usWest, "MSET", "{small}0", 1, "{small}1", 1)
	w.surely(usWest, "SET", "{grown}0", 1)
	fill("{large}", 1)
	w.must(exec.CommandContext(t.Context(), previous, "backup", "create", "--to", url, "--addr", w.addrIn(usWest)).Run())
	w.surely(usWest, "MSET", "{small}0", 2, "{small}2", 2)
	fill("{grown}", 2)
	fill("{large}", 2)

	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest)}
	w.expectTool(false, "finish-upgrade` first", restore...)
	w.expectTool(false, "finish-upgrade` first, or add --break-sends", append(restore, "--partition", "small", "--at", "latest", "--replace")...)
	w.expectAll(usWest, "strong", 2, "{small}0")
	w.expectTool(false, "left 2 partitions alone", append(restore, "--match", "*", "--at", "latest", "--replace", "--break-sends")...)
	w.expectAll(usWest, "strong", 1, "{small}0", "{small}1")
	w.expectAll(usWest, "strong", 2, "{grown}0", "{large}0")
	w.awaitText("24002", func() string { return fmt.Sprint(w.do(usWest, "DBSIZE").Val()) })

	upgraded := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
	restore = []string{"restore", "--from", url, "--addr", upgraded.addrIn(usWest)}
	for _, words := range [][]string{append(restore, "--match", "*", "--replace", "--other-cluster"), restore} {
		if said, err := exec.CommandContext(t.Context(), previous, words...).CombinedOutput(); err == nil || !strings.Contains(string(said), "run this release's") {
			t.Errorf("the previous release's %q ends with %v:\n%s", words, err, said)
		}
	}
	upgraded.expectAll(usWest, "strong", nil, "{small}0", "{grown}0", "{large}0")
	upgraded.surely(usWest, "DEL", "homestead:restore")
	upgraded.expectTool(true, "Restored 12003 keys", restore...)
}
