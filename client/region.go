package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"
)

const (
	// replyTimeout is the 1.8 s within which a node answers, plus the way there
	// and back from a far region.
	replyTimeout = 2200 * time.Millisecond
	dialTimeout  = time.Second
	// poolSize bounds the requests in flight in each pool. A write holds its
	// connection for a round trip between regions, so it is generous.
	poolSize = 256
	// streamPoolSize is enough for all streams of all the feeds that a cluster may have.
	streamPoolSize = 16 << 10
	probeInterval  = 250 * time.Millisecond
	// slowReply is less than a write takes if its node has to pass it to another region's cell.
	slowReply = time.Second
)

type region struct {
	nodes []*node
}

type node struct {
	region *region
	// Local reads have a pool of their own, so that they never queue behind
	// requests that are waiting for another region.
	quick, slow *redis.Client
	// Requests for a dark home hold their connections again and again, so neither first
	// attempts nor probes share a pool with them.
	retries, probes *redis.Client
	// Each stream that is being consumed holds a connection of this pool while it waits for changes.
	streams *redis.Client
	down    atomic.Bool
	// passesOn says that its region does not serve for itself, so that its answers are slow.
	passesOn atomic.Bool
	probing  atomic.Bool
}

func newRegion(description Region, options Options) *region {
	r := new(region)
	for _, addr := range description.Addrs {
		r.nodes = append(r.nodes, &node{
			region: r, quick: newPool(addr, options, poolSize), slow: newPool(addr, options, poolSize),
			retries: newPool(addr, options, poolSize, markStored), probes: newPool(addr, options, poolSize),
			streams: newPool(addr, options, streamPoolSize),
		})
	}
	return r
}

// markStored has a connection mark stored errors.
func markStored(ctx context.Context, conn *redis.Conn) error {
	return conn.Do(ctx, "HS.CLIENT", storedCode, "ON").Err()
}

func forbidMoves(ctx context.Context, conn *redis.Conn) error {
	return conn.Do(ctx, "HS.CLIENT", "NOMOVE", "ON").Err()
}

// newPool takes the steps with which each connection begins.
func newPool(addr string, options Options, size int, steps ...func(context.Context, *redis.Conn) error) *redis.Client {
	settings := &redis.Options{
		Addr:      addr,
		Username:  options.Username,
		Password:  options.Password,
		TLSConfig: options.TLS,
		Protocol:  2,
		PoolSize:  size,
		// Client.do retries, because it has to know what became of each attempt.
		MaxRetries:               -1,
		DialerRetries:            1,
		DialTimeout:              dialTimeout,
		ReadTimeout:              replyTimeout,
		ContextTimeoutEnabled:    true,
		DisableIdentity:          true,
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled},
	}
	if options.NoMove {
		steps = append(steps, forbidMoves)
	}
	settings.OnConnect = func(ctx context.Context, conn *redis.Conn) error {
		for _, step := range steps {
			if err := step(ctx, conn); err != nil {
				return err
			}
		}
		return nil
	}
	dial := redis.NewDialer(settings)
	settings.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNoConnection, err)
		}
		if secure, ok := conn.(*tls.Conn); ok {
			return checkable{secure, secure.NetConn().(syscall.Conn)}, nil
		}
		return conn, nil
	}
	return redis.NewClient(settings)
}

// checkable shows go-redis the socket under TLS, so that it drops an idle connection which the node has closed.
type checkable struct {
	*tls.Conn
	socket syscall.Conn
}

func (c checkable) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// pick returns a node that is not known to be down, or nil. It takes one that passes requests on only if told to.
func (r *region) pick(passingOn bool) *node {
	first := rand.N(len(r.nodes))
	for i := range r.nodes {
		if n := r.nodes[(first+i)%len(r.nodes)]; !n.down.Load() && (passingOn || !n.passesOn.Load()) {
			return n
		}
	}
	return nil
}

// probe follows a failed attempt, so that requests need not discover the nodes' deaths one by one.
func (r *region) probe(ctx context.Context) {
	for _, n := range r.nodes {
		if n.probing.CompareAndSwap(false, true) {
			go n.probe(ctx)
		}
	}
}

// probe keeps the node out of use until it serves for itself.
func (n *node) probe(ctx context.Context) {
	for ctx.Err() == nil {
		down, passesOn := n.examine(ctx)
		n.passesOn.Store(passesOn)
		n.down.Store(down)
		pause(ctx, probeInterval)
		// A request may have marked the node down meanwhile, and left it to us.
		n.probing.Store(false)
		if !n.down.Load() && !n.passesOn.Load() || !n.probing.CompareAndSwap(false, true) {
			return
		}
	}
}

// examine asks the node for its own verdict, which every user may have.
func (n *node) examine(ctx context.Context) (down, passesOn bool) {
	verdict, err := n.probes.Info(ctx, "serving").Result()
	if err != nil {
		return retryable(err), false
	}
	return strings.Contains(verdict, "serving_anywhere:0"), strings.Contains(verdict, "serving:0")
}
