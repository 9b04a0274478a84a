package transport

import (
	"net"
	"sync"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// readBufferBytes are read from a socket at a time.
const readBufferBytes = directBytes

// OnMainLoop reports whether a sender's frames of a class are received on Options.Loop.
// The rest have other loops: large frames take long to decrypt, and gateways' reads are
// answered where they arrive, so they can use every core.
func OnMainLoop(from topology.NodeID, class Class) bool {
	return !class.wantsThroughput() && (class != Calls || from < FirstGatewayID)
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
	main *loop

	mu     sync.Mutex
	side   map[channelKey]*loop
	closed bool
}

// of returns the loop of all a channel's connections.
func (ls *loops) of(key channelKey) (*loop, error) {
	if OnMainLoop(key.peer, key.class) {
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
		reactor, err := poll.New()
		if err != nil {
			return nil, err
		}
		go reactor.Run(nil)
		ls.side[key] = newLoop(reactor)
	}
	return ls.side[key], nil
}

// gatewayLoops must not change, or a channel's connections could be on different ones.
var gatewayLoops = sync.OnceValue(poll.Processors)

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
