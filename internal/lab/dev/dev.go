// Package dev runs a whole cluster on one host: a process for each node, an
// emulated network between regions, and faults on request.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/port"
	"github.com/homestead-db/homestead/internal/lab/workload"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/transport/netem"
)

const (
	pollInterval = 20 * time.Millisecond
	// stopTimeout is how long nodes get to shut down before they are killed.
	stopTimeout = 4 * time.Second
)

// Options describe a cluster. A zero field takes its value from the previous
// run in Dir, or else its default.
type Options struct {
	Dir string
	// BasePort is the first node's client port. The default is any free ports.
	BasePort int
	Nodes    int // in each region; 3 by default
	Shards   int // twice Nodes by default
	// MemoryBytes is each node's memory setting. By default they share a quarter of the machine's.
	MemoryBytes int64
	// EmulatedDisks gives each node a disk of its own: see package diskem. Dir must be in memory.
	EmulatedDisks bool
	// NoClusterPorts leaves those out, as the files of v0.6.0 do.
	NoClusterPorts bool
	// TLS has clients and peers use that, under an authority of the cluster's own.
	TLS bool
	// Gateways starts the one of each region. No fault reaches them.
	Gateways bool
	// HistoryBucket is every node's history_bucket.
	HistoryBucket string
	// Workload gives the regions and the network between them.
	Workload *workload.Workload
	// RTT, unless zero, replaces every round trip between regions.
	RTT    time.Duration
	Binary string    // runs the nodes; this program by default
	Log    io.Writer // told of slow starts and of nodes that exit
	// Emptied names a region that is known to have lost its data, and so is declared lost as soon as it waits for that.
	Emptied string
}

// A Cluster supervises the nodes. It never restarts one unless asked to.
type Cluster struct {
	dir, binary string
	log         io.Writer

	lock     *os.File
	ports    reservation
	links    *netem.Links
	control  net.Listener
	handlers sync.WaitGroup
	gateways []func() // each ends one

	faultMu  sync.Mutex // serialises faults and Stop
	stopping bool

	mu        sync.Mutex
	changed   *sync.Cond // a node's state
	manifest  *Manifest
	processes []*process // parallel to manifest.Nodes
	published bool       // cluster.json is being kept
}

// Start founds or resumes a cluster. It returns once every region takes writes
// and cluster.json is written. The context bounds only the start.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	lock, err := lockFolder(ctx, o.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{dir: o.Dir, binary: o.Binary, log: o.Log, lock: lock}
	c.changed = sync.NewCond(&c.mu)
	if err := c.start(ctx, o); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (o *Options) complete() (err error) {
	switch {
	case o.Dir == "":
		return errors.New("the cluster needs a folder")
	case o.Nodes != 0 && (o.Nodes < topology.CellSize || o.Nodes > maxNodes):
		return fmt.Errorf("a region has %d to %d nodes, not %d", topology.CellSize, maxNodes, o.Nodes)
	case o.MemoryBytes != 0 && o.MemoryBytes < config.MinMemoryBytes:
		return fmt.Errorf("a node needs at least %d MiB of memory", config.MinMemoryBytes>>20)
	case o.RTT < 0 || o.RTT > time.Second:
		return fmt.Errorf("a round trip must be up to 1s, not %v", o.RTT)
	case o.BasePort < 0:
		return fmt.Errorf("%d is not a port", o.BasePort)
	}
	o.Log = cmp.Or(o.Log, io.Discard)
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	return os.MkdirAll(o.Dir, 0o755)
}

// CanResume reports whether a cluster has been founded in the folder.
func CanResume(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, layoutName))
	return err == nil
}

func (c *Cluster) start(ctx context.Context, o Options) (err error) {
	// Tools take this file as the sign of readiness, so a killed run's must go.
	if err := c.withdrawManifest(); err != nil {
		return err
	}
	if c.manifest, err = layOut(o); err != nil {
		return err
	}
	c.processes = make([]*process, len(c.manifest.Nodes))
	if err := c.ports.assign(c.manifest, o.BasePort); err != nil {
		return err
	}
	if !port.CanShare {
		c.ports.Release()
	}
	if err := c.manifest.writeConfiguration(c.dir); err != nil {
		return err
	}
	if c.links, err = c.manifest.createLinks(c.dir); err != nil {
		return err
	}
	if err := c.launch(c.allNodes()); err != nil {
		return err
	}
	if err := c.listen(); err != nil {
		return err
	}
	if err := c.awaitReady(ctx, o.Emptied); err != nil {
		return err
	}
	if o.Gateways {
		if err := c.startGateways(ctx); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = true
	return c.manifest.publish(c.dir)
}

// Dir returns the cluster's folder.
func (c *Cluster) Dir() string { return c.dir }

// ManifestPath returns the path of cluster.json.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.dir, ManifestName) }

// Manifest returns what cluster.json holds now.
func (c *Cluster) Manifest() *Manifest {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := *c.manifest
	m.Nodes, m.Gateways = slices.Clone(m.Nodes), slices.Clone(m.Gateways)
	return &m
}

// Stop ends every node and frees the folder, from which the cluster can resume.
// Further calls do nothing.
func (c *Cluster) Stop() error {
	defer c.handlers.Wait()
	c.faultMu.Lock()
	defer c.faultMu.Unlock()
	if c.stopping {
		return nil
	}
	c.stopping = true
	errs := []error{c.withdrawManifest()}
	if c.control != nil {
		errs = append(errs, c.control.Close(), removeIfPresent(filepath.Join(c.dir, socketName)))
	}

	for _, end := range c.gateways {
		end()
	}
	nodes := c.allNodes()
	c.endStalls(nodes)
	c.signal(nodes, syscall.SIGTERM)
	c.signal(nodes, syscall.SIGCONT)
	if c.await(nodes, Stopped, stopTimeout) != nil {
		errs = append(errs, c.kill(nodes))
	}

	c.ports.Release()
	if c.links != nil {
		errs = append(errs, c.links.Close())
	}
	return errors.Join(append(errs, c.lock.Close())...)
}

func (c *Cluster) withdrawManifest() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = false
	if !CanResume(c.dir) {
		return nil // then any such file is not ours
	}
	return removeIfPresent(c.ManifestPath())
}

func (c *Cluster) logf(format string, args ...any) { _, _ = fmt.Fprintf(c.log, format+"\n", args...) }

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// lockFolder makes this process the folder's owner. Nodes inherit the lock, so
// after a kill it is free only once the last of them is gone.
func lockFolder(ctx context.Context, dir string) (*os.File, error) {
	const ownerGrace, nodesGrace = time.Second, 30 * time.Second
	file, err := os.OpenFile(filepath.Join(dir, lockName), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(pollInterval) {
		err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			if waited := time.Since(began); waited > nodesGrace || waited > ownerGrace && isSupervised(dir) {
				err = fmt.Errorf("another homestead dev is running in %s", dir)
			} else if err = ctx.Err(); err == nil {
				continue
			}
		}
		return nil, errors.Join(err, file.Close())
	}
}
