package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/storage/folder"
)

func tryToTake(t *testing.T, dir string) error {
	c := smallCluster()
	n := &node{config: &config.Process{Cluster: c, Self: c.Nodes[0]}, self: c.Nodes[0]}
	n.config.Dir = dir
	n.openDisk()
	found, err := folder.Check(dir, c, n.self)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = n.anchor.Close() })
	return n.takeFolder(found)
}

func TestAFolderIsTakenOnce(t *testing.T) {
	dir := t.TempDir()
	if first, second := tryToTake(t, dir), tryToTake(t, dir); first != nil || !errors.Is(second, anchor.ErrInUse) {
		t.Errorf("the first process got %v, and the second %v", first, second)
	}
}

func TestAFolderThatAnEarlierReleaseIsUsingIsLeftAlone(t *testing.T) {
	const older = "cluster c with 4 shards, node a\n"
	for _, name := range []string{"store/LOCK", "store.old/LOCK", "store/old/LOCK", "store/04096/LOCK"} {
		dir := t.TempDir()
		path, identity := filepath.Join(dir, name), filepath.Join(dir, folder.Identity)
		err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(identity, []byte(older), 0o600))
		file, unmade := os.Create(path)
		// This kind of lock conflicts with its own process's, as Pebble's does with another's.
		if err = errors.Join(err, unmade, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})); err != nil {
			t.Fatal(err)
		}
		p := &config.Process{Cluster: smallCluster(), Self: smallCluster().Nodes[0]}
		p.Dir = dir
		_, err = RestoreInPlace(t.Context(), []*config.Process{p}, 0, firstRestore, func(*config.Process, founding.ID) {})
		if left, _ := os.ReadFile(identity); !errors.Is(err, anchor.ErrInUse) || string(left) != older {
			t.Errorf("with %s locked, got %v, and the identity is %q", name, err, left)
		}
		_ = file.Close()
	}
}
