package route

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/redirect"
)

// Limits are those of the cluster port.
type Limits struct {
	// RedirectInterval is the least time between a connection's attempts at a redirect.
	RedirectInterval time.Duration
	// PassingTime is how long a call that is passed on may be under way, if all is well.
	PassingTime time.Duration
	// FetchTime is how long a client may take to fetch a map after MOVED, and to send that request again.
	FetchTime time.Duration
	// MaxDrainTime is the longest that one client's old requests hold up others at a new primary.
	MaxDrainTime time.Duration
	// MaxWaitTime is how much of its time a request may spend waiting for other nodes. The rest suffices for a write.
	MaxWaitTime time.Duration
	// MaxTurnTime is the longest that a WATCH waits for its shard to settle.
	MaxTurnTime time.Duration
	// AwaitedCalls in a row show that a client which need not await its requests does.
	AwaitedCalls uint64
}

// DefaultLimits are a server's.
var DefaultLimits = Limits{
	RedirectInterval: 500 * time.Millisecond, PassingTime: 250 * time.Millisecond, FetchTime: time.Second,
	MaxDrainTime: 3 * time.Second, MaxWaitTime: 1300 * time.Millisecond, MaxTurnTime: time.Second, AwaitedCalls: 64,
}

// A Region is what routing needs of the directory. Neither method blocks.
type Region interface {
	Layout() *topology.Layout
	// AwaitDrains may call done on any goroutine.
	AwaitDrains(requests []topology.Redirect, done func(topology.Drained))
}

// Config describes a node.
type Config struct {
	Self    topology.NodeID
	Cluster *topology.Cluster
	Region  Region
	Limits  Limits
	// Unlisted reports whether its slot maps give it no slot.
	Unlisted func() bool
	// Keys returns those of a request that has yet to be checked.
	Keys func(words, keys [][]byte) [][]byte
}

// A Node has what its connections share, and what its directory asks of them. Any goroutine may use it.
type Node struct {
	Config

	mu      sync.Mutex
	watches [topology.Slots]int32
	// watched says that any slot has ever been.
	watched    atomic.Bool
	redirects  redirect.Ledger
	redirected atomic.Uint64
}

// NewNode returns one without connections.
func NewNode(cfg Config) *Node {
	n := &Node{Config: cfg}
	n.redirects.Patience = cfg.Limits.FetchTime
	return n
}

// WithWatches calls a function, and lets no WATCH begin until that has returned.
func (n *Node) WithWatches(f func(watched func(topology.Slot) bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(func(slot topology.Slot) bool { return n.watches[slot] > 0 })
}

// HasWatchers reports whether any slot has been watched.
func (n *Node) HasWatchers() bool { return n.watched.Load() }

// ForgetWatchers is for a stop that leaves no WATCH open, and reports whether there had been any.
func (n *Node) ForgetWatchers() bool { return n.watched.Swap(false) }

// Advance puts a redirect in a state, if it may take that.
func (n *Node) Advance(r topology.Redirect, now time.Duration) {
	n.redirects.Advance(r.ID, r.State, now)
}

// Note takes a copy of another node's redirect.
func (n *Node) Note(r topology.Redirect, now time.Duration) { n.redirects.Note(r, now) }

// Tick wants a call about once a second.
func (n *Node) Tick(now time.Duration) { n.redirects.Expire(now) }

// Redirected counts the requests that have got MOVED.
func (n *Node) Redirected() uint64 { return n.redirected.Load() }

func (n *Node) shardLayout(slot topology.Slot) (*topology.Layout, *topology.ShardLayout) {
	layout := n.Region.Layout()
	return layout, &layout.Shards[n.Cluster.ShardOf(slot)]
}

func (n *Node) isPrimary(slot topology.Slot) bool {
	_, shard := n.shardLayout(slot)
	return shard.PrimaryOf(slot).Node == n.Self
}

// Leads reports whether the node leads a slot's shard.
func (n *Node) Leads(slot topology.Slot) bool {
	_, shard := n.shardLayout(slot)
	return shard.Leader.Node == n.Self
}
