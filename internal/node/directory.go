package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/atomicfile"
	"github.com/homestead-db/homestead/internal/directory"
	"github.com/homestead-db/homestead/internal/topology"
)

// directoryFile holds the last copy of the directory. A node that lacks it starts
// from the cluster's file, and catches up from its peers.
const directoryFile = "directory"

func (n *node) savedDirectory() (saved []byte, save func([]byte)) {
	if n.config.IsGateway() {
		return nil, nil
	}
	path := filepath.Join(n.config.Dir, directoryFile)
	saved, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot read the saved directory", "error", err)
	}
	return saved, func(data []byte) {
		if err := atomicfile.WriteDurably(path, data, 0o600); err != nil {
			n.logger.Warn("cannot save the directory", "error", err)
		}
	}
}

func (n *node) lookup(id topology.NodeID) (topology.Node, bool) { return n.host.Directory().Lookup(id) }

func (n *node) regionStatus() (s directory.Status) {
	n.onHost(func() { s = n.host.Directory().Status() })
	return s
}

// reassign makes some of this region's nodes active, and drains others.
func (n *node) reassign(ctx context.Context, add, drain []string) ([]byte, error) {
	ended := make(chan error, 1)
	n.onHost(func() {
		n.host.Directory().Amend(
			func(r *directory.Record) error { return r.Reassign(add, drain) },
			func(err error) { ended <- err },
		)
	})
	select {
	case err := <-ended:
		return []byte("OK"), err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func names(args [][]byte) (names []string) {
	for _, arg := range args {
		names = append(names, string(arg))
	}
	return names
}
