package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/storage/latency"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
	"github.com/homestead-db/homestead/internal/sys/directio"
)

// The contents of a node's folder.
const (
	identityFile = "identity"
	foundingFile = "founding"
	storeFolder  = "store"
	logFolder    = "log"
	// A node can start without either of these, and learns them again from its peers.
	directoryFile = "directory"
	holdersFile   = "holders" // which instance has each name in the region
)

const segmentBytes = 32 << 20

// openStore converts an earlier release's folder only once all else that a start needs is
// known to be there. Up to then that release can still use it.
func (n *node) openStore(ctx context.Context) (err error) {
	p := n.config
	if _, err := os.ReadFile(filepath.Join(p.Dir, identityFile)); directio.Unreadable(err) {
		n.logger.Warn("the folder's identity is damaged, so the node takes the folder for its own", "error", err)
		if err := os.Remove(filepath.Join(p.Dir, identityFile)); err != nil {
			return err
		}
	}
	claim, err := checkFolder(p.Dir, p.Cluster, p.Self)
	if err != nil {
		return err
	}
	if err := n.checkFounding(claim != nil); err != nil {
		return err
	}
	if n.marks, err = marks.Open(p.Dir, p.Cluster.ID+" "+n.self.Name, p.Cluster.Shards); err != nil {
		return fmt.Errorf("keeping the marks that tell a crash from an old disk: %w", err)
	}
	if claim != nil {
		if err := tryPorts(p.PeerListen, p.ClientListen); err != nil {
			return err
		} else if err := claim(); err != nil {
			return err
		}
	}
	n.store, err = store.Open(filepath.Join(p.Dir, storeFolder), store.Options{
		FS: n.disk.FS(), MemoryBytes: p.MemoryBytes, Logger: n.logger, Fatal: world{n}.Fail, Upgrade: command.UpgradeChunk, Opening: ctx,
		Converting: n.opening.convert, Gauge: latency.NewGauge(n.Now),
	})
	return err
}

func tryPorts(addresses ...string) error {
	for _, address := range addresses {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("listening: %w", err)
		}
		_ = listener.Close() // nobody has used it
	}
	return nil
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

// A folder's identity ends with a line for its format. Earlier releases refuse one that has it, and quote it.
const (
	formatLine  = "format 5, for releases after v0.5.0: run one of those, and do not empty this folder\n"
	format4Line = "format 4, for releases after v0.4.0: run one of those, and do not empty this folder\n"
	format3Line = "format 3, for releases after v0.3.0: run one of those, and do not empty this folder\n"
)

// checkFolder makes sure that a folder is the node's, or nobody's yet. Its identity covers all that
// gives meaning to the numbers in its data. If that has yet to be written, claim does so.
func checkFolder(dir string, c *topology.Cluster, self topology.Node) (claim func() error, err error) {
	first := fmt.Sprintf("cluster %s with %d shards, node %s\n", c.ID, c.Shards, self.Name) // all that v0.2.0 wrote
	identity := fmt.Sprintf("%sid %d in %s, of the regions %s\n", first, self.ID, c.Regions[self.Region], strings.Join(c.Regions, " "))

	path := filepath.Join(dir, identityFile)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !directio.Unreadable(err) {
		return nil, err
	}
	claim = func() error { return atomicfile.WriteDurably(path, []byte(identity+formatLine), 0o600) }
	switch found := string(data); {
	case found == identity+formatLine:
		return nil, nil
	case found == "":
		return claim, makeFolder(dir)
	case found == identity+format4Line:
		return claim, nil
	case found == first || found == identity || found == identity+format3Line:
		return inheriting(dir, claim), nil
	case strings.HasPrefix(found, identity):
		return nil, fmt.Errorf("%s has %q, which this release cannot read: run the release that wrote it", dir, found[len(identity):])
	default:
		return nil, fmt.Errorf("%s holds the data of %q, not of %q: mend the cluster's file, use another folder, or empty this one", dir, withoutFormat(found), identity)
	}
}

// inheriting makes a claim on an earlier release's folder save its founding first, as only
// the old identity shows that it has one.
func inheriting(dir string, claim func() error) func() error {
	return func() error {
		if err := saveFounding(dir, founding.Record{ID: founding.Inherited}); err != nil {
			return err
		}
		return claim()
	}
}

func withoutFormat(identity string) string {
	if end := strings.Index(identity, "\nformat "); end >= 0 {
		return identity[:end+1]
	}
	return identity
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
