package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	refreshInterval       = time.Second
	urgentRefreshInterval = 50 * time.Millisecond
	// refreshTimeout is short, so that a paused node delays a new map but little.
	refreshTimeout = 400 * time.Millisecond
	// reviveInterval is the pause between attempts to reach a server that is down.
	reviveInterval = 250 * time.Millisecond
)

// Target describes the store under test.
type Target struct {
	Protocol Protocol
	TLS      *tls.Config // nil for none
	// Addrs lists each region's servers.
	Addrs [][]string
	// FollowSlots sends each request to the server that CLUSTER SLOTS names.
	// Otherwise users are spread over a region's servers blindly.
	FollowSlots bool
	// TrustGreeting goes back to a failed server as soon as it greets a connection, which
	// a node does even while it is loading or full. Otherwise it must also pass a check.
	TrustGreeting bool
}

// Dial opens and greets a connection. Its deadline stays in force afterwards.
func (t *Target) Dial(ctx context.Context, addr string, patience time.Duration) (net.Conn, error) {
	l, err := t.dial(ctx, addr, patience)
	return l.stream, err
}

func (t *Target) dial(ctx context.Context, addr string, patience time.Duration) (link, error) {
	deadline := time.Now().Add(patience)
	conn, err := (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return link{}, err
	}
	s := &socket{Conn: conn}
	conn = s
	if t.TLS != nil {
		config := t.TLS.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
		conn = tls.Client(conn, config)
	}
	if err = conn.SetDeadline(deadline); err == nil {
		err = t.Protocol.Greet(conn)
	}
	if err != nil {
		return link{}, errors.Join(err, conn.Close())
	}
	return link{conn, s}, nil
}

// Ask runs one RESP command on a connection of its own.
func (t *Target) Ask(ctx context.Context, addr string, patience time.Duration, words ...string) (resp.Value, error) {
	conn, err := t.Dial(ctx, addr, patience)
	if err != nil {
		return resp.Value{}, err
	}
	defer conn.Close() //nolint:errcheck // the reply is already in
	return Ask(conn, words...)
}

// A server is one address, and whether it was last found dead.
type server struct {
	index    int // among all regions' servers
	addr     string
	region   *region
	down     atomic.Bool
	reviving atomic.Bool // whether an attempt to reach it is under way
}

type region struct {
	servers []*server
	leaders atomic.Pointer[[]lead] // by slot
	worry   chan struct{}
}

// A lead is the server of the slots from the last lead's end to its own. A table of all slots would not stay in the cache.
type lead struct {
	end    topology.Slot
	server uint16 // an index into region.servers
}

// A Router picks the server for each request, as a cluster client does: it
// keeps each region's slot map current, and avoids servers that have failed
// until they answer again. All clients of a run share one.
type Router struct {
	Target
	regions []*region
	servers int
	ranges  []topology.SlotRange
	stop    context.CancelFunc
	running sync.WaitGroup
}

// NewRouter fails unless every region answers.
func NewRouter(ctx context.Context, target Target) (*Router, error) {
	r := &Router{Target: target, ranges: []topology.SlotRange{{End: topology.Slots}}}
	for _, addrs := range target.Addrs {
		region := &region{worry: make(chan struct{}, 1)}
		for _, addr := range addrs {
			region.servers = append(region.servers, &server{index: r.servers, addr: addr, region: region})
			r.servers++
		}
		r.regions = append(r.regions, region)
		if err := r.discover(ctx, region); err != nil {
			return nil, err
		}
	}
	ctx, r.stop = context.WithCancel(ctx)
	for _, region := range r.regions {
		r.running.Go(func() { r.watch(ctx, region) })
	}
	return r, nil
}

// Close stops the router's background work.
func (r *Router) Close() {
	r.stop()
	r.running.Wait()
}

// Ranges returns the ranges of slots that the store reported at the start.
func (r *Router) Ranges() []topology.SlotRange { return r.ranges }

// Addr returns the server that a region's requests for a slot go to.
func (r *Router) Addr(region int, slot topology.Slot) string { return r.pick(region, slot).addr }

func (r *Router) pick(regionIndex int, slot topology.Slot) *server {
	region := r.regions[regionIndex]
	var first int
	if leaders := region.leaders.Load(); leaders != nil {
		first = int((*leaders)[sort.Search(len(*leaders), func(i int) bool { return (*leaders)[i].end > slot })].server)
	} else {
		first = int(slot) % len(region.servers)
	}
	for _, servers := range [...][]*server{region.servers[first:], region.servers[:first]} {
		for _, s := range servers {
			if !s.down.Load() {
				return s
			}
		}
	}
	return region.servers[first]
}

// suspect asks for the region's map to be refreshed soon.
func (r *region) suspect() {
	select {
	case r.worry <- struct{}{}:
	default:
	}
}

func (r *Router) discover(ctx context.Context, region *region) error {
	err := errors.New("a region has no servers")
	for _, s := range region.servers {
		var conn net.Conn
		if conn, err = r.Dial(ctx, s.addr, 5*time.Second); err == nil {
			if r.FollowSlots {
				r.ranges, err = region.readSlots(conn)
			}
			err = errors.Join(err, conn.Close())
		}
		if err == nil {
			return nil
		}
		err = fmt.Errorf("%s: %w", s.addr, err)
	}
	return err
}

func (r *Router) watch(ctx context.Context, region *region) {
	var conn net.Conn // to the server that last gave a map
	// Many generators must not all ask the same server.
	for turn := rand.IntN(len(region.servers)); ctx.Err() == nil; {
		select {
		case <-region.worry:
		case <-time.After(refreshInterval):
		case <-ctx.Done():
		}
		for _, s := range region.servers {
			if s.down.Load() && !s.reviving.Swap(true) {
				r.running.Go(func() { r.revive(ctx, s) })
			}
		}
		if r.FollowSlots {
			if conn = r.refresh(ctx, region, conn, region.servers[turn%len(region.servers)]); conn == nil {
				turn++
				region.suspect()
			}
		}
		time.Sleep(urgentRefreshInterval)
	}
	if conn != nil {
		_ = conn.Close()
	}
}

// refresh reads the slot map over conn, dialling s if there is none. It
// returns the connection to use next time, or nil if it failed.
func (r *Router) refresh(ctx context.Context, region *region, conn net.Conn, s *server) net.Conn {
	var err error
	if conn == nil {
		if conn, err = r.Dial(ctx, s.addr, silenceLimit); err != nil {
			return nil
		}
	}
	if err = conn.SetDeadline(time.Now().Add(refreshTimeout)); err == nil {
		_, err = region.readSlots(conn)
	}
	if err != nil {
		_ = conn.Close()
		return nil
	}
	return conn
}

func (r *Router) revive(ctx context.Context, s *server) {
	defer s.reviving.Store(false)
	conn, err := r.Dial(ctx, s.addr, silenceLimit)
	if err == nil {
		if protocol, ok := r.Protocol.(interface{ Check(net.Conn) error }); ok && !r.TrustGreeting {
			err = protocol.Check(conn)
		}
		_ = conn.Close()
	}
	if err != nil {
		time.Sleep(reviveInterval)
		return
	}
	s.down.Store(false)
}

func (r *region) readSlots(conn net.Conn) ([]topology.SlotRange, error) {
	reply, err := Ask(conn, "CLUSTER", "SLOTS")
	if err != nil {
		return nil, err
	}
	leaders := new([topology.Slots]uint16)
	var ranges []topology.SlotRange
	for entry := range reply.Elements() {
		first, last, leader := entry.Next().Int, entry.Next().Int, entry.Next()
		addr := net.JoinHostPort(string(leader.Next().Bytes), strconv.FormatInt(leader.Next().Int, 10))
		index := slices.IndexFunc(r.servers, func(s *server) bool { return s.addr == addr })
		if first < 0 || last < first || last >= topology.Slots {
			return nil, fmt.Errorf("CLUSTER SLOTS lists slots %d to %d", first, last)
		}
		if index < 0 {
			return nil, fmt.Errorf("CLUSTER SLOTS names %s, which the cluster file lists as no node's cluster_addr in that region", addr)
		}
		for slot := first; slot <= last; slot++ {
			leaders[slot] = uint16(index)
		}
		ranges = append(ranges, topology.SlotRange{First: topology.Slot(first), End: topology.Slot(last + 1)})
	}
	if len(ranges) == 0 {
		return nil, errors.New("CLUSTER SLOTS lists no slots")
	}
	var leads []lead
	for slot, server := range leaders {
		if slot+1 == len(leaders) || leaders[slot+1] != server {
			leads = append(leads, lead{topology.Slot(slot + 1), server})
		}
	}
	r.leaders.Store(&leads)
	return ranges, nil
}
