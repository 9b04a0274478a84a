// Package handshake lets a server live through a storm of TLS connections.
package handshake

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

// departureInterval is how often a handshake that waits for its turn sees if its client has left.
const departureInterval = 250 * time.Millisecond

var errDeparted = errors.New("the client left while its handshake was waiting")

// Turns gives TLS handshakes turns at their expensive step, and the newest goes first.
//
// In a storm, taking them in order or all at once would finish each just after its client has
// given up and dialled again, and the storm would never end.
type Turns struct {
	config *tls.Config

	mu      sync.Mutex
	free    int
	waiting []chan struct{} // oldest first; each is closed to give a turn
}

// NewTurns returns those for a server's settings.
func NewTurns(config *tls.Config) *Turns {
	h := &Turns{config: config.Clone(), free: max(1, poll.Processors()/2)}
	h.config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := hello.Conn.(*greeter).awaitTurn(); err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return h
}

// Shake runs the server's side of a handshake. It gives up its wait for a turn once the client has departed.
func (h *Turns) Shake(socket net.Conn, departed func() bool) (*tls.Conn, error) {
	g := &greeter{records: records{Conn: socket}, turns: h, departed: departed}
	defer g.endTurn()
	secure := tls.Server(g, h.config)
	return secure, secure.Handshake()
}

// Midway reports whether the input of a connection from Shake stops inside a record.
func Midway(c *tls.Conn) bool { return c.NetConn().(*greeter).midway() }

// A greeter is a socket that has a turn from the client's hello until it has more to say.
type greeter struct {
	records
	turns    *Turns
	departed func() bool
	hasTurn  bool
}

func (g *greeter) Write(p []byte) (int, error) {
	g.endTurn()
	return g.Conn.Write(p)
}

func (g *greeter) awaitTurn() error {
	h, given := g.turns, make(chan struct{})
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

func (g *greeter) endTurn() {
	if !g.hasTurn {
		return
	}
	g.hasTurn = false
	// The next would run at once on this processor, ahead of clients that are halfway in.
	runtime.Gosched()
	h := g.turns
	h.mu.Lock()
	defer h.mu.Unlock()
	h.free++
	h.giveTurns()
}

func (h *Turns) giveTurns() {
	for ; h.free > 0 && len(h.waiting) > 0; h.free-- {
		last := len(h.waiting) - 1
		close(h.waiting[last])
		h.waiting = h.waiting[:last]
	}
}
