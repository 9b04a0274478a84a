package cluster

import (
	"archive/zip"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

// One node gets its folder of v0.3.0 back, with the store behind a link, on a disk that
// holds its conversion up.
func TestANodeAnswersWhileItConverts(t *testing.T) {
	archive, err := zip.OpenReader(filepath.Join(fixtureDir, "v0.3.0.zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = archive.Close() }()
	o := dev.Options{Dir: t.TempDir()}
	if o.Binary, err = os.Executable(); errors.Join(err, os.CopyFS(o.Dir, archive)) != nil {
		t.Fatal("cannot unpack the fixture")
	}
	w, id := startRestored(t, o)
	node, volume := w.cluster.NodesOf(usEast)[0], filepath.Join(t.TempDir(), "volume")
	store := filepath.Join(node.Dir, "store")
	w.fault("wipe", node.Name)
	older, err := fs.Sub(archive, "data/"+node.Name)
	w.must(errors.Join(err, os.CopyFS(node.Dir, older), os.Rename(store, volume), os.Symlink(volume, store)))
	restoreInPlace(t, "--founding", id, node.Config)
	w.setDisk(node.Name, frozen.in(aTable))
	w.fault("start", node.Name)

	const progress = "an earlier release's data to be converted"
	w.eventually("status to show the progress", func() error {
		if output, exit := exec.Command(devtest.Binary(t), "status", "--addr", node.Addr).CombinedOutput(); exit == nil || !strings.Contains(string(output), progress) {
			return fmt.Errorf("it says:\n%s", output)
		}
		return nil
	})
	w.must(w.expectPage(node.Name, "/healthz", "ok"))
	w.must(w.expectPage(node.Name, "/readyz", progress))
	client := w.connect(node.Addr)
	w.eventually("it to pass calls on", func() error {
		return errors.Join(client.Set(t.Context(), "note:{us-east/early}", 1, 0).Err(), client.Del(t.Context(), "note:{us-east/early}").Err())
	})
	w.must(w.expectPage(node.Name, "/readyz", progress))

	w.setDisk(node.Name, sound)
	w.awaitReady()
	w.expectFixtureData()
	if target, err := os.Readlink(store); target != volume {
		t.Errorf("the store has left its volume: %v", err)
	}
}
