package node

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/node/config"
)

// regions presents a node to those who ask about the cluster's regions, or change them.
type regions struct{ *node }

// Membership implements server.Regions.
func (r regions) Membership() membership.Membership { return r.host.Directory().Membership() }

// Lanes implements server.Regions.
func (r regions) Lanes() (topology.RegionSet, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*call.Timeout)
	defer cancel()
	found := make(chan topology.RegionSet, 1)
	if err := r.awaitDirectory(ctx, func(done func(error)) {
		r.host.Directory().ConfirmLanes(func(lanes topology.RegionSet, err error) {
			found <- lanes
			done(err)
		})
	}); err != nil {
		return 0, err
	}
	return <-found, nil
}

// list carries out HS.ADMIN REGIONS.
func (r regions) list() ([]byte, error) {
	var all []directory.RegionStatus
	r.onHost(func() { all = r.host.Directory().Regions() })
	return json.Marshal(all)
}

// order carries out HS.ADMIN ADD-REGION and REMOVE-REGION.
func (r regions) order(ctx context.Context, name string, add bool) ([]byte, error) {
	region, listed := r.config.Cluster.RegionNamed(name)
	if !listed {
		return nil, directory.Refuse("%s runs with no region %.64q in its topology.toml", r.self.Name, name)
	}
	return []byte("OK"), r.awaitDirectory(ctx, func(done func(error)) { r.host.Directory().Give(directory.Order{Region: region, Add: add}, done) })
}

// A relisting stops a process in good order, for Run to start it again with more regions. All that it has is sized by their number.
type relisting struct{ next *config.Process }

func (relisting) Error() string { return "the cluster's file lists a new region" }

// relist carries out HS.ADMIN LIST-REGION. Of the files on its disk, the process takes only the cluster's.
func (r regions) relist(name string) ([]byte, error) {
	if _, listed := r.config.Cluster.RegionNamed(name); listed {
		return []byte("OK"), nil
	} else if !r.opening.done.Load() {
		return nil, r.opening.refusal()
	}
	loaded, err := config.Load(r.config.Files[0])
	if err != nil {
		return nil, directory.Refuse("%v", err)
	}
	was, is := settingsOf(r.config.Cluster), settingsOf(loaded.Cluster)
	if _, listed := loaded.Cluster.RegionNamed(name); !listed {
		return nil, directory.Refuse("the topology.toml of %s lists no region %.64q: describe that, run `homestead init`, and copy the folders to their hosts",
			r.self.Name, name)
	} else if loaded.Cluster.ID != r.config.Cluster.ID || loaded.Self != r.config.Self || !slices.Equal(was, is[:min(len(was), len(is))]) {
		return nil, directory.Refuse("the topology.toml of %s has other changes too, which need a restart by hand", r.self.Name)
	}
	next := *r.config
	next.Cluster = loaded.Cluster
	if err := Check(&next); err != nil {
		return nil, directory.Refuse("%s could not start again: %v", r.self.Name, err)
	}
	r.startAgain(relisting{&next})
	return []byte("OK"), nil
}

// checkListed refuses a file with too few regions for the node's data, or with more than the previous release could work beside.
func (n *node) checkListed() error {
	if n.config.IsGateway() {
		return nil
	}
	return n.host.Directory().Membership().Check(n.config.Cluster)
}
