package node

import (
	"context"
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// promiseTime is how long an operator waits for the other regions to follow an order to finish an upgrade.
	promiseTime     = 15 * time.Second
	promiseInterval = 50 * time.Millisecond
)

// finishUpgrade raises the cluster's format to this release's.
func (n *node) finishUpgrade(ctx context.Context) ([]byte, error) {
	if err := n.awaitDirectory(ctx, n.host.Directory().FinishUpgrade); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, promiseTime)
	defer cancel()
	for n.host.Format() < wire.Newest {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("the order is stored, and format %d begins once every region has taken it: see `homestead status`", wire.Newest)
		case <-time.After(promiseInterval):
		}
	}
	return fmt.Appendf(nil, "The upgrade is finished: the cluster writes format %d.", wire.Newest), nil
}
