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
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// A process saves what its peers' names resolve to, so that it can restart while the name servers
// are down. A restored copy of the cluster may use the same names for other hosts, and must not be
// led to its original. So the saved answers count only in their scope, which no copy shares.

const (
	addressesFile = "addresses" // in a node's folder
	machineIDFile = "/etc/machine-id"
	bootIDFile    = "/proc/sys/kernel/random/boot_id"
)

// startResolver gives the resolver what the last run knew, and keeps it informed of some addresses.
func (n *node) startResolver(of func() founding.ID, addresses func() []string) (stop func()) {
	place, saved, save := n.savedAddresses()
	scope := func() string {
		var id founding.ID
		if !n.config.IsGateway() { // which starts without one
			id = of()
		}
		return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n.config.TokenKey, id, place)))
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
	if !n.config.IsGateway() {
		machine, _ := os.ReadFile(machineIDFile)                              // which many containers lack
		imprint, _ := marks.ImprintOf(filepath.Join(n.config.Dir, logFolder)) // as opening the folder has
		saved, save = n.keptFile(addressesFile)
		return fmt.Sprintf("%q %x", machine, imprint), saved, save
	}
	// A gateway has no folder, and nothing but the boot tells its machine from a clone.
	boot, _ := os.ReadFile(bootIDFile)
	dir, unknown := gatewayCache()
	path := filepath.Join(dir, n.config.Cluster.ID+"-"+n.self.Name)
	if len(boot) > 0 && unknown == nil {
		saved, _ = os.ReadFile(path)
	}
	return string(boot), saved, func(data []byte) {
		err := unknown
		if err == nil {
			err = os.MkdirAll(dir, 0o700)
		}
		if err == nil {
			err = atomicfile.Write(path, data, 0o600)
		}
		if err != nil {
			n.logger.Warn(unsavedAddresses, "error", err)
		}
	}
}

const unsavedAddresses = "cannot save the nodes' IP addresses, so a restart will need the name servers: " +
	"set XDG_CACHE_HOME to a folder that the gateway can write"

func gatewayCache() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "homestead", "gateways"), err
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
