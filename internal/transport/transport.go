// Package transport carries frames between a cluster's processes.
//
// Frames may be lost, when a peer is dead or a queue is full, but within a
// class they are never duplicated or reordered, and they are not kept for long
// while a peer is unreachable.
//
// Each pair of processes has a channel per class, and each channel runs over
// one TCP connection at a time, dialled by whichever end first needs it.
// Connections have no goroutines: they are served by reactors, mostly by the caller's own.
// On a link between regions that may be lossy, all but Bulk and Large also goes over UDP.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/sys/openfiles"
	"github.com/homestead-db/homestead/internal/sys/poll"
	"github.com/homestead-db/homestead/internal/transport/resolver"
)

// Class is a kind of traffic. Classes have separate connections, queues and limits,
// so that one never waits behind another.
type Class uint8

// The classes of traffic.
const (
	Control Class = iota // what leases and elections depend on, and never any payload
	Calls                // gateway to leader and back
	Bulk                 // catch-up and snapshots
	Writes               // Raft's and the lanes' entries, forwarded calls, and their answers
	Large                // those of them that are large
	classCount
)

// Classes is the number of classes.
const Classes = int(classCount)

// wantsThroughput reports whether the class's frames are too large to be repeated
// over UDP, and gain more from a steady rate.
func (c Class) wantsThroughput() bool { return c == Bulk || c == Large }

// Pooled reports whether the class's frames are received in buffers of package pool. They are mostly entries, whose lives are known.
func (c Class) Pooled() bool { return c == Writes || c == Large }

// LogValue names the class in logs.
func (c Class) LogValue() slog.Value {
	return slog.StringValue([classCount]string{"control", "calls", "bulk", "writes", "freight"}[c])
}

// holdTime is how long a frame waits for a connection. Tests lengthen it, so that
// a slow machine loses none.
var holdTime = time.Second

// patience is how long the class's data may wait, in a queue or
// unacknowledged, before it is given up.
func (c Class) patience() time.Duration {
	if c == Bulk {
		return 10 * holdTime
	}
	return holdTime
}

const (
	// MaxFrameBytes is the size of the largest frame. It has room for the largest
	// reply to a client, and for the messages that share its frame.
	MaxFrameBytes = 68 << 20
	// FirstGatewayID is the least id of a gateway. Nodes have lower ones.
	FirstGatewayID topology.NodeID = 1 << 24

	idleTimeout   = time.Minute
	sweepInterval = 5 * time.Second
)

// NewGatewayID draws an id for a gateway.
func NewGatewayID() topology.NodeID {
	return FirstGatewayID + rand.N(math.MaxUint32-FirstGatewayID)
}

// Options configure a Transport.
type Options struct {
	ClusterID string
	Self      topology.NodeID
	Region    topology.Region
	// Claim sets this node apart from others that use its name. A gateway has none.
	Claim Identity
	// SavedHolders is what was last given to SaveHolders, which may be nil. That keeps
	// the holders of the region's names for the next start, one call at a time.
	SavedHolders []byte
	SaveHolders  func([]byte)
	// Evicted is called once, with an Eviction, if a peer refuses the Claim. The transport
	// has then fallen silent.
	Evicted func(why error)
	// Settings are compared with each peer's. One that only one end has is ignored.
	Settings []Setting
	// Kinship is compared too, but only with a peer that is called at another address than Filed has for it.
	Kinship Setting
	// Filed are the nodes' addresses in this process's own file. One that has left the cluster has an empty one.
	Filed map[topology.NodeID]string
	// Format returns the version that the cluster writes in, and may be nil. Any
	// goroutine may call it.
	Format func() wire.Version
	// FirstFormat is the same for the version that the cluster began in, or in which its shards were first split.
	FirstFormat func() wire.Version
	// BelowFloor, unless nil, reports that the node's cluster has had no order to rise to wire.Floor.
	BelowFloor func() bool
	// gatewaysNeed lets a test ask for more than GatewaysNeed.
	gatewaysNeed wire.Version
	// Founding returns the one that the process is of, or zero, and may be nil. Any
	// goroutine may call it.
	Founding func() uint64
	// Listener is nil for a gateway. The transport closes it, and also takes
	// the UDP port of the same address.
	Listener net.Listener
	// Lookup finds a node to dial. Any goroutine may call it.
	Lookup func(topology.NodeID) (topology.Node, bool)
	// Resolver looks up host names. If it is nil, the transport has one of its own.
	Resolver *resolver.Resolver
	// Announced returns another address at which a node may be, if any. It may be nil, and any goroutine may call it.
	Announced func(topology.NodeID) string
	// Residences is nil for a gateway, and otherwise needs Announced.
	Residences Residences
	// TLS returns what serves both ends of a connection, and must verify both. If either is nil, they are plain.
	// Once it returns another, that one's VerifyConnection judges the open connections. Any goroutine may call it.
	TLS func() *tls.Config
	// Emulate is nil on a real network. Otherwise it returns what stands in for that, if
	// anything does, under a new connection whose frames wait for up to the timeout.
	Emulate func(peer topology.Region, timeout time.Duration) Path
	// Loop serves the connections that OnMainLoop names. Its owner runs it.
	Loop *poll.Loop
	// Receive is given each frame, to keep or give to the pool. Calls for one sender and class do not
	// overlap. On the main loop it must not block. Elsewhere that pushes back on the
	// class's senders, and Close waits for it.
	Receive func(from topology.NodeID, class Class, frame []byte)
	Logger  *slog.Logger
}

// Stats are a transport's counters.
type Stats struct {
	FramesSent, BytesSent         uint64
	FramesReceived, BytesReceived uint64
	FramesDropped                 uint64 // for want of a connection or of room in a queue
	FramesRepeated                uint64 // also sent over UDP, because a link might lose packets
	Connections                   int    // open now
}

// A Transport is one process's end of all its channels.
type Transport struct {
	options   Options
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	endpoint  *endpoint // or nil
	registry  registry
	landmarks landmarks
	reports   gatewayReports
	loops     loops
	doubts    chan struct{}      // see doubtPaths
	probes    singleflight.Group // see confirm

	mu       sync.RWMutex
	channels map[channelKey]*channel

	queuedBytes [classCount]atomic.Int64

	framesSent, bytesSent         atomic.Uint64
	framesReceived, bytesReceived atomic.Uint64
	framesDropped, framesRepeated atomic.Uint64
	connections                   atomic.Int64
	lastComplaint                 atomic.Int64 // clock reading
	refusal                       atomic.Pointer[refusal]
}

func (o *Options) setDefaults() {
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.TLS == nil {
		o.TLS = func() *tls.Config { return nil }
	}
	if o.Resolver == nil {
		o.Resolver = resolver.New(net.DefaultResolver.LookupHost)
	}
}

// New starts a transport.
func New(o Options) *Transport {
	o.setDefaults()
	t := &Transport{options: o, channels: map[channelKey]*channel{}, doubts: make(chan struct{}, 1)}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.registry.init(&o)
	t.landmarks.init(o.Filed)
	t.loops.main, t.loops.side = newLoop(o.Loop), map[channelKey]*loop{}
	if listener, ok := o.Listener.(syscall.Conn); ok {
		if socket, err := listener.SyscallConn(); err == nil {
			_ = startUnpaced(socket)
		}
	}
	if o.Listener != nil {
		var err error
		if t.endpoint, err = t.listenForDatagrams(); err != nil {
			o.Logger.Warn("cannot listen for UDP, so packet loss between regions will delay writes", "error", err)
		}
		t.workers.Go(t.acceptLoop)
	}
	t.workers.Go(t.sweepLoop)
	t.workers.Go(t.paddingLoop)
	return t
}

// Send sends a frame of at most MaxFrameBytes, or drops it. It never blocks,
// and does not keep the frame. Any goroutine may call it.
func (t *Transport) Send(to topology.NodeID, class Class, frame []byte) {
	if len(frame) > MaxFrameBytes {
		t.complain("dropped an oversized frame", "to", to, "bytes", len(frame))
	} else if ch := t.channel(channelKey{to, class}); ch != nil && ch.send(frame) {
		t.framesSent.Add(1)
		t.bytesSent.Add(uint64(len(frame)))
		return
	}
	t.framesDropped.Add(1)
}

// Reads returns the newest version that a peer has said it reads. For one that has
// yet to say, it is this release's: a node that reads too little is refused, and
// nothing is kept for a gateway.
func (t *Transport) Reads(peer topology.NodeID, class Class) wire.Version {
	if ch := t.channel(channelKey{peer, class}); ch != nil {
		return max(wire.Version(ch.reads.Load()), t.needs(peer)) // as it may have been upgraded since
	}
	return wire.Newest
}

// Close ends all connections. Receive is not called after it returns. The main loop
// must be running or have stopped, and not be the caller.
func (t *Transport) Close() error {
	t.disconnect()
	var err error
	if t.options.Listener != nil {
		if err = t.options.Listener.Close(); errors.Is(err, net.ErrClosed) {
			err = nil
		}
	}
	if t.endpoint != nil {
		_ = t.endpoint.socket.Close()
	}
	t.workers.Wait()
	t.loops.close()
	return err
}

// disconnect ends all connections, and lets no more begin.
func (t *Transport) disconnect() {
	t.cancel()
	t.mu.Lock()
	channels := t.channels
	t.channels = nil
	t.mu.Unlock()
	for _, ch := range channels {
		ch.close()
	}
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	return Stats{
		FramesSent: t.framesSent.Load(), BytesSent: t.bytesSent.Load(),
		FramesReceived: t.framesReceived.Load(), BytesReceived: t.bytesReceived.Load(),
		FramesDropped: t.framesDropped.Load(), FramesRepeated: t.framesRepeated.Load(),
		Connections: int(t.connections.Load()),
	}
}

// channel finds or makes a channel. It returns nil after Close.
func (t *Transport) channel(key channelKey) *channel {
	t.mu.RLock()
	ch := t.channels[key]
	t.mu.RUnlock()
	if ch != nil {
		return ch
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if ch = t.channels[key]; ch == nil && t.channels != nil {
		ch = newChannel(t, key)
		t.channels[key] = ch
	}
	return ch
}

func (t *Transport) acceptLoop() {
	var handshakes openfiles.Lobby
	for {
		raw, err := t.options.Listener.Accept()
		if err != nil {
			if errors.Is(err, net.ErrClosed) || !t.pause(maxRedialPause) {
				return
			}
			t.complain("cannot accept peers", "error", err)
			continue
		}
		leave := handshakes.Enter(openfiles.Current().Handshakes(), func() { _ = raw.Close() })
		t.workers.Go(func() {
			defer leave()
			if err := t.welcome(raw); err != nil && t.ctx.Err() == nil {
				t.complain("refused a connection", "from", raw.RemoteAddr(), "error", err)
			}
		})
	}
}

// sweepLoop closes idle connections, and forgets gateways that have left.
func (t *Transport) sweepLoop() {
	for t.pause(sweepInterval) {
		t.sweep(idleTimeout)
		t.dropDistrusted()
		t.dropOutdated()
	}
}

func (t *Transport) sweep(idle time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, ch := range t.channels {
		if control := t.channels[channelKey{key.peer, Control}]; (key.class == Writes || key.class == Large) && control != nil && control.isConnected() {
			continue // see standBy. A far call has no time for Large's handshake and slow start either.
		}
		if ch.closeIfIdle(idle) && key.peer >= FirstGatewayID {
			ch.close()
			delete(t.channels, key)
		}
	}
}

// pause waits, and reports whether the transport is still open.
func (t *Transport) pause(d time.Duration) bool {
	select {
	case <-t.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// complain logs at most one warning a second, for faults that others can
// cause at any rate.
func (t *Transport) complain(message string, args ...any) {
	last, now := t.lastComplaint.Load(), poll.Now()
	if now-time.Duration(last) > time.Second && t.lastComplaint.CompareAndSwap(last, int64(now)) {
		t.options.Logger.Warn(message, args...)
	}
}
