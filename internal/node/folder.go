package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/storage/wal"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// The contents of a node's folder.
const (
	identityFile = "identity"
	damagedFile  = "damaged" // says that the store is to be set aside
	storeFolder  = "store"
	logFolder    = "log"
	// A node can start without either of these, and learns them again from its peers.
	directoryFile = "directory"
	holdersFile   = "holders" // which instance has each name in the region
)

const segmentBytes = 32 << 20

// openStore opens the node's store. One that is too damaged for that is set aside,
// which makes the node an empty member that its peers rebuild.
func (n *node) openStore() (err error) {
	dir := n.config.Dir
	if err := claimFolder(dir, n.config.Cluster, n.config.Self); err != nil {
		return err
	}
	if n.marks, err = marks.Open(dir, n.config.Cluster.ID+" "+n.self.Name, n.config.Cluster.Shards); err != nil {
		return fmt.Errorf("keeping the marks that tell a crash from an old disk: %w", err)
	}
	options := store.Options{FS: n.disk.FS(), MemoryBytes: n.config.MemoryBytes, Logger: n.logger, Fatal: world{n}.Fail}
	if _, err := os.Stat(filepath.Join(dir, damagedFile)); err != nil {
		if n.store, err = store.Open(filepath.Join(dir, storeFolder), options); !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
	n.logger.Error("the store is too damaged to open, so setting it aside until its shards are found on other nodes")
	// A marker that came back would set the new store aside too.
	marker := filepath.Join(dir, damagedFile)
	if err := store.SetAside(options.FS, filepath.Join(dir, storeFolder)); err != nil {
		return err
	} else if err := errors.Join(os.RemoveAll(marker), atomicfile.SyncEntry(marker)); err != nil {
		return err
	}
	n.store, err = store.Open(filepath.Join(dir, storeFolder), options)
	return err
}

// dropAside deletes a store that was set aside, once no replica is left without a copy.
func (n *node) dropAside() {
	if !n.store.HasAside() {
		return
	}
	found := false
	n.onHost(func() { found = !slices.ContainsFunc(n.host.Cells(), (*cell.Cell).Bereft) })
	if !found {
		return
	}
	n.logger.Info("deleting the damaged store, as other nodes have all its shards")
	if err := n.store.DropAside(); err != nil {
		n.logger.Warn("cannot delete the damaged store", "error", err)
	}
}

// keptFile returns what a small file in the folder holds, and a way to replace that.
func (n *node) keptFile(name string) (saved []byte, save func([]byte)) {
	if n.config.IsGateway() {
		return nil, nil
	}
	path := filepath.Join(n.config.Dir, name)
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the saved "+name, "error", err)
	}
	return saved, func(data []byte) {
		if err := atomicfile.WriteDurably(path, data, 0o600); err != nil {
			n.logger.Warn("cannot save the "+name, "error", err)
		}
	}
}

func markDamaged(dir string) error {
	return atomicfile.WriteDurably(filepath.Join(dir, damagedFile), nil, 0o600)
}

// claimFolder makes sure that a folder is the node's, or nobody's yet. Its identity
// covers all that gives meaning to the numbers in its data.
func claimFolder(dir string, c *topology.Cluster, self topology.Node) error {
	// Up to v0.2.0 the file had only the first line. They refuse one that has more,
	// which keeps them from formats that they would misread.
	brief := fmt.Sprintf("cluster %s with %d shards, node %s\n", c.ID, c.Shards, self.Name)
	identity := fmt.Sprintf("%sid %d in %s, of the regions %s\n", brief, self.ID, c.Regions[self.Region], strings.Join(c.Regions, " "))

	path := filepath.Join(dir, identityFile)
	found, err := os.ReadFile(path)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case string(found) == identity:
		return nil
	case len(found) > 0 && string(found) != brief:
		return fmt.Errorf("%s holds the data of %q, not of %q: mend the cluster's file, use another folder, or empty this one", dir, found, identity)
	}
	if err := makeFolder(dir); err != nil {
		return err
	}
	return atomicfile.WriteDurably(path, []byte(identity), 0o600)
}

// makeFolder is os.MkdirAll, made to outlast a loss of power.
func makeFolder(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(filepath.Clean(dir))); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil { // another node may have made a parent meanwhile
		return err
	}
	return atomicfile.SyncEntry(dir)
}

func (n *node) openLog(replay host.Replay) (disk host.Disk, err error) {
	n.log, err = wal.Open(filepath.Join(n.config.Dir, logFolder), wal.Options{FS: n.disk.FS(), SegmentBytes: segmentBytes, Logger: n.logger, Delay: n.config.SyncDelay}, replay)
	return n.log, err
}
