package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// openPorts serves clients on the port that takes every key, and on the cluster port if there is one. The
// channel gets the first failure, or nil once the server has closed all of them. In that case closed is called first.
func (n *node) openPorts(closed func()) (ended <-chan error, err error) {
	anyKey, err := n.listen(n.config.ClientListen)
	if err != nil {
		return nil, fmt.Errorf("listening for clients: %w", err)
	}
	ports := []func() error{func() error { return n.server.Serve(anyKey) }}
	if address := n.config.ClusterListen; address != "" {
		cluster, err := n.listen(address)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("listening on the cluster port: %w", err), anyKey.Close())
		}
		n.onHost(func() { n.host.Directory().Serve(n.server) })
		ports = append(ports, func() error { return n.server.ServeCluster(cluster) })
	}
	each, all := make(chan error, len(ports)), make(chan error, 1)
	for _, serve := range ports {
		go func() { each <- serve() }()
	}
	go func() {
		var err error
		for i := 0; i < len(ports) && err == nil; i++ {
			err = <-each
		}
		if err == nil {
			closed()
		}
		all <- err
	}()
	return all, nil
}

// awaitTurns keeps a node that has handed over its leads until slot maps have ceased to name it, and it has had
// a moment to redirect its clients.
func (n *node) awaitTurns() {
	const maxTime, redirectTime = time.Second, 100 * time.Millisecond
	turning := func() bool {
		layout := n.host.Directory().Layout()
		return layout.Direct && slices.ContainsFunc(layout.Shards, func(s topology.ShardLayout) bool {
			return s.Phase == topology.Turning || s.Primary.Node == n.self.ID
		})
	}
	if n.config.ClusterListen == "" || !turning() {
		return
	}
	for deadline := time.Now().Add(maxTime); turning() && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(redirectTime)
}
