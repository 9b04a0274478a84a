package server

import (
	"crypto/tls"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// departureInterval is how often a handshake that waits for its turn sees if its client has left.
const departureInterval = 250 * time.Millisecond

var errDeparted = errors.New("the client left while its handshake was waiting")

// handshakes gives TLS handshakes turns at their expensive step, and the newest goes first.
//
// In a storm, taking them in order or all at once would finish each just after its client has
// given up and dialled again, and the storm would never end.
type handshakes struct {
	config *tls.Config

	mu      sync.Mutex
	free    int
	waiting []chan struct{} // oldest first; each is closed to give a turn
}

func newHandshakes(config *tls.Config) *handshakes {
	h := &handshakes{config: config.Clone(), free: max(1, runtime.GOMAXPROCS(0)/2)}
	h.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*greeter).awaitTurn(); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return h
}

// shakeHands runs before the socket is attached, and blocks.
func (c *conn) shakeHands() error {
	h := c.server.handshakes
	if h == nil {
		return nil
	}
	g := &greeter{records: records{Conn: c.socket}, owner: c}
	defer g.endTurn()
	c.secure = tls.Server(g, h.config)
	return c.secure.Handshake()
}

// A greeter is a socket that has a turn from the client's hello until it has more to say.
type greeter struct {
	records
	owner   *conn
	hasTurn bool
}

func (g *greeter) Write(p []byte) (int, error) {
	g.endTurn()
	return g.Conn.Write(p)
}

func (g *greeter) awaitTurn() error {
	h, given := g.owner.server.handshakes, make(chan struct{})
	h.mu.Lock()
	h.waiting = append(h.waiting, given)
	h.giveTurns()
	h.mu.Unlock()

	ticker := time.NewTicker(departureInterval)
	defer ticker.Stop()
	for !g.hasTurn {
		select {
		case <-given:
			g.hasTurn = true
		case <-ticker.C:
		}
		if g.departed() {
			h.mu.Lock()
			defer h.mu.Unlock()
			place := slices.Index(h.waiting, given)
			if g.hasTurn = place < 0; !g.hasTurn {
				h.waiting = slices.Delete(h.waiting, place, place+1)
			}
			return errDeparted
		}
	}
	return nil
}

func (g *greeter) departed() (gone bool) {
	err := g.owner.socket.Control(func(fd int) {
		n, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK)
		gone = n <= 0 && !errors.Is(err, unix.EAGAIN)
	})
	return gone || err != nil || g.owner.stopped.Load()
}

func (g *greeter) endTurn() {
	if !g.hasTurn {
		return
	}
	g.hasTurn = false
	// The next would run at once on this processor, ahead of clients that are halfway in.
	runtime.Gosched()
	h := g.owner.server.handshakes
	h.mu.Lock()
	defer h.mu.Unlock()
	h.free++
	h.giveTurns()
}

func (h *handshakes) giveTurns() {
	for ; h.free > 0 && len(h.waiting) > 0; h.free-- {
		last := len(h.waiting) - 1
		close(h.waiting[last])
		h.waiting = h.waiting[:last]
	}
}
