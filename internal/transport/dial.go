package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	minRedialPause = 10 * time.Millisecond
	maxRedialPause = 200 * time.Millisecond
	connectTimeout = 2 * time.Second
)

// startDialling needs mu to be held.
func (ch *channel) startDialling() {
	if !ch.dialling {
		ch.dialling = true
		ch.transport.workers.Go(ch.dialLoop)
	}
}

// standBy connects to a node for Writes before there are any. Control never rests, so
// that connection is kept for as long as Control's, and a write after a quiet spell or a
// failover does not wait for a handshake.
func (t *Transport) standBy(peer topology.NodeID) {
	ch := t.channel(channelKey{peer, Writes})
	if ch == nil {
		return
	}
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if len(ch.connections) == 0 && !ch.closed {
		ch.startDialling()
	}
}

// dialLoop runs while frames are waiting for a connection.
func (ch *channel) dialLoop() {
	for pause := minRedialPause; ; pause = min(2*pause, maxRedialPause) {
		if err := ch.dial(); err != nil {
			ch.elsewhere = !ch.elsewhere
			if ch.dialFailed(err); errors.Is(err, errStalled) && ch.class != Control {
				ch.transport.doubtPaths()
			}
			ch.transport.pause(pause)
		}
		ch.mu.Lock()
		ch.dialling = len(ch.held.frames) > 0 && !ch.closed
		again := ch.dialling
		ch.mu.Unlock()
		if !again {
			return
		}
	}
}

func (ch *channel) dial() error {
	t := ch.transport
	node, ok := t.options.Lookup(ch.peer)
	if !ok {
		return errors.New("no such node")
	}
	if node.Region != t.options.Region {
		t.registry.awaitVetting()
	}
	if ch.elsewhere && t.options.Announced != nil {
		if address := t.options.Announced(ch.peer); address != "" {
			node.PeerAddr = address
		}
	}
	raw, err := t.connect(node.PeerAddr)
	if err != nil {
		return err
	}
	if err := t.introduce(raw, ch, node.PeerAddr); err != nil {
		err = fmt.Errorf("%s at %s: %w", node.Name, node.PeerAddr, err)
		t.noteRefusal(err)
		return err
	}
	if ch.class == Control && t.options.Listener != nil {
		t.standBy(ch.peer)
	}
	return nil
}

func (ch *channel) dialFailed(err error) {
	ch.mu.Lock()
	ch.dropHeldOver(0)
	news := !ch.unreachable && len(ch.connections) == 0 && ch.transport.ctx.Err() == nil
	ch.unreachable = ch.unreachable || news
	ch.mu.Unlock()
	if news {
		ch.transport.options.Logger.Warn("cannot reach peer", "peer", ch.peer, "class", ch.class, "error", err)
	}
}

var dialer = net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return startUnpaced(socket) }}

// startUnpaced chooses the congestion control of a socket that is yet to connect, or of all that it will accept. If the system's is BBR,
// a connection that began with that would stay paced under any other, and a round's frame would leave in pieces, by a timer.
func startUnpaced(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) { tolerateLoss(int(fd), false) })
}

// connect opens a TCP connection to any of a host's addresses. The kernel repeats a lost SYN
// only after a second, so further attempts start meanwhile, and take the addresses in turn.
func (t *Transport) connect(address string) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
		at   string
	}
	ctx, cancel := context.WithTimeout(t.ctx, connectTimeout)
	defer cancel()
	candidates, err := t.options.Resolver.Resolve(ctx, address)
	if err != nil {
		return nil, err
	}
	outcomes, decided := make(chan outcome), make(chan struct{})
	defer close(decided)
	for {
		next := candidates[0]
		candidates = append(candidates[1:], next)
		t.workers.Go(func() {
			conn, err := dialer.DialContext(ctx, "tcp", next)
			select {
			case outcomes <- outcome{conn, err, next}:
			case <-decided:
				if err == nil {
					_ = conn.Close()
				}
			}
		})
		select {
		case o := <-outcomes:
			candidates = slices.DeleteFunc(candidates, func(c string) bool { return c == o.at })
			if o.err == nil || len(candidates) == 0 {
				return o.conn, o.err
			}
		case <-time.After(maxRedialPause):
		}
	}
}
