package cluster

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/noise"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
)

func TestARestoreThatWasTakenForStoppedOverwritesNothing(t *testing.T) {
	const note = "homestead:restore"
	url := buckettest.Folder(t)
	old, keys := startWith(t, dev.Options{Shards: 8, Workload: twoNearRegions()}), newKeys(usWest)
	set := func(w world, value int) {
		w.eventually("writes", func() error {
			return w.pipeline(usWest, keys, func(key string) []any { return []any{"SET", key, value} }).err
		})
	}
	set(old, 1)
	for i := range 3 { // so that one user is fenced
		old.surely(usWest, "SET", fmt.Sprint("{large}", i), noise.Of("large", 90_000))
	}
	old.expectTool(true, "has every write", "backup", "create", "--no-encrypt", "--to", url, "--addr", old.addrIn(usWest))

	w := open(t, devtest.Start(t, dev.Options{Shards: 1, Workload: twoNearRegions()}).ManifestPath())
	restore := []string{"restore", "--from", url, "--addr", w.addrIn(usWest), "--parallel", "1"}
	// It lacks a shard, so that it cannot finish however late it is paused.
	first := exec.CommandContext(t.Context(), devtest.Binary(t), append(restore, "--shards", "0-6")...)
	w.must(first.Start())
	w.eventually("the first run to begin", func() error {
		for range 2000 {
			if begun, _ := w.do(usWest, "HEXISTS", note, 0).Bool(); begun {
				return first.Process.Signal(syscall.SIGSTOP)
			}
		}
		return fmt.Errorf("%s lacks the first shard", note)
	})
	w.expectTool(true, "Restored", append(restore, "--others-stopped")...)
	set(w, 2)
	w.must(first.Process.Signal(syscall.SIGCONT))
	t.Log("the first run ended with", first.Wait())
	w.expectAll(usWest, "strong", 2, keys...)
	w.awaitText("[90000]", func() string { return w.strongly(usWest, "{large}", []any{"STRLEN", "{large}2"}) })
	w.awaitText("LIFTED", func() string { return fmt.Sprint(w.do(usWest, "HS.MOVE", keys[0], usEast, "PIN", "FENCED").Err()) })
	if got := w.strongly(usWest, note, []any{"EXISTS", note}); got != "[0]" {
		t.Errorf("the note is back: %s", got)
	}
}
