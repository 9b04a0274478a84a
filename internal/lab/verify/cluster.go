package verify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/homestead-db/homestead/internal/lab/dev"
)

// Cluster is a cluster that a cluster.json describes. Only a dev cluster can be
// given faults.
type Cluster struct {
	*dev.Manifest
	dir string
}

// Open reads a cluster.json.
func Open(manifestPath string) (*Cluster, error) {
	manifest, err := dev.ReadManifest(manifestPath)
	if err != nil {
		return nil, err
	}
	if len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", manifestPath)
	}
	return &Cluster{manifest, filepath.Dir(manifestPath)}, nil
}

// Reload reads a dev cluster's nodes again, after some have been spawned.
func (c *Cluster) Reload() error {
	manifest, err := dev.ReadManifest(filepath.Join(c.dir, dev.ManifestName))
	if err == nil {
		c.Manifest = manifest
	}
	return err
}

// Target returns the cluster's nodes, without credentials.
func (c *Cluster) Target() *Target { return &Target{Endpoints: endpointsOf(c.Nodes)} }

func endpointsOf(nodes []dev.ManifestNode) []Endpoint {
	var endpoints []Endpoint
	for _, n := range nodes {
		endpoints = append(endpoints, Endpoint{n.Name, n.Region, n.Addr})
	}
	return endpoints
}

// NodesOf returns the named node, or the named region's nodes.
func (c *Cluster) NodesOf(name string) []dev.ManifestNode {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n dev.ManifestNode) bool { return n.Name != name && n.Region != name })
}

// nearestTo returns the other region with the shortest round trip to a region.
func (c *Cluster) nearestTo(region string) string {
	trips := slices.Clone(c.RTTMillis[slices.Index(c.Regions, region)])
	trips[slices.Index(c.Regions, region)] = math.Inf(1)
	return c.Regions[slices.Index(trips, slices.Min(trips))]
}

// Fault does what "homestead fault" does.
func (c *Cluster) Fault(verb string, targets ...string) error {
	return dev.Fault(c.dir, verb, targets...)
}

// AwaitReady waits until every node says that it is ready.
func (c *Cluster) AwaitReady(ctx context.Context) error {
	return await(ctx, recoveryTimeout, func() error { return dev.CheckReady(ctx, c.Nodes...) })
}

func savedDisk(n dev.ManifestNode) string { return filepath.Clean(n.Dir) + ".saved" }

// SaveDisks copies the disks of a node or a region, as a volume snapshot would.
func (c *Cluster) SaveDisks(name string) error {
	err := c.Fault("pause", name)
	for _, n := range c.NodesOf(name) {
		if err == nil {
			err = errors.Join(os.RemoveAll(savedDisk(n)), os.CopyFS(savedDisk(n), os.DirFS(n.Dir)))
		}
	}
	return errors.Join(err, c.Fault("resume", name))
}

// RestoreDisks kills a node or a region, and puts back what SaveDisks copied.
func (c *Cluster) RestoreDisks(name string) error {
	err := c.Fault("wipe", name)
	for _, n := range c.NodesOf(name) {
		if err == nil {
			err = errors.Join(os.RemoveAll(n.Dir), os.Rename(savedDisk(n), n.Dir))
		}
	}
	return err
}

// Admin sends HS.ADMIN to the first node of a region, until it is accepted.
func (c *Cluster) Admin(ctx context.Context, region string, words ...string) error {
	return await(ctx, recoveryTimeout, func() error {
		_, err := c.Target().call(endpointsOf(c.NodesOf(region))[0], slices.Concat([]string{"HS.ADMIN"}, words)...)
		return err
	})
}
