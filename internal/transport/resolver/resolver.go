// Package resolver turns peers' host names into IP addresses, also while the name servers fail.
//
// The name servers have the last word, so a name that moves is followed. Their last answer
// stays in use for as long as they give no other: silence, an error and "no such host" do not
// erase it. A name that is asked for again and again, as a dead peer's is, is looked up less
// and less often.
package resolver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// graceTime is how long a lookup may hold up a caller that could use an earlier answer.
	graceTime = 100 * time.Millisecond
	// lookupTimeout has room for a silent name server, which gets 5 s for each suffix of the search path.
	lookupTimeout = time.Minute

	// The pause between two lookups of a name grows by a quarter each time. So a peer that
	// returns at another address is found within about a quarter of the time that it was away.
	minPause = 200 * time.Millisecond
	maxPause = 15 * time.Second
)

// A LookupFunc asks the name servers, as net.Resolver.LookupHost does.
type LookupFunc func(ctx context.Context, host string) (ips []string, err error)

// A Resolver remembers what names have resolved to. Any goroutine may use it.
type Resolver struct {
	lookup LookupFunc

	mu       sync.Mutex
	names    map[string]*name
	changes  int // to any name's addresses
	restored restored
}

type name struct {
	ips []string // the last answer, which is never changed in place
	err error    // of the last lookup
	// saved says that the answer is an earlier run's.
	saved bool

	pending chan struct{} // closed when the lookup that is under way ends, or nil
	askedAt time.Time
	pause   time.Duration // after askedAt, before the next lookup
}

// New returns a resolver that knows no name yet.
func New(lookup LookupFunc) *Resolver {
	return &Resolver{lookup: lookup, names: map[string]*name{}}
}

// Resolve returns the addresses that a host:port stands for, which are at least one.
func (r *Resolver) Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, ok := splitName(address)
	if !ok {
		return []string{address}, nil
	}
	var ips []string
	var err error
	if r.await(ctx, host) {
		n := r.known(host)
		ips, err = n.ips, n.err
	}
	if ips == nil {
		return nil, cmp.Or[error](err, &net.DNSError{Name: host, Err: "the name servers have not answered", UnwrapErr: ctx.Err(), IsTimeout: true})
	}
	addresses := make([]string, len(ips))
	for i, ip := range ips {
		addresses[i] = net.JoinHostPort(ip, port)
	}
	return addresses, nil
}

// await gives the name servers as long as a name's last answer allows. It reports false if ctx ends first.
func (r *Resolver) await(ctx context.Context, host string) bool {
	for n := r.ask(host); ; n = r.known(host) {
		var impatient <-chan time.Time
		var usable <-chan struct{}
		switch {
		case n.saved && !r.restored.isUsable():
			usable = r.restored.usable
		case n.pending == nil, n.ips != nil && n.err != nil: // name servers that have just failed get no grace
			return true
		case n.ips != nil:
			impatient = time.After(time.Until(n.askedAt.Add(graceTime)))
		}
		select {
		case <-n.pending:
		case <-usable:
		case <-impatient:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

func (r *Resolver) known(host string) name {
	r.mu.Lock()
	defer r.mu.Unlock()
	return *r.names[host]
}

// Alive says that the peer at a host:port has been heard from. That ends the backoff, and
// looks its name up in the background, as it may have come back at another address.
func (r *Resolver) Alive(address string) {
	if host, _, ok := splitName(address); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		n := r.name(host)
		if n.pause = minPause; time.Since(n.askedAt) >= minPause {
			r.start(host, n)
		}
	}
}

// splitName reports false for an address that needs no lookup.
func splitName(address string) (host, port string, ok bool) {
	host, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(host)
	return host, port, host != "" && err != nil
}

// ask starts a lookup if one is due, and returns what is known meanwhile.
func (r *Resolver) ask(host string) name {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.name(host)
	if n.pending == nil && time.Since(n.askedAt) >= n.pause {
		// Drawn, as all of a cluster's processes lose a peer at the same moment.
		n.pause = min(max(minPause, n.pause+rand.N(n.pause/2+1)), maxPause-rand.N(maxPause/4))
		r.start(host, n)
	}
	return *n
}

// name needs mu to be held.
func (r *Resolver) name(host string) *name {
	if r.names[host] == nil {
		r.names[host] = &name{}
	}
	return r.names[host]
}

// start begins a lookup, unless one is under way. It needs mu to be held. The lookup outlives
// its caller's patience, or it would never get past a silent name server to the next.
func (r *Resolver) start(host string, n *name) {
	if n.pending != nil {
		return
	}
	n.pending, n.askedAt = make(chan struct{}), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		ips, err := r.lookup(ctx, host)
		r.mu.Lock()
		defer r.mu.Unlock()
		if n.saved {
			r.restored.asked(host)
		}
		if n.err = err; err == nil {
			if !slices.Equal(slices.Sorted(slices.Values(ips)), slices.Sorted(slices.Values(n.ips))) {
				r.changes++
			}
			n.ips, n.saved = ips, false
		}
		close(n.pending)
		n.pending = nil
	}()
}
