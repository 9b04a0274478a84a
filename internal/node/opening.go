package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/node/status"
	"github.com/homestead-db/homestead/internal/redis/server"
	"github.com/homestead-db/homestead/internal/storage/folder"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// opening is how far a node has got with its folder. Any goroutine may read it.
type opening struct {
	done       atomic.Bool
	awaited    atomic.Pointer[folder.Mismatch]
	logBytes   atomic.Int64 // read so far
	logRead    atomic.Bool
	converting atomic.Bool // an earlier release's data
	leftBytes  atomic.Int64
}

func (o *opening) convert(leftBytes int64) {
	o.leftBytes.Store(leftBytes)
	o.converting.Store(true)
}

func (o *opening) wait() status.Wait {
	if awaited := o.awaited.Load(); awaited != nil {
		return status.Wait{For: string(*awaited)}
	}
	if o.converting.Load() {
		return status.Wait{For: fmt.Sprintf("an earlier release's data to be converted (%d MiB are left)", o.leftBytes.Load()>>20)}
	}
	if o.logBytes.Load() > 0 && !o.logRead.Load() {
		return status.Wait{For: fmt.Sprintf("its log to be read (%d MiB so far)", o.logBytes.Load()>>20)}
	}
	return status.Wait{For: "its folder to open"}
}

func (o *opening) refusal() error { return errors.New("the node is waiting for " + o.wait().For) }

// openReplicas reads the node's data while its host passes calls on. What it returns stops the disk's coordinator, even with an error.
func (n *node) openReplicas(ctx context.Context) (stop func(), err error) {
	defer context.AfterFunc(ctx, n.disk.GiveUp)()
	if err := n.host.ReadDisk(); err != nil {
		return func() {}, err
	}
	stop = n.startCoordinator()
	n.onHost(func() {
		if err = n.startSyncer(); err == nil {
			err = n.host.OpenReplicas()
		}
		if n.startedOnCopy() {
			n.disownClaim()
		}
	})
	return stop, err
}

// answerWithoutFolder serves operators on the clients' port, while a part of the folder is missing.
func (n *node) answerWithoutFolder() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.serveOperators(ctx); err != nil {
			n.logger.Warn("cannot answer operators until the folder is open", "error", err)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (n *node) serveOperators(ctx context.Context) error {
	p := n.config
	listener, err := net.Listen("tcp", p.ClientListen)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }() // Serve may have done so
	reactor, err := poll.New()
	if err != nil {
		return err
	}
	s, err := server.New(server.Options{
		Cluster: p.Cluster, Self: p.Self, Backend: unopened{n}, Loop: reactor, TokenKey: p.TokenKey,
		Users: n.credentials.Users, TLS: n.credentials.ClientTLS(), Version: n.version, Logger: n.logger,
		Closed: "LOADING the node is opening its data", Audit: n.credentials.Audit,
	})
	if err != nil {
		return err
	}
	go reactor.Run(s.Queue().Work)
	defer reactor.Stop()
	served := make(chan error, 1)
	go func() { served <- s.Serve(listener) }()
	<-ctx.Done()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTime)
	defer cancel()
	_ = s.Shutdown(grace) // whoever is cut off asks again
	return <-served
}

// unopened presents a node that has no host yet to its server, and refuses every call.
type unopened struct{ *node }

func (unopened) LookUp(*call.Lookups)                      {}
func (unopened) TryRead(*call.Call) bool                   { return false }
func (unopened) Unhindered(call.Stream, *call.Lookup) bool { return false }
func (unopened) PassOn(b *proxy.Batch)                     { b.Done() }
func (unopened) AwaitDrains(_ []topology.Redirect, done func(topology.Drained)) {
	done(topology.Drained{})
}

func (unopened) Notify(_ topology.NodeID, _ topology.Redirect, done func()) { done() }

func (unopened) Watches() *watches.Ledger { return watches.NewLedger(0) }

func (unopened) AskOfWatches(_ watches.Request, done func(watches.Report)) { done(watches.Report{}) }

func (unopened) Serving() (locally, anywhere bool) { return false, false }

func (unopened) Flush()          {}
func (unopened) Time() time.Time { return time.Now() }

func (unopened) SessionDate() time.Duration { return 0 }

func (u unopened) Submit(c *call.Call) {
	c.Result = c.Kind.Failure(false, u.opening.refusal().Error())
	c.Done(c)
}

func (u unopened) Layout() *topology.Layout {
	return &topology.Layout{Shards: make([]topology.ShardLayout, u.config.Cluster.MaxShards())}
}

func (u unopened) Admin(_ context.Context, args [][]byte) ([]byte, error) {
	cluster, wait := u.config.Cluster, u.opening.wait()
	switch {
	case len(args) == 1 && strings.EqualFold(string(args[0]), "STATUS"):
		return json.Marshal(status.Node{Node: u.self.Name, Region: cluster.Regions[u.self.Region], Version: u.version, Waiting: []status.Wait{wait}})
	case len(args) == 1 && strings.EqualFold(string(args[0]), "NODES"): // by its configuration, as the directory is in the data
		roster := status.Roster{Cluster: cluster.ID, Regions: cluster.Regions, Shards: cluster.Shards}
		for _, listed := range slices.Concat(cluster.Nodes, cluster.Newcomers) {
			roster.Nodes = append(roster.Nodes, status.Member{Name: listed.Name, Region: cluster.Regions[listed.Region], Addr: listed.ClientAddr})
		}
		return json.Marshal(roster)
	}
	return nil, u.opening.refusal()
}
