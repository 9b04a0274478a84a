// Package server turns clients' RESP requests into calls.
//
// Each connection is a task, which runs in the spare time of one of the node's
// reactors. It parses requests where they were read, and answers local reads on
// the spot. Any other request must find room in a window, and is then copied and submitted.
// Parsing goes on, so that pipelined writes wait together. Replies leave in the order of their
// requests, as many to a write as are ready.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/data/script"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/admission"
	"github.com/homestead-db/homestead/internal/redis/audit"
	"github.com/homestead-db/homestead/internal/redis/blocking"
	"github.com/homestead-db/homestead/internal/redis/closing"
	"github.com/homestead-db/homestead/internal/redis/handshake"
	"github.com/homestead-db/homestead/internal/redis/keyspace"
	"github.com/homestead-db/homestead/internal/redis/pubsub"
	"github.com/homestead-db/homestead/internal/redis/route"
	"github.com/homestead-db/homestead/internal/redis/session"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
	"github.com/homestead-db/homestead/internal/sys/fiber"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A Backend is the node or gateway behind a server.
type Backend interface {
	call.Handler
	// Unhindered reports whether a stream's read may be passed on in a batch. PassOn sends one, and does not block.
	Unhindered(stream call.Stream, l *call.Lookup) bool
	PassOn(b *proxy.Batch)
	// Flush must follow a run of submissions, which may wait for it.
	Flush()
	// Time returns the date by which keys expire.
	Time() time.Time
	// SessionDate returns the date for a new session, counted from 1970. It is zero until other clocks have borne one out.
	SessionDate() time.Duration
	// Founding returns the cluster's, from which the key of its tokens is derived. It is zero until the process has heard of one.
	Founding() founding.ID
	// Layout returns this region's latest layout, at once.
	Layout() *topology.Layout
	// AwaitDrains has the region's other nodes advance some of their redirects, and calls done, on any goroutine, once
	// they have drained. It does not block.
	AwaitDrains(requests []topology.Redirect, done func(topology.Drained))
	// Notify tells a node of a redirect, or all the region's others if that is zero, and then calls done likewise.
	Notify(node topology.NodeID, r topology.Redirect, done func())
	// Watches returns the process's ledger. It is called once, and may block.
	Watches() *watches.Ledger
	// AskOfWatches shares that with the region's other nodes, and may call done on any goroutine. It does not block.
	AskOfWatches(request watches.Request, done func(watches.Report))
	// Serving reports whether the process serves its region's users from that region's copy, and whether it does from any. It may block.
	Serving() (locally, anywhere bool)
	// Admin answers HS.ADMIN, given the words after that name. It may block.
	Admin(ctx context.Context, args [][]byte) ([]byte, error)
}

// Options configure a server.
type Options struct {
	Cluster *topology.Cluster
	// Self is this process. A gateway has ID 0.
	Self    topology.Node
	Backend Backend
	// Loop serves the connections, unless the Scheduler is told of others. It must call the Queue's Work in each pass, until Shutdown has returned.
	Loop *poll.Loop
	// Budget bounds what all connections buffer. Should replies to writes overrun it, their
	// connections are cut.
	Budget *budget.Budget
	// ProcessorsFull, unless nil, reports that they have lately had no time to spare. It must not block.
	ProcessorsFull func() bool
	// KeptFiles, unless nil, counts the open files that the data has taken from clients' share.
	KeptFiles *atomic.Int64
	// Closed, unless empty, is the error with which all but operators are turned away.
	Closed string
	// Regions is nil if the cluster has just those that it was founded with.
	Regions Regions
	// Format, unless nil, returns the version that the cluster writes in, or zero until the process has heard of one.
	Format func() wire.Version
	// TokenKey signs session tokens. The whole cluster shares it.
	TokenKey []byte
	// Users may connect. If it is nil, anyone may do anything.
	Users *access.Users
	// Dev says that it is part of "homestead dev", whose data is disposable.
	Dev bool
	// Audit, unless nil, is told what they do.
	Audit *audit.Trail
	// TLS, unless nil, is required of every connection.
	TLS     *tls.Config
	Version string
	Logger  *slog.Logger
}

// Stats describe a server. The counts run from its start.
type Stats struct {
	Connections   int   // open now
	BufferedBytes int64 // held for clients now, beyond their allowances

	Accepted     uint64 // connections
	Rejected     uint64 // connections, at the limit
	Dropped      uint64 // connections closed for bad input, or for passing a limit
	AuthFailures uint64
	Commands     uint64 // requests of any kind
	Refused      uint64 // calls that ended in TRYAGAIN
	Redirected   uint64 // requests that got MOVED
	Unknown      uint64 // calls that ended in UNKNOWN

	PubSub pubsub.Stats
}

// A Server answers RESP clients.
type Server struct {
	scripts    script.Cache
	blocked    blocking.Room
	hub        pubsub.Hub
	options    Options
	limits     limits
	tokens     *session.Issuer
	started    time.Time
	activity   *activity.Monitor
	streamBase call.Stream
	keyspace   keyspace.Counter

	routes            *route.Node
	watches           *watches.Ledger
	maps              atomic.Pointer[slotmap.Set]
	commands          atomic.Uint64
	commandsPerSecond atomic.Uint64

	// Refusals may be read by any goroutine.
	Refusals admission.Refusals

	pulse      pulse
	scheduler  *fiber.Scheduler
	firstQueue *fiber.Queue
	windows    []windows        // by shard
	handshakes *handshake.Turns // nil without TLS

	budget                                            *budget.Budget
	rejected, dropped, authFailures, refused, unknown atomic.Uint64
	// longBatches counts those in use.
	longBatches atomic.Int32
	// lineMoved says that the first in line for the budget has read replies or had its turn, since the patrol last looked.
	lineMoved atomic.Bool

	ending    closing.Stop
	closing   context.Context // done once that closes the connections that it has held
	closeHeld context.CancelFunc
	stopping  context.Context // done once it closes its ports
	stop      context.CancelFunc
	running   sync.WaitGroup

	lobby openfiles.Lobby // see seats.go

	mu       sync.Mutex
	conns    map[*conn]struct{}
	seated   int
	accepted uint64
}

// New returns a server, which must be shut down after use.
func New(o Options) (*Server, error) {
	l := defaultLimits
	return newServer(o, l)
}

func newServer(o Options, l limits) (*Server, error) {
	if o.Cluster == nil || o.Backend == nil || o.Loop == nil {
		return nil, errors.New("a server needs a cluster, a backend and a loop")
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	o.KeptFiles = cmp.Or(o.KeptFiles, new(atomic.Int64))
	if o.Closed != "" {
		l.connections = 0
	}
	tokens, err := session.NewIssuer(session.Cluster{ID: o.Cluster.ID, Key: o.TokenKey, Founding: o.Backend.Founding, Date: o.Backend.SessionDate})
	if err != nil {
		return nil, err
	}
	s := &Server{
		options: o, limits: l, tokens: tokens, started: time.Now(), activity: new(activity.Monitor),
		streamBase: call.Stream(rand.Uint64()),
		budget:     cmp.Or(o.Budget, budget.For(math.MaxInt64)),
		watches:    o.Backend.Watches(),
		conns:      make(map[*conn]struct{}),
	}
	s.keyspace.Cluster, s.keyspace.Do = o.Cluster, s.submitAll
	s.blocked.Patience = l.blindTime
	s.openRoutes()
	s.scheduler, s.firstQueue = fiber.NewScheduler(o.Loop)
	s.scheduler.Together = s.serveTogether
	s.windows = newWindows(o.Cluster, s.budget, o.ProcessorsFull)
	if o.TLS != nil {
		s.handshakes = handshake.NewTurns(o.TLS)
	}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.hub.Context, s.hub.Cluster, s.hub.Backend, s.hub.Logger = s.stopping, o.Cluster, o.Backend, o.Logger
	s.closing, s.closeHeld = context.WithCancel(s.stopping)
	s.pulse.beat.Store(int64(poll.Now()))
	s.running.Go(s.patrol)
	return s, nil
}

// Queue has the connections of Options.Loop.
func (s *Server) Queue() *fiber.Queue { return s.firstQueue }

// Scheduler has a task for each connection, whose socket follows it from loop to loop.
func (s *Server) Scheduler() *fiber.Scheduler { return s.scheduler }

// Serve accepts connections until Shutdown, and then returns nil. It closes the
// listener, which must be one of TCP.
func (s *Server) Serve(l net.Listener) error { return s.serve(l, false) }

// ServeCluster is Serve for the cluster port.
func (s *Server) ServeCluster(l net.Listener) error { return s.serve(l, true) }

func (s *Server) serve(l net.Listener, bySlot bool) error {
	ctx, stop := context.WithCancel(s.stopping)
	closed := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(closed)
		_ = l.Close()
	})
	defer func() {
		stop()
		<-closed // so that the caller can bind the port again
	}()
	for d := (door{TCPListener: l.(*net.TCPListener)}); ; {
		accepted, err := d.accept(s)
		switch {
		case err == nil:
			s.admit(accepted, d.cleared, bySlot)
		case s.stopping.Err() != nil:
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of file descriptors, most likely, which passes
			s.options.Logger.Warn("cannot accept a client", "error", err)
			time.Sleep(250 * time.Millisecond)
		}
	}
}

// Shutdown lets pipelines and transactions end, sends the replies that are owed for as long as they are
// taken, and closes every connection. If ctx ends first, it drops the remaining replies.
func (s *Server) Shutdown(ctx context.Context) error {
	began := poll.Now()
	s.awaitKeepers(ctx) // with the ports open, as a refused connection is a failed one too
	s.closeTogether(ctx, began)
	s.stop()
	defer s.scheduler.Close()
	conns := s.connections()
	s.part(ctx, conns, min(poll.Now(), began+closing.StuckTime)) // which leaves time for its last stage
	stopped := make(chan struct{})
	go func() {
		s.running.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
		s.reportWatches(ctx)
		return nil
	case <-ctx.Done():
		for _, c := range conns {
			c.abort()
		}
		return ctx.Err()
	}
}

// Stats returns the server's current figures.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{
		Connections: len(s.conns), BufferedBytes: s.budget.Used(),
		Accepted: s.accepted, Rejected: s.rejected.Load(), Dropped: s.dropped.Load(),
		AuthFailures: s.authFailures.Load(), Commands: s.commands.Load(), Redirected: s.routes.Redirected(),
		Refused: s.refused.Load(), Unknown: s.unknown.Load(), PubSub: s.hub.Stats(),
	}
}

func (s *Server) connections() []*conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.conns))
}
