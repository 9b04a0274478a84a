package node

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/directory"
)

const (
	// promiseTime is how long an operator waits for the other regions to follow an order to finish an upgrade.
	promiseTime     = 15 * time.Second
	promiseInterval = 50 * time.Millisecond
	// askedAtOnce bounds the connections that a check of the nodes' releases has open.
	askedAtOnce = 128
)

// finishUpgrade raises the cluster's format to this release's.
func (n *node) finishUpgrade(ctx context.Context) ([]byte, error) {
	if n.host.Format() < wire.Newest {
		if err := n.checkReleases(); err != nil {
			return nil, err
		}
	}
	if err := n.awaitDirectory(ctx, n.host.Directory().FinishUpgrade); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, promiseTime)
	defer cancel()
	for n.host.Format() < wire.Newest {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("the order is stored, so no node can go back, and format %d begins once every region has taken it: see `homestead status`", wire.Newest)
		case <-time.After(promiseInterval):
		}
	}
	return fmt.Appendf(nil, "The upgrade is finished: the cluster writes format %d.", wire.Newest), nil
}

// checkReleases asks every node what it runs now, as the directory may not yet show that one has gone back.
func (n *node) checkReleases() error {
	var mu sync.Mutex
	var behind, gateways []string
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	d := n.host.Directory()
	for region := range topology.Region(len(n.config.Cluster.Regions)) {
		if !d.Membership().Present().Has(region) {
			continue
		}
		for _, listed := range d.Record(region).Nodes {
			asking.Go(func() error {
				peer, _ := n.lookup(listed.ID)
				reads, outdated, _ := n.transport.AskRelease(peer) // one that is silent reads nothing
				mu.Lock()
				defer mu.Unlock()
				if reads < wire.Newest {
					behind = append(behind, listed.Name)
				}
				for _, g := range outdated {
					gateways = append(gateways, g.Name)
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // none fails
	if slices.Sort(behind); len(behind) > 0 {
		return directory.NotUpgraded(behind)
	}
	if slices.Sort(gateways); len(gateways) > 0 {
		return fmt.Errorf("nothing has changed, as the gateways at %q run a release that would be refused afterwards: upgrade or stop them", slices.Compact(gateways))
	}
	return nil
}
