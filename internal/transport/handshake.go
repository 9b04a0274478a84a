package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/homestead-db/homestead/internal/topology"
	"github.com/homestead-db/homestead/internal/wire"
)

const (
	helloMagic       = "HSTD"
	protocolVersion  = 1
	maxHelloBytes    = 1024
	handshakeTimeout = 3 * time.Second
)

// A hello opens a connection in each direction: first the dialler's, then the
// answer. On the wire it follows the magic, the version and its length, whose
// layout no version may change.
type hello struct {
	ClusterID   string
	From, To    topology.NodeID
	Region      topology.Region
	Class       Class
	Incarnation uint64
	Token       uint64 // to put on datagrams for this connection; 0: send none
	Emulated    bool
	Refusal     string // in an answer: why the connection is about to close
}

func (h *hello) Code(c *wire.Codec) {
	c.String(&h.ClusterID)
	wire.Int(c, &h.From)
	wire.Int(c, &h.To)
	wire.Int(c, &h.Region)
	wire.Int(c, &h.Class)
	wire.Int(c, &h.Incarnation)
	wire.Int(c, &h.Token)
	c.Bool(&h.Emulated)
	c.String(&h.Refusal)
	c.Require(h.Region < topology.MaxRegions && h.Class < classCount)
}

func writeHello(w io.Writer, h hello) error {
	body := wire.Append(nil, &h)
	message := binary.BigEndian.AppendUint16([]byte(helloMagic), protocolVersion)
	message = binary.BigEndian.AppendUint16(message, uint16(len(body)))
	_, err := w.Write(append(message, body...))
	return err
}

func readHello(r io.Reader) (h hello, err error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return h, fmt.Errorf("no greeting: %w", err)
	}
	version, length := binary.BigEndian.Uint16(head[4:]), binary.BigEndian.Uint16(head[6:])
	switch {
	case string(head[:4]) != helloMagic || length > maxHelloBytes:
		return h, errors.New("not a Homestead peer, or only one end uses TLS")
	case version != protocolVersion:
		return h, fmt.Errorf("peer protocol version %d is not the supported version %d", version, protocolVersion)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	err = wire.Decode(body, &h)
	return h, err
}

func (t *Transport) hello(ch *channel, c *connection) hello {
	if t.endpoint != nil && ch.class != Bulk {
		c.token = rand.Uint64()
	}
	return hello{
		ClusterID: t.options.ClusterID, From: t.options.Self, To: ch.peer, Region: t.options.Region,
		Class: ch.class, Incarnation: ch.incarnation, Token: c.token, Emulated: t.options.Links != nil,
	}
}

// check says why this process will not talk to the sender of a hello.
func (t *Transport) check(h hello) error {
	switch {
	case h.Refusal != "":
		return fmt.Errorf("refused: %q", h.Refusal)
	case h.ClusterID != t.options.ClusterID:
		return fmt.Errorf("a member of cluster %.64q reached one of cluster %.64q", h.ClusterID, t.options.ClusterID)
	case h.To != t.options.Self:
		return fmt.Errorf("a connection meant for node %d reached node %d", h.To, t.options.Self)
	case h.Emulated != (t.options.Links != nil):
		return errors.New("only one end emulates the network")
	}
	return nil
}

// introduce runs the dialler's side of the handshake.
func (t *Transport) introduce(raw net.Conn, ch *channel) error {
	return t.handshake(raw, false, func(c *connection) (_ *channel, err error) {
		if err := writeHello(c.stream, t.hello(ch, c)); err != nil {
			return nil, err
		}
		if c.peer, err = readHello(c.stream); err != nil {
			return nil, err
		}
		return ch, t.check(c.peer)
	})
}

// welcome runs the listener's side of the handshake.
func (t *Transport) welcome(raw net.Conn) error {
	return t.handshake(raw, true, func(c *connection) (_ *channel, err error) {
		if c.peer, err = readHello(c.stream); err == nil {
			err = t.check(c.peer)
		}
		if err != nil {
			_ = writeHello(c.stream, hello{Refusal: err.Error()})
			return nil, err
		}
		ch := t.channel(channelKey{c.peer.From, c.peer.Class})
		if ch == nil {
			return nil, net.ErrClosed
		}
		return ch, writeHello(c.stream, t.hello(ch, c))
	})
}

// handshake secures a new connection, exchanges hellos through greet, and
// attaches the connection to the channel that greet returns, or closes it.
func (t *Transport) handshake(raw net.Conn, accepted bool, greet func(*connection) (*channel, error)) (err error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })

	s, err := newSocket(raw)
	if err != nil {
		return err
	}
	c := &connection{socket: s, stream: s, accepted: accepted, opened: clock(), closed: make(chan struct{})}
	if config := t.options.TLS; config != nil && accepted {
		c.stream = tls.Server(s, config)
	} else if config != nil {
		c.stream = tls.Client(s, config)
	}
	ch, err := greet(c)
	if ctx.Err() != nil {
		return fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err == nil {
		err = c.prepare(t)
	}
	if err == nil && keep() {
		ch.attach(c)
	}
	return err
}
