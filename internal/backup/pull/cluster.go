// Package pull reads a running cluster's shards through package stream, and turns to
// other replicas as nodes and regions fail.
package pull

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/time/rate"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/stream"
)

// layoutAge is how long a layout is believed once replicas fail.
const layoutAge = 5 * time.Second

// datePatience is how long Dial looks for a node that knows the date.
const datePatience = 20 * time.Second

var errEarlyFormat = errors.New(`the cluster, or this gateway, is still in the format of v0.7.0 or older: see "homestead finish-upgrade"`)

// ErrSplit ends the reading of a cluster that has got more shards since it was dialled.
var ErrSplit = errors.New("the cluster's shards have been split")

// A Layout is the reply to HS.ADMIN REPLICAS.
type Layout struct {
	archive.Origin
	// Splits is how often the founding shards have been doubled.
	Splits int `json:"splits,omitempty"`
	// Date is the present one. If Undated, it is only that of the machine's own clock.
	Date    time.Time `json:"date"`
	Undated bool      `json:"undated,omitempty"`
	Nodes   []Node    `json:"nodes"`
	// Replicas has each shard's nodes, as indexes, from the nearest region to the furthest.
	Replicas [][]int `json:"replicas"`
}

// A Node holds replicas.
type Node struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Addr   string `json:"addr"`
}

// A Cluster is read through its nodes' client ports, by a user with the admin right.
type Cluster struct {
	archive.Origin
	// Began is the cluster's date when it was dialled, and Splits is its Layout's then.
	Began  stream.Date
	Splits int

	options        redis.Options
	bytesPerSecond int64
	members        []string

	refreshing sync.Mutex
	mu         sync.Mutex
	layout     *Layout
	askedAt    time.Time
	nodes      map[string]*remote // by address
}

type remote struct {
	*redis.Client
	pace *rate.Limiter
}

// Dial asks the node or gateway that the options name for the others. Each node will be
// asked for no more than so many bytes of snapshots a second.
func Dial(ctx context.Context, options redis.Options, bytesPerSecond int64) (*Cluster, error) {
	options.PoolSize, options.DialTimeout = 64, readTimeout
	c := &Cluster{options: options, bytesPerSecond: bytesPerSecond, nodes: map[string]*remote{}}
	layout, err := c.askLayout(ctx, options.Addr)
	switch {
	case err != nil:
	case layout.Founding == "":
		err = errors.New("the cluster has not been founded")
	case layout.Format < wire.Floor:
		err = errEarlyFormat
	default:
		layout = c.byANode(ctx, layout)
		c.Origin, c.Splits, c.layout, c.askedAt = layout.Origin, layout.Splits, layout, time.Now()
		for _, n := range layout.Nodes {
			if !c.Has(n.Region) {
				c.members = append(c.members, n.Region)
			}
		}
		if c.Began, err = c.findDate(ctx, layout); err == nil {
			return c, nil
		}
	}
	c.Close()
	return nil, err
}

// byANode returns a node's layout instead, if that has a later format. A gateway of the last release names the one that it writes itself.
func (c *Cluster) byANode(ctx context.Context, layout *Layout) *Layout {
	for i := 0; i < min(len(layout.Nodes), topology.CellSize) && layout.Format < wire.Newest; i++ {
		if other, err := c.askLayout(ctx, layout.Nodes[i].Addr); err == nil && other.Same(&layout.Origin) {
			if other.Format > layout.Format {
				return other
			}
			break
		}
	}
	return layout
}

// findDate believes no single machine's clock.
func (c *Cluster) findDate(ctx context.Context, layout *Layout) (stream.Date, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, datePatience, errors.New(`no node that answers can tell the date: see "homestead status"`))
	defer cancel()
	pace := rate.NewLimiter(rate.Every(100*time.Millisecond), 1)
	for addrs, i := c.someAddrs(), 1; layout.Undated; i++ {
		if pace.Wait(context.WithoutCancel(ctx)) != nil || ctx.Err() != nil {
			return 0, context.Cause(ctx)
		} else if other, err := c.askLayout(ctx, addrs[i%len(addrs)]); err == nil && other.Same(&c.Origin) {
			layout = other
		}
	}
	return stream.DateOf(layout.Date), nil
}

// someAddrs returns the one that was given, and a few of each region.
func (c *Cluster) someAddrs() []string {
	addrs, taken := []string{c.options.Addr}, map[string]int{}
	for _, n := range c.current().Nodes {
		if taken[n.Region]++; taken[n.Region] <= topology.CellSize {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// Close closes the connections.
func (c *Cluster) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.nodes {
		_ = node.Close()
	}
}

func (c *Cluster) node(addr string) *remote {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.nodes[addr] == nil {
		options := c.options
		options.Addr = addr
		c.nodes[addr] = &remote{redis.NewClient(&options), NewPace(c.bytesPerSecond)}
	}
	return c.nodes[addr]
}

func (c *Cluster) askLayout(ctx context.Context, addr string) (*Layout, error) {
	if addr == "" { // for which the client has a default
		return nil, errors.New("no address was given")
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reply, err := c.node(addr).Do(ctx, "HS.ADMIN", "REPLICAS").Text()
	if err != nil {
		return nil, err
	}
	layout := new(Layout)
	if err := json.Unmarshal([]byte(reply), layout); err != nil || layout.Splits < 0 || len(layout.Replicas) != layout.Shards<<layout.Splits {
		return nil, errors.New("its list of replicas is malformed")
	}
	return layout, nil
}

// refresh learns of replicas that have moved, from whichever node answers first.
func (c *Cluster) refresh(ctx context.Context) {
	if !c.refreshing.TryLock() {
		return
	}
	defer c.refreshing.Unlock()
	if time.Since(c.askedAt) >= layoutAge {
		c.askAround(ctx, len(c.current().AllRegions()))
	}
}

// Describe returns a recent origin, with at least so many regions if any node knows of them.
func (c *Cluster) Describe(ctx context.Context, regions int) archive.Origin {
	if len(c.current().AllRegions()) >= regions {
		go c.refresh(ctx)
		return c.current().Origin
	}
	c.refreshing.Lock()
	defer c.refreshing.Unlock()
	if len(c.current().AllRegions()) < regions {
		c.askAround(ctx, regions)
	}
	return c.current().Origin
}

// askAround passes over a process that lists fewer than so many regions, as a gateway may.
func (c *Cluster) askAround(ctx context.Context, regions int) {
	defer func() { c.askedAt = time.Now() }()
	for _, addr := range c.someAddrs() {
		if layout, err := c.askLayout(ctx, addr); err == nil && layout.Same(&c.Origin) && layout.Splits >= c.Splits && layout.Format >= c.Format && len(layout.AllRegions()) >= regions {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.layout = layout
			return
		}
	}
}

func (c *Cluster) current() *Layout {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.layout
}

// AllShards lists those that it had when it was dialled.
func (c *Cluster) AllShards() []topology.Shard { return c.Topology().ShardsAfter(c.Splits) }

// Shard returns a new reader of a shard.
func (c *Cluster) Shard(number topology.Shard) *Shard {
	return NewShard(number, func(ctx context.Context, doubted bool) (replicas []Replica) {
		if doubted {
			c.refresh(ctx)
		}
		layout := c.current()
		for _, i := range layout.Replicas[number] {
			if n := layout.Nodes[i]; n.Addr != "" {
				node := c.node(n.Addr)
				replicas = append(replicas, Replica{Node: n, Pace: node.pace, Ask: func(ctx context.Context, r *stream.Request) (*stream.Response, error) {
					response, err := node.ask(ctx, c.Founding, r)
					if err == nil && response.Splits > c.Splits && r.Op == stream.Read {
						return nil, ErrSplit
					}
					return response, err
				}})
			}
		}
		return replicas
	})
}

// ask names the founding, as another cluster may have come to have the address.
func (n *remote) ask(ctx context.Context, founding string, r *stream.Request) (*stream.Response, error) {
	reply := redis.NewStringCmd(ctx, "HS.ADMIN", "STREAM", founding, stream.Since.Append(nil, r))
	if err := n.Process(ctx, reply); err != nil {
		return nil, err
	}
	data, _ := reply.Bytes()
	response := new(stream.Response)
	if err := wire.Decode(data, response); err != nil {
		return nil, fmt.Errorf("its reply: %w", err)
	}
	return response, nil
}

// Admin sends HS.ADMIN to a node.
func (c *Cluster) Admin(ctx context.Context, n Node, words ...any) (string, error) {
	if n.Addr == "" { // for which the client has a default
		return "", errors.New("no address is known for it")
	}
	return c.node(n.Addr).Do(ctx, append([]any{"HS.ADMIN"}, words...)...).Text()
}

// Nearest lists the nodes with replicas in the nearest region.
func (c *Cluster) Nearest() []Node {
	all := c.current().Nodes
	return slices.DeleteFunc(slices.Clone(all), func(n Node) bool { return n.Region != all[0].Region })
}

// PlannedLeader returns the one of those that should lead a slot's shard, if any.
func (c *Cluster) PlannedLeader(slot topology.Slot) Node {
	layout := c.current()
	if holders := layout.Replicas[c.Topology().MapAfter(c.Splits, func(topology.Shard) bool { return true }).ShardOf(slot)]; len(holders) > 0 {
		return layout.Nodes[holders[0]]
	}
	return Node{}
}

// Has reports whether a region is a member, whether or not it answers.
func (c *Cluster) Has(region string) bool {
	return slices.Contains(c.members, region)
}

// Reach returns the address of a node in a region that answers, or nothing.
func (c *Cluster) Reach(ctx context.Context, region string) (addr string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Clone(c.current().Nodes), func(n Node) bool { return n.Region != region })
	nodes = nodes[:min(len(nodes), topology.CellSize)]
	answers := make(chan string, len(nodes))
	for _, n := range nodes {
		go func() {
			if layout, err := c.askLayout(ctx, n.Addr); err != nil || !layout.Same(&c.Origin) {
				n.Addr = ""
			}
			answers <- n.Addr
		}()
	}
	for i := 0; i < len(nodes) && addr == ""; i++ {
		addr = <-answers
	}
	return addr
}

// ReachesAllShards reports whether each has a replica whose node answers.
func (c *Cluster) ReachesAllShards(ctx context.Context) bool {
	const attempts = 5 // as a brief cut, or a pause of this process, can use up some
	pace := rate.NewLimiter(rate.Every(time.Second), 1)
	for i := 0; i < attempts && pace.Wait(ctx) == nil; i++ {
		if c.reachesAllNow(ctx) {
			return true
		}
	}
	return false
}

func (c *Cluster) reachesAllNow(ctx context.Context) bool {
	layout := c.current()
	answers := make([]bool, len(layout.Nodes))
	var asking sync.WaitGroup
	for i, n := range layout.Nodes {
		asking.Go(func() {
			other, err := c.askLayout(ctx, n.Addr)
			answers[i] = err == nil && other.Same(&c.Origin)
		})
	}
	asking.Wait()
	return !slices.ContainsFunc(layout.Replicas, func(nodes []int) bool { return !slices.ContainsFunc(nodes, func(i int) bool { return answers[i] }) })
}
