package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/storage/marks"
)

// A node saves what its peers' names resolve to, so that it can restart while the name servers
// are down. A restored copy of the cluster may use the same names for other hosts, and must not be
// led to its original. So the saved answers count only in their scope, which no copy shares.
// A gateway saves none, as only the names say which of the two it is to serve.

const (
	addressesFile = "addresses" // in a node's folder
	machineIDFile = "/etc/machine-id"
)

// startResolver gives the resolver what the last run knew, and keeps it informed of some addresses.
func (n *node) startResolver(of func() founding.ID, addresses func() []string) (stop func()) {
	place, saved, save := n.savedAddresses()
	scope := func() string {
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n.config.TokenKey, of(), place)))
	}
	n.resolver.Restore(saved, scope())
	ctx, cancel := context.WithCancel(context.Background())
	var keeper sync.WaitGroup
	keeper.Go(func() { n.resolver.Keep(ctx, addresses, scope, save) })
	return func() {
		cancel()
		keeper.Wait()
	}
}

// savedAddresses also returns what tells this process's place from a clone's.
func (n *node) savedAddresses() (place string, saved []byte, save func([]byte)) {
	if n.config.IsGateway() {
		return "", nil, func([]byte) {}
	}
	machine, _ := os.ReadFile(machineIDFile)                              // which many containers lack
	imprint, _ := marks.ImprintOf(filepath.Join(n.config.Dir, logFolder)) // as opening the folder has
	saved, save = n.keptFile(addressesFile)
	return fmt.Sprintf("%q %x", machine, imprint), saved, save
}

// listen is net.Listen, also for a name of this machine's that the name servers no longer give.
func (n *node) listen(address string) (net.Listener, error) {
	addresses, err := n.resolver.Resolve(context.Background(), address)
	if err != nil {
		return nil, err
	}
	ipv4 := slices.IndexFunc(addresses, func(a string) bool { return !strings.HasPrefix(a, "[") }) // which net.Listen prefers
	return net.Listen("tcp", addresses[max(0, ipv4)])
}

// knownAddresses returns all that the process may have to dial or to listen at, its own region's first.
func (n *node) knownAddresses() []string {
	p := n.config
	addresses := []string{p.PeerListen, p.ClientListen, p.ClusterListen}
	for _, region := range p.Cluster.ByDistance(n.self.Region) {
		for _, listed := range n.host.Directory().Record(region).Nodes {
			node, _ := n.lookup(listed.ID)
			addresses = append(addresses, node.PeerAddr, listed.PeerAddr)
		}
	}
	for _, node := range p.Cluster.Newcomers { // which the directory may have yet to list
		addresses = append(addresses, node.PeerAddr)
	}
	return slices.Compact(addresses)
}
