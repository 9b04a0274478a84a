package cluster

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
	"github.com/homestead-db/homestead/internal/lab/noise"
)

func TestAWholeRestoreOverwritesNoEarlyClientsWrite(t *testing.T) {
	const key = "balance:{a}" // of the second shard
	for name, orders := range map[string]int{"a small user": 0, "a large user": 3} {
		t.Run(name, func(t *testing.T) {
			url := "file://" + filepath.Join(t.TempDir(), "backups")
			old := startWith(t, dev.Options{Shards: 2, Workload: twoNearRegions()})
			old.surely(usWest, "SET", key, "old")
			for i := range orders {
				old.surely(usWest, "SET", fmt.Sprint(key, i), noise.Of(key, 90_000))
			}
			old.expectTool(true, "has every write", "backup", "create", "--to", url, "--addr", old.addrIn(usWest))

			w := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
			restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest)}
			read := func() string { return w.strongly(usWest, key, []any{"GET", key}) }
			w.expectTool(true, "not finished", append(restore, "--shards", "0")...)
			early := w.surely(usWest, "EXISTS", key)
			w.surely(usWest, "SET", key, "confirmed")
			w.expectTool(false, "a client has written", restore...)
			w.awaitText("[confirmed]", read)
			w.surely(usWest, "DEL", key)
			w.surely(usWest, "HS.LOAD", key, 1, 0, "fence", "*") // as a run leaves it that is interrupted while the user has more keys
			w.expectTool(true, "Restored", restore...)
			w.awaitText("[old]", read)
			t.Run("nor lets it read", func(t *testing.T) {
				knownbug.Expect(t, "clients-meet-a-whole-restore", func(t testing.TB) {
					if early == int64(0) {
						t.Error("a key that was yet to be restored read as absent")
					}
				})
			})
		})
	}
}
