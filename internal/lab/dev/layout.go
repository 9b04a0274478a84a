package dev

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
	"github.com/homestead-db/homestead/internal/transport/netem"
)

const (
	maxNodes      = 250 // in a region
	shardsPerNode = 2
)

// layOut names the cluster's parts. What the options leave open comes from the
// previous run in the folder, if there was one. Addresses are only preferences
// until they have been reserved.
func layOut(o Options) (*Manifest, error) {
	m, err := ReadManifest(filepath.Join(o.Dir, layoutName))
	switch {
	case errors.Is(err, os.ErrNotExist):
		if m, err = found(o); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, err
	default:
		if err := m.checkResume(o); err != nil {
			return nil, fmt.Errorf("%s holds a cluster %w; use another folder, or delete that one", o.Dir, err)
		}
	}
	m.MemoryBytes = cmp.Or(o.MemoryBytes, m.MemoryBytes)
	m.HistoryBucket = cmp.Or(o.HistoryBucket, m.HistoryBucket)
	m.NoClusterPorts = m.NoClusterPorts || o.NoClusterPorts
	if m.EmulatedDisks = m.EmulatedDisks || o.EmulatedDisks; m.EmulatedDisks && !inMemory(o.Dir) {
		return nil, fmt.Errorf("emulated disks need a folder in memory, such as one under %s on Linux, and %s is not", MemoryDir, o.Dir)
	}
	if w := o.Workload; w != nil {
		m.RTTMillis, m.LossPercent, m.JitterMillis, m.Hardware = w.RTTMillis, w.LossPercent, w.JitterMillis, w.Hardware
	}
	if o.RTT != 0 {
		m.RTTMillis = nil
		for own := range m.Regions {
			row := slices.Repeat([]float64{o.RTT.Seconds() * 1000}, len(m.Regions))
			row[own], m.RTTMillis = 0, append(m.RTTMillis, row)
		}
	}
	for i := range m.Nodes {
		m.Nodes[i].settleIn(o.Dir)
	}
	for i, g := range m.Gateways {
		m.Gateways[i].Config, m.Gateways[i].PID = filepath.Join(o.Dir, g.Process().Name+".toml"), 0
	}
	if o.TLS || m.CAFile != "" {
		if m.CAFile, err = config.EnsureAuthority(o.Dir, m.ID); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (n *ManifestNode) settleIn(dir string) {
	n.State = Stopped
	n.Dir = filepath.Join(dir, "data", n.Name)
	n.Config = filepath.Join(dir, "config", n.Name+".toml")
	n.Log = filepath.Join(dir, "logs", n.Name+".log")
}

func found(o Options) (*Manifest, error) {
	// Nodes' folders get erased, so they must not be somebody's own.
	for _, name := range []string{"data", topologyName} {
		if _, err := os.Lstat(filepath.Join(o.Dir, name)); err == nil {
			return nil, fmt.Errorf("%s holds %s but is not a dev cluster's folder; use another one", o.Dir, name)
		}
	}
	w, nodes := cmp.Or(o.Workload, workload.Reference()), cmp.Or(o.Nodes, topology.CellSize)
	m := &Manifest{
		Version: manifestVersion, ID: config.NewClusterID(), Shards: cmp.Or(o.Shards, shardsPerNode*nodes),
		Regions: w.Regions, RTTMillis: w.RTTMillis,
	}
	for _, region := range m.Regions {
		for i := range nodes {
			m.Nodes = append(m.Nodes, ManifestNode{Name: region + "-" + strconv.Itoa(i+1), Region: region})
		}
		m.Gateways = append(m.Gateways, ManifestGateway{Region: region})
	}
	return m, nil
}

func (m *Manifest) checkResume(o Options) error {
	founders := slices.DeleteFunc(slices.Clone(m.Nodes), func(n ManifestNode) bool { return n.Added })
	switch nodes := len(founders) / max(len(m.Regions), 1); {
	case o.Nodes != 0 && o.Nodes != nodes:
		return fmt.Errorf("of %d nodes a region, not %d", nodes, o.Nodes)
	case o.Shards != 0 && o.Shards != m.Shards:
		return fmt.Errorf("of %d shards, not %d", m.Shards, o.Shards)
	case o.Workload != nil && !slices.Equal(o.Workload.Regions, m.Regions):
		return fmt.Errorf("of the regions %q, not %q", m.Regions, o.Workload.Regions)
	}
	return nil
}

// writeConfiguration writes everything that nodes and gateways read.
func (m *Manifest) writeConfiguration(dir string) error {
	cluster := &topology.Cluster{ID: m.ID, Regions: m.Regions, RTT: config.RoundTrips(m.RTTMillis), Shards: m.Shards}
	for i, n := range m.Nodes {
		region, err := m.region(n.Region)
		if err != nil {
			return err
		}
		node := topology.Node{ID: topology.NodeID(i + 1), Name: n.Name, Region: region, ClientAddr: n.Addr, PeerAddr: n.Peer, ClusterAddr: n.ClusterAddr}
		if n.Added {
			cluster.Newcomers = append(cluster.Newcomers, node)
		} else {
			cluster.Nodes = append(cluster.Nodes, node)
		}
	}
	if err := config.CheckCluster(cluster); err != nil {
		return err
	}
	if err := m.write(filepath.Join(dir, layoutName), atomicfile.WriteDurably); err != nil {
		return err
	}

	share := config.DefaultMemoryBytes(len(m.Nodes))
	common := config.File{
		ClusterFile:  filepath.Join(dir, topologyName),
		TokenKeyFile: filepath.Join(dir, tokenKeyName),
		LinksFile:    filepath.Join(dir, linksName),
		Memory:       strconv.FormatInt(cmp.Or(m.MemoryBytes, share), 10),
	}
	errs := []error{config.WriteCluster(common.ClusterFile, cluster), config.EnsureTokenKey(common.TokenKeyFile)}
	write := func(file config.File, p ManifestNode) {
		if m.CAFile != "" {
			errs = append(errs, file.Secure(dir, p.Name))
		}
		errs = append(errs, os.MkdirAll(filepath.Dir(p.Config), 0o755), file.Write(p.Config))
	}
	for _, n := range m.Nodes {
		file := common
		file.Node, file.Dir, file.HTTPListen, file.HistoryBucket = n.Name, n.Dir, n.HTTP, m.HistoryBucket
		write(file, n)
	}
	for _, g := range m.Gateways {
		file := common
		file.Gateway, file.HTTPListen = &config.Gateway{Name: g.Process().Name, Region: g.Region, Address: g.Addr}, g.HTTP
		write(file, g.Process())
	}
	return cmp.Or(errs...)
}

// createLinks sets up the network between regions, without faults.
func (m *Manifest) createLinks(dir string) (*netem.Links, error) {
	links, err := netem.CreateLinks(filepath.Join(dir, linksName))
	if err != nil {
		return nil, err
	}
	jitter := config.Milliseconds(m.JitterMillis)
	for from, row := range config.RoundTrips(m.RTTMillis) {
		for to, rtt := range row {
			link := links.Between(topology.Region(from), topology.Region(to))
			if from == to {
				link.Shape(config.Milliseconds(m.LocalRTTMillis)/2, 0, 0)
			} else {
				link.Shape((rtt+1)/2, jitter/2, m.LossPercent/100)
			}
		}
	}
	return links, nil
}
