package config

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/node/kubernetes"
	"github.com/homestead-db/homestead/internal/transport"
)

const (
	defaultPort   = 7100
	defaultDir    = "/var/lib/homestead"
	shardsPerNode = 4
	// ClusterPortOffset is how far a node's cluster port is above its client port, unless it is given.
	ClusterPortOffset = 10_000
	// firstDerivedID is above the ids that were counted out, to founders or by v0.5.0 and older.
	firstDerivedID topology.NodeID = 1 << 16
)

// A description is the one file that an operator writes.
type description struct {
	Shards   int    `toml:"shards"`
	TLS      *bool  `toml:"tls"`
	Dir      string `toml:"dir"`
	Memory   string `toml:"memory"`
	KeptLog  string `toml:"kept_log"`
	HTTPHost string `toml:"http_host"`
	// In AuditFile, {name} stands for each process's.
	AuditFile string `toml:"audit_file"`
	// ClusterPorts is true by default, unless the cluster has so far had none. Firewalls would not know of them.
	ClusterPorts *bool `toml:"cluster_ports"`

	// These name certificates from another authority, by their paths on the hosts.
	ClientTLS *clientTLS `toml:"client_tls"`
	PeerTLS   *mutualTLS `toml:"peer_tls"`

	Kubernetes *kubernetes.Settings `toml:"kubernetes"`

	Backup  *backupDescription  `toml:"backup"`
	Regions []regionDescription `toml:"region"`
	Users   []user              `toml:"user"`
}

type regionDescription struct {
	Name      string             `toml:"name"`
	RTTMillis map[string]float64 `toml:"rtt_ms"`
	Nodes     []member           `toml:"nodes"`
	Gateways  []member           `toml:"gateways"`
	// ClientNames are further names by which clients reach its members, such as a load balancer's.
	ClientNames   []string `toml:"client_names"`
	HistoryBucket string   `toml:"history_bucket"`
}

// A member is a node or gateway. It takes three ports, from Port up. A node may have a cluster port too.
type member struct {
	Name string `toml:"name"`
	Host string `toml:"host"`
	Port int    `toml:"port"`
	Zone string `toml:"zone"`

	ClusterPort int `toml:"cluster_port"`
}

const (
	clientPort = iota
	peerPort
	httpPort
)

func (m member) address(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(cmp.Or(m.Port, defaultPort)+port))
}

// clusterPort returns that port as address takes it, counted from Port.
func (m member) clusterPort() int {
	if m.ClusterPort == 0 {
		return ClusterPortOffset
	}
	return m.ClusterPort - cmp.Or(m.Port, defaultPort)
}

// listen is where the member binds. It takes every interface, because the
// address that others dial may belong to a router.
func (m member) listen(port int) string {
	if isLoopback(m.Host) {
		return m.address(m.Host, port)
	}
	return m.address("", port)
}

// A plan is everything that a description stands for.
type plan struct {
	cluster   *topology.Cluster
	processes []plannedProcess
}

type plannedProcess struct {
	member
	file        File
	clientNames []string
}

// plan validates the description. If the cluster has been founded already, its
// regions and nodes keep their numbers, in whatever order they are now listed.
func (d *description) plan(founded *topology.Cluster) (*plan, error) {
	var p problems
	p.require(d.Dir == "" || path.IsAbs(d.Dir), "dir must be an absolute path, not %q", d.Dir)
	p.require(d.AuditFile == "" || path.IsAbs(d.AuditFile), "audit_file must be an absolute path, not %q", d.AuditFile)
	if d.ClusterPorts == nil {
		d.ClusterPorts = new(founded == nil || hasClusterPorts(founded))
	}
	convertUsers(&p, d.Users)
	d.checkHosts(&p)
	d.checkCertificates(&p)
	f := d.clusterFile(&p, founded)
	if len(p) > 0 {
		return nil, p.err()
	}
	cluster, err := f.cluster()
	if err != nil {
		return nil, err
	}

	result := &plan{cluster: cluster}
	names, addresses := map[string]bool{}, map[string]string{}
	for _, region := range d.Regions {
		p.require(len(region.Nodes) >= topology.CellSize, "region %q has %d nodes, and needs at least %d", region.Name, len(region.Nodes), topology.CellSize)
		for i, m := range slices.Concat(region.Nodes, region.Gateways) {
			file := d.processFile(m, region.Name, i >= len(region.Nodes))
			if _, err := file.settings(cluster); err != nil {
				return nil, inFile("the settings of "+strconv.Quote(m.Name), err)
			}
			p.require(!names[m.Name], "the name %q is used twice", m.Name)
			names[m.Name] = true
			ports := []int{clientPort, peerPort, httpPort}
			if file.ClusterListen != "" {
				ports = append(ports, m.clusterPort())
			}
			for _, port := range ports {
				address := m.address(m.Host, port)
				p.require(addresses[address] == "", "%q and %q both need %s, since each takes three ports, and a node its cluster port", addresses[address], m.Name, address)
				addresses[address] = m.Name
			}
			result.processes = append(result.processes, plannedProcess{m, file, region.ClientNames})
		}
	}
	return result, p.err()
}

func hasClusterPorts(c *topology.Cluster) bool {
	return slices.ContainsFunc(slices.Concat(c.Nodes, c.Newcomers), func(n topology.Node) bool { return n.ClusterAddr != "" })
}

// checkHosts says in the description's own terms what a process would refuse.
func (d *description) checkHosts(p *problems) {
	exposed := d.HTTPHost != "" && !isLoopback(d.HTTPHost)
	for _, region := range d.Regions {
		for i, m := range slices.Concat(region.Nodes, region.Gateways) {
			if i < len(region.Nodes) && *d.ClusterPorts {
				_, err := splitAddress(m.address(m.Host, m.clusterPort()))
				p.check(fmt.Sprintf("the cluster_port of %q, which is %d above its port by default", m.Name, ClusterPortOffset), err)
			} else {
				p.require(m.ClusterPort == 0, "%q has a cluster_port, which is only for a node, and needs cluster_ports = true", m.Name)
			}
			p.check("the host and port of "+strconv.Quote(m.Name), checkDialAddress(m.address(m.Host, clientPort)))
			exposed = exposed || !isLoopback(m.Host)
		}
	}
	p.require(!exposed || d.usesTLS(), "tls = false is allowed only if every host is a loopback address")
	p.require(!exposed || len(d.Users) > 0, "at least one [[user]] is needed, unless every host is a loopback address")
}

func (d *description) usesTLS() bool { return d.TLS == nil || *d.TLS }

func (d *description) clusterFile(p *problems, founded *topology.Cluster) *clusterFile {
	f := &clusterFile{Version: formatVersion, ID: NewClusterID(), Shards: d.Shards, Regions: d.regionNames()}
	largest := 1
	for _, region := range d.Regions {
		largest = max(largest, len(region.Nodes))
		for _, m := range region.Nodes {
			f.Nodes = append(f.Nodes, nodeEntry{
				ID: topology.NodeID(len(f.Nodes) + 1), Name: m.Name, Region: region.Name, Zone: m.Zone,
				ClientAddr: m.address(m.Host, clientPort), PeerAddr: m.address(m.Host, peerPort),
			})
			if *d.ClusterPorts {
				f.Nodes[len(f.Nodes)-1].ClusterAddr = m.address(m.Host, m.clusterPort())
			}
		}
	}
	if founded != nil {
		f.keepIdentities(p, founded)
	}
	f.Shards = cmp.Or(f.Shards, min(shardsPerNode*largest, topology.Slots))
	if len(f.Regions) <= topology.MaxRegions { // else the count is the error to report
		f.RTTMillis = d.roundTrips(p, f.Regions, founded)
	}
	return f
}

// keepIdentities carries over what the nodes have recorded on their disks.
func (f *clusterFile) keepIdentities(p *problems, founded *topology.Cluster) {
	f.ID, f.Shards = founded.ID, cmp.Or(f.Shards, founded.Shards)
	p.require(f.Shards == founded.Shards, "the cluster was founded with %d shards, and its description keeps that number: see `homestead shards split`", founded.Shards)
	if !f.keepRegions(p, founded) {
		return
	}
	known, described := newClusterFile(founded).Nodes, f.Nodes
	for i := range known {
		known[i].Gone, known[i].ClientAddr, known[i].PeerAddr, known[i].ClusterAddr = true, "", "", ""
	}
	f.Nodes = known
	for _, n := range described {
		i := slices.IndexFunc(f.Nodes, func(old nodeEntry) bool { return old.Name == n.Name && old.Gone })
		if i < 0 {
			n.ID, n.Newcomer = f.newcomerID(n.Name), slices.Contains(founded.Regions, n.Region)
			f.Nodes = append(f.Nodes, n)
			continue
		}
		old := &f.Nodes[i]
		p.require(old.Region == n.Region && old.Zone == n.Zone, "node %q cannot change its region or zone", n.Name)
		old.Gone, old.ClientAddr, old.PeerAddr, old.ClusterAddr = false, n.ClientAddr, n.PeerAddr, n.ClusterAddr
	}
	slices.SortFunc(f.Nodes, func(a, b nodeEntry) int { return cmp.Compare(a.ID, b.ID) })
}

// keepRegions puts new ones last. One that is no longer described keeps its number, as its lane does.
func (f *clusterFile) keepRegions(p *problems, founded *topology.Cluster) (ok bool) {
	before := len(*p)
	for i, name := range f.Regions {
		p.require(slices.Index(f.Regions, name) == i, "region %q is listed twice", name)
	}
	added, gone := regionChanges(founded, f.Regions)
	p.require(len(added) == 0 || len(gone) == 0,
		"the description has gained the regions %q and lost %q, but a region cannot be renamed: make one of those changes at a time", added, gone)
	p.require(len(gone) == 0 || len(f.Regions) >= min(len(founded.Founded()), membership.FewestRegions),
		"without the regions %q, too few would be left for those to have been removed", gone)
	f.Regions, f.Added = slices.Concat(founded.Regions, added), founded.Added+len(added)
	p.require(len(f.Regions) <= topology.MaxRegions, "a cluster can have %d regions in its life, and those that were removed count", topology.MaxRegions)
	return len(*p) == before
}

// newcomerID derives an id from a name. So an older copy of the file, which lacks some newcomers,
// gives each the id that it had, and gives none that of another.
func (f *clusterFile) newcomerID(name string) topology.NodeID {
	for seed := name; ; seed += "+" {
		id := firstDerivedID + topology.NodeID(xxhash.Sum64String(seed)%uint64(transport.FirstGatewayID-firstDerivedID))
		if !slices.ContainsFunc(f.Nodes, func(n nodeEntry) bool { return n.ID == id }) {
			return id
		}
	}
}

// roundTrips builds the table. Either region of a pair may give their figure.
func (d *description) roundTrips(p *problems, regions []string, founded *topology.Cluster) [][]float64 {
	given := map[[2]string]float64{}
	for _, region := range d.Regions {
		for _, other := range slices.Sorted(maps.Keys(region.RTTMillis)) {
			p.require(slices.Contains(regions, other), "region %q: rtt_ms names %q, which is not a region", region.Name, other)
			given[[2]string{region.Name, other}] = region.RTTMillis[other]
		}
	}
	table := make([][]float64, len(regions))
	for a, from := range regions {
		for b, to := range regions {
			rtt, ok := given[[2]string{from, to}]
			if !ok {
				rtt, ok = given[[2]string{to, from}]
			}
			if !ok && (!slices.Contains(d.regionNames(), from) || !slices.Contains(d.regionNames(), to)) {
				rtt, ok = formerRoundTrip(founded, a, b), true
			}
			p.require(ok || a >= b || from == to, "rtt_ms between %q and %q is missing", from, to)
			table[a] = append(table[a], rtt)
		}
	}
	return table
}

func (d *description) regionNames() (names []string) {
	for _, region := range d.Regions {
		names = append(names, region.Name)
	}
	return names
}

// formerRoundTrip is for a region that has left, whose lane stays with the nearest of those that it knew.
func formerRoundTrip(founded *topology.Cluster, a, b int) float64 {
	if max(a, b) >= len(founded.Regions) {
		return float64(slices.Max(founded.RTT[min(a, b)]).Milliseconds())
	}
	return newClusterFile(founded).RTTMillis[a][b]
}

func (d *description) processFile(m member, region string, gateway bool) File {
	f := File{
		ClusterFile: clusterFileName, TokenKeyFile: tokenKeyFileName, Users: d.Users, AuditFile: strings.ReplaceAll(d.AuditFile, "{name}", m.Name),
		ClientListen: m.listen(clientPort), HTTPListen: m.address(cmp.Or(d.HTTPHost, "127.0.0.1"), httpPort),
	}
	if d.HTTPHost == "" && isLoopback(m.Host) {
		f.HTTPListen = m.listen(httpPort)
	}
	if gateway {
		f.Gateway = &Gateway{m.Name, region, m.address(m.Host, clientPort)}
	} else {
		f.Node, f.PeerListen, f.Backup = m.Name, m.listen(peerPort), d.Backup.file()
		f.Dir, f.Memory, f.KeptLog = path.Join(cmp.Or(d.Dir, defaultDir), m.Name), d.Memory, d.KeptLog
		f.HistoryBucket = d.Regions[slices.IndexFunc(d.Regions, func(r regionDescription) bool { return r.Name == region })].HistoryBucket
		if *d.ClusterPorts {
			f.ClusterListen = m.listen(m.clusterPort())
		}
	}
	if d.usesTLS() {
		f.ClientTLS, f.PeerTLS = d.certificatesOf(m.Name)
	}
	return f
}

// regionChanges compares the regions that are described with those that were.
func regionChanges(founded *topology.Cluster, names []string) (added, gone []string) {
	added = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(founded.Regions, name) })
	gone = slices.DeleteFunc(slices.Clone(founded.Regions), func(name string) bool {
		region, _ := founded.RegionNamed(name)
		described := func(n topology.Node) bool { return n.Region == region && n.PeerAddr != "" }
		return slices.Contains(names, name) || !slices.ContainsFunc(slices.Concat(founded.Nodes, founded.Newcomers), described)
	})
	return added, gone
}
