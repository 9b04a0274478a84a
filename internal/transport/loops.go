package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// readBufferBytes are read from a socket at a time.
const readBufferBytes = 64 << 10

// maxGatewayLoops bounds the loops among which gateways' calls are dealt.
const maxGatewayLoops = 16

// HasOwnThread reports whether a class's frames are received apart from all else, as large ones take long to decrypt.
func (c Class) HasOwnThread() bool { return c.wantsThroughput() }

// GatewayLoop returns one of the loops that receive gateways' calls, or nil if it has not been needed. Reads are
// answered where they arrive. So each starts as a guest of Options.Loop, and a busy owner moves it to another core.
func (t *Transport) GatewayLoop(number int) *poll.Guest {
	if number >= maxGatewayLoops {
		return nil
	}
	return t.loops.gateways[number].Load()
}

// A loop serves connections, which share its buffer.
type loop struct {
	*poll.Loop
	buffer      [readBufferBytes]byte
	connections map[*connection]struct{} // that are watched for silence
	ticker      *poll.Timer
}

func newLoop(reactor *poll.Loop) *loop {
	l := &loop{Loop: reactor, connections: map[*connection]struct{}{}}
	l.ticker = reactor.NewTimer(func() {
		if l.tick(); len(l.connections) > 0 {
			l.ticker.Set(poll.Now() + tickInterval())
		}
	})
	return l
}

func (l *loop) watch(c *connection) {
	if l.connections[c] = struct{}{}; len(l.connections) == 1 {
		l.ticker.Set(poll.Now() + tickInterval())
	}
}

// loops are a transport's. Those at the side are started when they are first needed.
type loops struct {
	main     *loop
	gateways [maxGatewayLoops]atomic.Pointer[poll.Guest]

	mu     sync.Mutex
	side   map[channelKey]*loop
	closed bool
}

// of returns the loop of all a channel's connections.
func (ls *loops) of(key channelKey) (*loop, error) {
	if !key.class.HasOwnThread() && (key.class != Calls || key.peer < FirstGatewayID) {
		return ls.main, nil
	}
	if key.peer %= topology.NodeID(gatewayLoops()); key.class != Calls {
		key.peer = 0
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.closed {
		return nil, net.ErrClosed
	}
	if ls.side[key] == nil {
		reactor, err := ls.start(key)
		if err != nil {
			return nil, err
		}
		ls.side[key] = newLoop(reactor)
	}
	return ls.side[key], nil
}

func (ls *loops) start(key channelKey) (*poll.Loop, error) {
	if key.class.HasOwnThread() {
		own, err := poll.New()
		if err == nil {
			go own.Run(nil)
		}
		return own, err
	}
	guest, err := poll.NewGuest(ls.main.Loop)
	if err != nil {
		return nil, err
	}
	ls.gateways[key.peer].Store(guest)
	go guest.Run()
	return guest.Loop, nil
}

// gatewayLoops must not change, or a channel's connections could be on different ones.
var gatewayLoops = sync.OnceValue(func() int { return min(poll.Processors(), maxGatewayLoops) })

// close returns once every loop has seen that its connections are closed.
func (ls *loops) close() {
	ls.mu.Lock()
	ls.closed = true
	ls.mu.Unlock()
	for _, l := range ls.side {
		l.Stop()
		<-l.Done()
	}
	if passed := make(chan struct{}); ls.main.Post(func() { close(passed) }) {
		<-passed
	} else {
		<-ls.main.Done()
	}
}
