package dev

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// The files of a dev cluster's folder.
const (
	// ManifestName exists from when the cluster is ready until it stops.
	ManifestName = "cluster.json"
	layoutName   = "layout.json" // the manifest as of the last start, to resume from
	topologyName = "topology.toml"
	tokenKeyName = "token.key"
	linksName    = "links"
	lockName     = "lock"
	socketName   = "control.sock"
)

const manifestVersion = 1

// Manifest is the content of cluster.json.
type Manifest struct {
	Version      int         `json:"version"`
	ID           string      `json:"id"`
	Shards       int         `json:"shards"`
	Regions      []string    `json:"regions"`
	RTTMillis    [][]float64 `json:"rtt_ms"`
	LossPercent  float64     `json:"loss_percent"`
	JitterMillis float64     `json:"jitter_ms"`
	workload.Hardware
	EmulatedDisks  bool              `json:"emulated_disks,omitempty"`
	MemoryBytes    int64             `json:"memory_bytes,omitempty"` // of each node, unless it is the default
	NoClusterPorts bool              `json:"no_cluster_ports,omitempty"`
	HistoryBucket  string            `json:"history_bucket,omitempty"`
	CAFile         string            `json:"ca_file,omitempty"` // if it uses TLS
	Nodes          []ManifestNode    `json:"nodes"`
	Gateways       []ManifestGateway `json:"gateways"`
}

// ManifestNode describes a node.
type ManifestNode struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Addr   string `json:"addr"` // for clients
	// ClusterAddr is what slot maps name, unless the cluster has no such ports.
	ClusterAddr string `json:"cluster_addr,omitempty"`
	// PID is that of the node's latest process, even if it has stopped. It is
	// never reset to 0, which kill(2) would take for the caller's own group.
	PID    int    `json:"pid"`
	State  State  `json:"state"`
	Dir    string `json:"dir"` // holds the node's data, and nothing else
	HTTP   string `json:"http"`
	Peer   string `json:"peer"`
	Config string `json:"config"`
	Log    string `json:"log"`
	// Added marks a node that is not one of the founders.
	Added bool `json:"added,omitempty"`
}

// ManifestGateway describes a gateway, which is started only if the options ask for that.
type ManifestGateway struct {
	Region string `json:"region"`
	Addr   string `json:"addr"`
	HTTP   string `json:"http,omitempty"`
	Config string `json:"config"`
	PID    int    `json:"pid,omitempty"`
}

// Process describes it as if it were a node.
func (g ManifestGateway) Process() ManifestNode {
	return ManifestNode{Name: "gateway-" + g.Region, Region: g.Region, Addr: g.Addr, HTTP: g.HTTP, Config: g.Config, PID: g.PID}
}

// State is what a node's process is doing.
type State string

// The states of a node.
const (
	Running State = "running"
	Paused  State = "paused"
	Stopped State = "stopped"
)

// ReadManifest reads a cluster.json.
func ReadManifest(path string) (*Manifest, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var m Manifest
	if err := json.Unmarshal(data, &m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if m.Version > manifestVersion {
		return nil, fmt.Errorf("%s has version %d, and this binary reads version %d", path, m.Version, manifestVersion)
	}
	return &m, nil
}

func (m *Manifest) write(path string, replace func(string, []byte, os.FileMode) error) error {
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return replace(path, append(data, '\n'), 0o644)
}

func (m *Manifest) publish(dir string) error {
	return m.write(filepath.Join(dir, ManifestName), atomicfile.Write)
}

// ClientTLS returns the settings with which to reach the cluster, or nil for plain TCP.
func (m *Manifest) ClientTLS() (*tls.Config, error) {
	if m.CAFile == "" {
		return nil, nil
	}
	authorities, err := config.ReadAuthorities(m.CAFile)
	return &tls.Config{RootCAs: authorities}, err
}

// GatewayAddrs has those of the gateways that were started, by region.
func (m *Manifest) GatewayAddrs() map[string][]string {
	addrs := map[string][]string{}
	for _, g := range m.Gateways {
		if g.PID != 0 {
			addrs[g.Region] = append(addrs[g.Region], g.Addr)
		}
	}
	return addrs
}

// NodesIn lists a region's nodes.
func (m *Manifest) NodesIn(region string) []ManifestNode {
	return slices.DeleteFunc(slices.Clone(m.Nodes), func(n ManifestNode) bool { return n.Region != region })
}

func (m *Manifest) region(name string) (topology.Region, error) {
	i := slices.Index(m.Regions, name)
	if i < 0 {
		return 0, fmt.Errorf("there is no region %q, only %q", name, m.Regions)
	}
	return topology.Region(i), nil
}
