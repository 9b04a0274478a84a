package config

import (
	"fmt"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/transport"
)

const maxRTTMillis = 10_000

// clusterFile is the form in which every process gets the cluster's topology.
// A region's place in the list and a node's id are recorded on the nodes'
// disks, so neither may change.
type clusterFile struct {
	Version int      `toml:"version"`
	ID      string   `toml:"id"`
	Shards  int      `toml:"shards"`
	Regions []string `toml:"regions"`
	// Added counts those, at the end, that the cluster was not founded with. It is unknown to releases up to v0.6.0.
	Added     int         `toml:"added_regions,omitempty"`
	RTTMillis [][]float64 `toml:"rtt_ms"`
	Nodes     []nodeEntry `toml:"node"`
	Roll      *roll       `toml:"certificates,omitempty"`
}

type nodeEntry struct {
	ID         topology.NodeID `toml:"id"`
	Name       string          `toml:"name"`
	Region     string          `toml:"region"`
	Zone       string          `toml:"zone,omitempty"`
	ClientAddr string          `toml:"client_address,omitempty"`
	PeerAddr   string          `toml:"peer_address,omitempty"`
	// ClusterAddr is optional, and unknown to releases up to v0.6.0.
	ClusterAddr string `toml:"cluster_address,omitempty"`
	// Newcomer marks a node that is not one of the founders.
	Newcomer bool `toml:"newcomer,omitempty"`
	// Gone marks a node that has left. Its id is never used again, and a founder
	// still decides where the cells started.
	Gone bool `toml:"gone,omitempty"`
}

func readCluster(path string) (*topology.Cluster, *roll, error) {
	var f clusterFile
	if err := readTOML(path, &f); err != nil {
		return nil, nil, err
	}
	for _, node := range f.Nodes {
		if f.Roll != nil && !node.Gone && f.Roll.since(node.Name, -1) < 0 {
			f.Roll.lacksNodes = true
		}
	}
	c, err := f.cluster()
	return c, f.Roll, inFile(path, err)
}

// WriteCluster writes the file that File.ClusterFile names.
func WriteCluster(path string, c *topology.Cluster) error { return writeCluster(path, c, nil) }

func writeCluster(path string, c *topology.Cluster, members *roll) error {
	f := newClusterFile(c)
	f.Roll = members
	return writeTOML(path, "Generated. An older copy admits members that were added since, and also those that were removed.", f, members != nil)
}

// CheckCluster reports why processes would refuse the cluster's file.
func CheckCluster(c *topology.Cluster) error {
	_, err := newClusterFile(c).cluster()
	return err
}

func newClusterFile(c *topology.Cluster) *clusterFile {
	f := &clusterFile{Version: formatVersion, ID: c.ID, Shards: c.Shards, Regions: c.Regions, Added: c.Added}
	for _, row := range c.RTT {
		var millis []float64
		for _, rtt := range row {
			millis = append(millis, float64(rtt)/float64(time.Millisecond))
		}
		f.RTTMillis = append(f.RTTMillis, millis)
	}
	for i, n := range slices.Concat(c.Nodes, c.Newcomers) {
		f.Nodes = append(f.Nodes, nodeEntry{
			ID: n.ID, Name: n.Name, Region: c.Regions[n.Region], Zone: n.Zone, ClientAddr: n.ClientAddr, PeerAddr: n.PeerAddr,
			ClusterAddr: n.ClusterAddr, Newcomer: i >= len(c.Nodes), Gone: n.ClientAddr+n.PeerAddr == "",
		})
	}
	return f
}

// Milliseconds converts the unit in which files give times.
func Milliseconds(millis float64) time.Duration {
	return time.Duration(math.Round(millis * float64(time.Millisecond)))
}

// RoundTrips converts a table of milliseconds.
func RoundTrips(millis [][]float64) [][]time.Duration {
	table := make([][]time.Duration, len(millis))
	for a, row := range millis {
		for _, rtt := range row {
			table[a] = append(table[a], Milliseconds(rtt))
		}
	}
	return table
}

// cluster validates the file and converts it.
func (f *clusterFile) cluster() (*topology.Cluster, error) {
	var p problems
	p.requireVersion(f.Version)
	p.requireName("the cluster's id", f.ID)
	p.require(f.Shards >= 1 && f.Shards <= topology.Slots, "shards must be from 1 to %d, not %d", topology.Slots, f.Shards)
	if f.checkRegions(&p); len(p) > 0 {
		return nil, p.err()
	}

	c := &topology.Cluster{ID: f.ID, Regions: f.Regions, Added: f.Added, RTT: RoundTrips(f.RTTMillis), Shards: f.Shards}
	seen := map[string]bool{}
	unique := func(what string) {
		p.require(!seen[what], "%s is used twice", what)
		seen[what] = true
	}
	for _, n := range f.Nodes {
		p.requireName("a node's name", n.Name)
		p.require(n.ID >= 1 && n.ID < transport.FirstGatewayID, "node %q: id must be from 1 to %d", n.Name, transport.FirstGatewayID-1)
		region, ok := c.RegionNamed(n.Region)
		p.require(ok, "node %q: there is no region %q", n.Name, n.Region)
		if n.Zone != "" {
			p.requireName("a zone", n.Zone)
		}
		unique(fmt.Sprintf("node id %d", n.ID))
		unique(fmt.Sprintf("node name %q", n.Name))
		node := topology.Node{ID: n.ID, Name: n.Name, Region: region, Zone: n.Zone}
		if !n.Gone {
			node.ClientAddr, node.PeerAddr, node.ClusterAddr = forClients(n.ClientAddr), n.PeerAddr, forClients(n.ClusterAddr)
			addresses := []string{n.ClientAddr, n.PeerAddr}
			if n.ClusterAddr != "" {
				addresses = append(addresses, n.ClusterAddr)
			}
			for _, address := range addresses {
				p.check(fmt.Sprintf("node %q", n.Name), checkDialAddress(address))
				unique(fmt.Sprintf("address %q", address))
			}
		}
		if n.Newcomer {
			c.Newcomers = append(c.Newcomers, node)
		} else {
			c.Nodes = append(c.Nodes, node)
		}
	}
	for r, name := range c.Regions {
		count := len(c.NodesIn(topology.Region(r)))
		p.require(count >= topology.CellSize, "region %q has %d nodes, and needs at least %d", name, count, topology.CellSize)
	}
	return c, p.err()
}

func (f *clusterFile) checkRegions(p *problems) {
	count := len(f.Regions)
	p.require(count >= 2 && count <= topology.MaxRegions, "a cluster has 2 to %d regions, not %d", topology.MaxRegions, count)
	p.require(f.Added == 0 || f.Added > 0 && f.Added <= count-2, "added_regions must leave at least 2 that the cluster was founded with")
	if len(f.RTTMillis) != count || slices.ContainsFunc(f.RTTMillis, func(row []float64) bool { return len(row) != count }) {
		p.add("rtt_ms must have %d rows of %d", count, count)
		return
	}
	for a, name := range f.Regions {
		p.requireName("a region's name", name)
		p.require(slices.Index(f.Regions, name) == a, "region %q is listed twice", name)
		p.require(f.RTTMillis[a][a] == 0, "rtt_ms from %q to itself must be 0", name)
		for b, other := range f.Regions[:a] {
			rtt := f.RTTMillis[a][b]
			p.require(rtt >= 0 && rtt <= maxRTTMillis, "rtt_ms between %q and %q must be from 0 to %d", other, name, maxRTTMillis)
			p.require(rtt == f.RTTMillis[b][a], "rtt_ms between %q and %q differs by direction", other, name)
		}
	}
}

// Names stand in keys' tags, file names and lines of replies, so they are plain.
var (
	namePattern = regexp.MustCompile(`^\w[\w-]{0,63}$`)
	hostPattern = regexp.MustCompile(`^\w[\w.-]{0,252}$`)
)

func (p *problems) requireName(what, name string) {
	p.require(namePattern.MatchString(name), "%s is %q, and must be 1 to 64 letters, digits, _ or -, not starting with -", what, name)
}

// splitAddress checks a host:port, and returns the host.
func splitAddress(address string) (host string, err error) {
	host, port, err := net.SplitHostPort(address)
	if number, badPort := strconv.ParseUint(port, 10, 16); err != nil || badPort != nil || number == 0 {
		return "", fmt.Errorf("%q is not a host:port with a port from 1 to 65535", address)
	}
	return host, nil
}

func checkDialAddress(address string) error {
	host, err := splitAddress(address)
	if err != nil {
		return err
	}
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%q is not a host name or IP address that others can dial", host)
	}
	return nil
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
