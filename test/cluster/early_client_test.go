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
	"github.com/homestead-db/homestead/internal/lab/noise"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

// expectFenced fails if a request gets an answer, in any region.
func (w world) expectFenced(words ...any) {
	w.Helper()
	for _, region := range w.cluster.Regions {
		w.eventually("the refusal", func() error {
			reply := w.do(region, words...)
			if reply.Err() == nil {
				w.Fatalf("amid a restore, %v gives %v in %s", words, reply.Val(), region)
			} else if strings.Contains(reply.Err().Error(), "is being restored") {
				return nil
			}
			return reply.Err()
		})
	}
}

// awaitVerdict returns once `homestead status` says something.
func (w world) awaitVerdict(succeeds bool, text string) {
	w.eventually(text, func() error {
		if output, err := w.tool("status", "--addr", w.addrIn(usWest)); (err == nil) != succeeds || !strings.Contains(output, text) {
			return fmt.Errorf("status says %s", output)
		}
		return nil
	})
}

func TestAWholeRestoreKeepsClientsAway(t *testing.T) {
	const key, halfWritten = "balance:{a}", "{d}" // of the second shard
	dir := t.TempDir()
	url := buckettest.FolderAt(t, dir)
	old := startWith(t, dev.Options{Shards: 2, Workload: twoNearRegions()})
	old.surely(usWest, "SET", key, "old")
	old.surely(usWest, "SET", halfWritten, "old")
	for i := range 3 {
		old.surely(usWest, "SET", fmt.Sprint(key, i), noise.Of(key, 90_000))
	}
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))

	w := open(t, devtest.Start(t, dev.Options{Shards: 2, Workload: twoNearRegions()}).ManifestPath())
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest)}
	read := func() string { return w.strongly(usWest, key, []any{"GET", key}) }
	w.expectTool(false, "2001", append(restore, "--at", "2001-01-01T00:00:00Z")...)
	w.surely(usWest, "DEL", key) // as a restore that was refused leaves no fence
	index, err := filepath.Glob(filepath.Join(dir, "shards/00001/*/index"))
	w.must(errors.Join(err, os.Rename(index[0], index[0]+".away"), os.Mkdir(index[0], 0o700)))
	w.expectTool(false, "refuses clients until", restore...) // as the bucket has failed, and the backup may be sound
	w.expectFenced("DEL", key)
	w.expectFenced("HS.FEED", "CREATE", "early", "MATCH", "*")
	w.must(errors.Join(os.Remove(index[0]), os.Rename(index[0]+".away", index[0])))

	w.expectTool(true, "not finished", append(restore, "--shards", "0")...)
	w.expectFenced("SET", key, "early") // after which no region's copy is from before the restore
	w.expectFenced("EXISTS", key)
	w.expectFenced("HGETALL", key)
	w.expectFenced("SCAN", 0, "MATCH", key)
	w.awaitVerdict(false, "A whole restore has not finished")
	w.expectTool(false, "had yet to fill it", "export", "--addr", w.addrIn(usWest), "--match", key)
	amid := buckettest.Folder(t)
	w.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", amid, "--addr", w.addrIn(usWest))
	w.expectTool(false, "was itself being filled", "restore", "--from", amid, "--addr", old.addrIn(usWest), "--match", "*", "--other-cluster", "--break-sends")
	w.awaitPage(usWest, "/servingz", "is being restored")
	w.awaitPage(usWest, "/servingz/anywhere", "serving\n") // or no Service would lead the next run to a gateway
	w.surely(usWest, "HS.LOAD", key, 1, 0, "fence", "*")   // as a run leaves it that is interrupted while the user has more keys
	w.expectTool(true, "Restored", restore...)
	w.awaitText("[old]", read)
	w.awaitVerdict(true, "is healthy")

	w.surely(usWest, "DEL", key, key+"0", key+"1", key+"2")
	w.surely(usWest, "DEL", halfWritten)
	w.awaitText("0", func() string { return fmt.Sprint(w.do(usWest, "DBSIZE").Val()) })
	w.expectTool(false, "has been in use", restore...)

	w = open(t, devtest.Start(t, dev.Options{Shards: 2, Workload: twoNearRegions()}).ManifestPath())
	restore = []string{"restore", "--from", url, "--addr", w.addrIn(usWest)}
	w.expectTool(true, "not finished", append(restore, "--shards", "0")...)
	w.surely(usWest, "HS.LOAD", halfWritten, 1, 0, "fence", "")
	w.surely(usWest, "HS.FENCE", "OFF")
	w.surely(usWest, "SET", key, "confirmed")
	w.expectTool(false, "only fills an empty one", restore...)
	addMissing := append(restore, "--match", "*", "--other-cluster", "--break-sends")
	w.expectTool(false, `left 1 partitions alone, such as "a"`, addMissing...)
	w.expectAll(usWest, "strong", "old", halfWritten)
	w.expectTool(true, "confirmed", "export", "--addr", w.addrIn(usWest))
	w.awaitText("[confirmed]", read)

	w.surely(usWest, "HS.LOAD", key, 1, 0, "fence", "*")
	w.expectTool(false, "left 2 partitions alone", addMissing...) // as that fence is not a whole restore's
	w.awaitVerdict(false, `the clients of partition "a"`)
	w.awaitVerdict(false, "the same --match") // or else its other keys would go back too
}
