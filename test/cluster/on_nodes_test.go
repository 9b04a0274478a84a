package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestNodesBackUpToAFolderAndRestoreThoughSomeFail(t *testing.T) {
	const note = "homestead:restore"
	url, keyFile := buckettest.Folder(t), filepath.Join(t.TempDir(), "key")
	old := startWith(t, dev.Options{Shards: 12, Workload: twoNearRegions()})
	old.must(os.WriteFile(keyFile, []byte(strings.Repeat("5a", 32)), 0o600))
	keys := append(newKeys(usWest), newKeys(usEast)...)
	old.incrementAll(usWest, keys...)
	old.surely(usWest, "HS.MOVE", keys[0], usEast, "PIN")
	total := old.fillOrders(12) + len(keys)
	old.fault("kill", old.cluster.NodesOf(usWest)[2].Name)
	old.expectTool(true, "has every write", "backup", "create", "--on-nodes", "--key-file", keyFile, "--to", url, "--addr", old.addrIn(usWest))
	old.fault("kill", old.cluster.Regions...)
	old.expectTool(true, "is sound", "backup", "verify", "--key-file", keyFile, "--from", url)

	w := open(t, devtest.Start(t, dev.Options{Shards: 5, Workload: twoNearRegions()}).ManifestPath())
	restore := []string{"restore", "--on-nodes", "--key-file", keyFile, "--from", url, "--addr", w.addrIn(usWest)}
	w.expectTool(false, "only for a whole restore", append(restore, "--match", "*")...)
	run, paused := w.startTool(t.TempDir(), restore...), w.cluster.NodesOf(usWest)[1].Name
	w.eventually("the writing to begin", func() error {
		for range 2000 {
			if begun, _ := w.do(usWest, "HEXISTS", note, 0).Bool(); begun {
				return nil
			} else if state, _ := w.do(usWest, "HS.FENCE").Slice(); len(state) > 0 && state[0] == "off" && w.at(usWest).DBSize(t.Context()).Val() > 0 {
				return nil
			}
		}
		return errors.New("the note lacks the first shard")
	})
	w.fault("pause", paused)
	if said := run.expect(true).output.String(); !strings.Contains(said, fmt.Sprint("Restored ", total, " keys")) {
		t.Fatalf("it should have restored %d keys:\n%s%s", total, said, &run.said)
	}
	w.incrementAll(usWest, keys...)
	w.fault("resume", paused)
	w.awaitReady()
	w.expectEverywhere(2, keys...)
	w.expectKeys(usEast, total, 0)
	w.awaitHome(usWest, usEast, true, append(keys[len(keys)/2:], keys[0])...)
}

// The nodes are started first, and so lack the keys.
func TestNodesUseTheCommandsKeysToS3(t *testing.T) {
	old := open(t, devtest.Start(t, dev.Options{Shards: 2, Workload: twoNearRegions()}).ManifestPath())
	w := open(t, devtest.Start(t, dev.Options{Shards: 3, Workload: twoNearRegions()}).ManifestPath())
	url, keys := buckettest.S3(t), newKeys(usWest)
	old.incrementAll(usWest, keys...)
	old.expectTool(true, "has every write", "backup", "create", "--on-nodes", "--no-encrypt", "--to", url, "--addr", old.addrIn(usEast))
	w.expectTool(true, fmt.Sprint("Restored ", len(keys), " keys"), "restore", "--on-nodes", "--from", url, "--addr", w.addrIn(usEast))
	w.expectEverywhere(1, keys...)
}

// A node would hold the hash about six times over. Without the first reading, it finds that out after it has written other users.
func TestACollectionThatIsTooLargeForANodeIsRestoredByTheCommand(t *testing.T) {
	const fields, fieldBytes = 2000, 10_000
	options := dev.Options{Shards: 2, MemoryBytes: 128 << 20, Workload: twoNearRegions()}
	old, url, keys, hash := startWith(t, options), buckettest.Folder(t), newKeys(usWest), newKey(usEast)
	old.incrementAll(usWest, keys...)
	value := func(field int) string { return fmt.Sprintf("%0*d", fieldBytes, field) }
	for first := 0; first < fields; first += 50 {
		write := []any{"HSET", hash}
		for field := first; field < first+50; field++ {
			write = append(write, field, value(field))
		}
		old.eventually("a write", func() error { return old.do(usEast, write...).Err() })
	}
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))
	old.fault("kill", old.cluster.Regions...)

	for _, skips := range []bool{false, true} {
		w := open(t, devtest.Start(t, options).ManifestPath())
		run := w.startTool(t.TempDir(), "restore", "--on-nodes", fmt.Sprint("--skip-verify=", skips), "--from", url, "--addr", w.addrIn(usWest)).expect(true)
		if said := run.output.String() + run.said.String(); !strings.Contains(said, fmt.Sprint("Restored ", len(keys)+1, " keys")) ||
			strings.Count(said, "passes through this command") != 1 {
			t.Fatalf("it should have restored %d keys, and one shard by itself:\n%s", len(keys)+1, said)
		}
		w.expectEverywhere(1, keys...)
		var got map[string]string
		w.eventually("the hash", func() (err error) {
			got, err = w.at(usEast).HGetAll(t.Context(), hash).Result()
			return err
		})
		for field := range fields {
			if got[fmt.Sprint(field)] != value(field) {
				t.Fatalf("field %d differs, among %d", field, len(got))
			}
		}
		w.fault("kill", w.cluster.Regions...)
	}
}
