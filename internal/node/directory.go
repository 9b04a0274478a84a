package node

import (
	"context"
	"fmt"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
)

func (n *node) lookup(id topology.NodeID) (topology.Node, bool) { return n.host.Directory().Lookup(id) }

func (n *node) regionStatus() (s directory.Status) {
	n.onHost(func() { s = n.host.Directory().Status() })
	return s
}

// reassign makes some of this region's nodes active, and drains others.
func (n *node) reassign(ctx context.Context, add, drain []string) ([]byte, error) {
	return []byte("OK"), n.amend(ctx, func(r *directory.Record) error { return r.Reassign(add, drain) })
}

// amend changes this region's record.
func (n *node) amend(ctx context.Context, change func(*directory.Record) error) error {
	return n.awaitDirectory(ctx, func(done func(error)) { n.host.Directory().Amend(change, done) })
}

// awaitDirectory starts a change to the directory on the host, and returns its outcome.
func (n *node) awaitDirectory(ctx context.Context, start func(done func(error))) error {
	ended := make(chan error, 1)
	n.onHost(func() { start(func(err error) { ended <- err }) })
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return fmt.Errorf("the directory may yet change: %w", ctx.Err())
	}
}

func names(args [][]byte) (names []string) {
	for _, arg := range args {
		names = append(names, string(arg))
	}
	return names
}
