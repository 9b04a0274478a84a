// Package client is a thin Go client for Homestead, on top of go-redis.
//
// Any Redis client can talk to Homestead. This one adds what an application would
// otherwise write for itself: sessions that follow a user between regions, writes
// that are retried until their outcome is known and never run twice, typed errors,
// and a move to the next region when its own fails.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"
)

// The pause before a retry starts at firstBackoff and doubles up to maxBackoff.
const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
)

// Region is one region of a cluster.
type Region struct {
	// Name is what the cluster calls the region.
	Name string
	// Addrs holds the host:port of some of its nodes or gateways.
	Addrs []string
}

// Options say how to reach a cluster.
type Options struct {
	// Regions lists the caller's own region, then the others from near to far.
	// Requests go to the first one that works.
	Regions  []Region
	Username string
	Password string
	// TLS is nil for plain connections.
	TLS *tls.Config
	// NoMove is for a worker that serves the users of all regions. Its reads and writes leave their homes where they are.
	NoMove bool
}

// Client holds pools of connections to a cluster. It is safe for concurrent use,
// and a process needs only one.
type Client struct {
	regions []*region
	doubts  doubts
	closed  context.Context
	close   context.CancelFunc
}

// New returns a client. It connects when it is first used.
func New(options Options) (*Client, error) {
	if len(options.Regions) == 0 {
		return nil, errors.New("homestead: no regions given")
	}
	for _, r := range options.Regions {
		if r.Name == "" || len(r.Addrs) == 0 {
			return nil, fmt.Errorf("homestead: region %q needs a name and an address", r.Name)
		}
	}
	c := &Client{}
	c.closed, c.close = context.WithCancel(context.Background())
	for _, r := range options.Regions {
		c.regions = append(c.regions, newRegion(r, options))
	}
	return c, nil
}

// Close ends all requests and closes the connections.
func (c *Client) Close() error {
	c.close()
	var errs []error
	for _, r := range c.regions {
		for _, n := range r.nodes {
			errs = append(errs, n.quick.Close(), n.slow.Close(), n.retries.Close(), n.probes.Close(), n.streams.Close())
		}
	}
	return errors.Join(errs...)
}

// request is one command.
type request struct {
	args []any
	// before, unless nil, is another that each attempt sends ahead of it.
	before []any
	// again, unless nil, takes its place after a failed attempt.
	again []any
	// patience, unless zero, is how long a reply may take.
	patience time.Duration
	// crossesRegions is set for writes and strong reads.
	crossesRegions bool
	// blocks is set for a read that waits for a stream's changes.
	blocks bool
	// once is the ONCE id of a write, and empty for a read.
	once string
	// inDoubt says that an attempt under that id may have run.
	inDoubt bool
}

// attempt sends a request once. A null reply is no error.
func (r *request) attempt(ctx context.Context, pool *redis.Client) (reply any, err error) {
	if r.patience > 0 {
		pool = pool.WithTimeout(r.patience)
	}
	if r.before == nil {
		reply, err = pool.Do(ctx, r.args...).Result()
	} else {
		both := pool.Pipeline()
		both.Do(ctx, r.before...)
		last := both.Do(ctx, r.args...)
		_, err = both.Exec(ctx)
		reply = last.Val()
	}
	if errors.Is(err, redis.Nil) {
		return nil, nil
	}
	return reply, err
}

// do sends a request until it gets an answer, or ctx ends.
func (c *Client) do(ctx context.Context, r request) (any, error) {
	var failure error
	for backoff := firstBackoff; ctx.Err() == nil && c.closed.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		n := c.pick()
		pool := n.quick
		if r.blocks {
			pool = n.streams
		} else if failure != nil || r.inDoubt {
			pool = n.retries
		} else if r.crossesRegions {
			pool = n.slow
		}
		var reply any
		began := time.Now()
		reply, failure = r.attempt(ctx, pool)
		if r.patience == 0 && time.Since(began) > slowReply {
			n.region.probe(c.closed)
		}
		switch {
		case failure == nil:
			return reply, nil
		case !retryable(failure) && r.inDoubt && !settles(failure):
			return nil, &UnknownError{ID: r.once, Cause: failure}
		case !retryable(failure):
			return nil, typed(failure)
		}
		r.inDoubt = r.inDoubt || r.once != "" && mayHaveRun(failure)
		if r.again != nil {
			r.args = r.again
		}
		// A refusal may concern just one partition, and a caller's deadline may be too short for any node.
		if !over(ctx) && (silent(failure) || turnedAway(failure)) {
			n.down.Store(true)
		}
		n.region.probe(c.closed)
		pause(ctx, backoff/2+rand.N(backoff/2))
	}
	stopped := ctx.Err()
	if stopped == nil {
		stopped = redis.ErrClosed
	}
	if failure != nil {
		stopped = fmt.Errorf("%w, after: %w", stopped, failure)
	}
	if r.inDoubt {
		return nil, &UnknownError{ID: r.once, Cause: stopped}
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, stopped)
}

// pick returns a working node of the nearest region that serves for itself, or else one that
// passes requests on. If none is known to work, any may be the first to recover.
func (c *Client) pick() *node {
	for _, passingOn := range []bool{false, true} {
		for _, r := range c.regions {
			if n := r.pick(passingOn); n != nil {
				return n
			}
		}
	}
	nodes := c.regions[rand.N(len(c.regions))].nodes
	return nodes[rand.N(len(nodes))]
}

// over reports whether the caller has stopped waiting. A socket may meet the deadline before ctx does.
func over(ctx context.Context) bool {
	deadline, has := ctx.Deadline()
	return ctx.Err() != nil || has && !time.Now().Before(deadline)
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
