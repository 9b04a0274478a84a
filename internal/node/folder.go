package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/host"
	"github.com/homestead-db/homestead/internal/store"
	"github.com/homestead-db/homestead/internal/wal"
)

// The contents of a node's folder.
const (
	identityFile = "identity"
	damagedFile  = "damaged" // says that the store is to be discarded
	storeFolder  = "store"
	logFolder    = "log"
)

const segmentBytes = 32 << 20

// openStore opens the node's store. A damaged one is discarded along with the
// log, which makes the node an empty member that its peers rebuild.
func (n *node) openStore() (err error) {
	dir := n.config.Dir
	if err := n.claimFolder(); err != nil {
		return err
	}
	options := store.Options{FS: n.config.FS, MemoryBytes: n.config.MemoryBytes, Logger: n.logger, Fatal: world{n}.Fail}
	if _, err := os.Stat(filepath.Join(dir, damagedFile)); err != nil {
		if n.store, err = store.Open(filepath.Join(dir, storeFolder), options); !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
	n.logger.Warn("discarding damaged data, to rebuild it from the other nodes")
	if err := markDamaged(dir); err != nil {
		return err
	}
	for _, name := range []string{logFolder, storeFolder, damagedFile} {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	n.store, err = store.Open(filepath.Join(dir, storeFolder), options)
	return err
}

func markDamaged(dir string) error { return os.WriteFile(filepath.Join(dir, damagedFile), nil, 0o600) }

// claimFolder makes sure that the folder is this node's, or nobody's yet.
func (n *node) claimFolder() error {
	c := n.config
	identity := fmt.Sprintf("cluster %s with %d shards, node %s\n", c.Cluster.ID, c.Cluster.Shards, c.Self.Name)
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(c.Dir, identityFile)
	found, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(found) == 0:
		return os.WriteFile(path, []byte(identity), 0o600)
	case err == nil && string(found) != identity:
		return fmt.Errorf("%s holds the data of %q, not of %q: use another folder, or empty this one", c.Dir, found, identity)
	}
	return err
}

func (n *node) openLog(replay host.Replay) (disk host.Disk, err error) {
	n.log, err = wal.Open(filepath.Join(n.config.Dir, logFolder), wal.Options{FS: n.config.FS, SegmentBytes: segmentBytes, Logger: n.logger}, replay)
	return n.log, err
}
