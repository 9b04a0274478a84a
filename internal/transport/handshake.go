package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	helloMagic       = "HSTD"
	maxHelloBytes    = 32 << 10
	handshakeTimeout = 3 * time.Second
	// helloVersion codes every release's hello. It is the first that has Needs.
	helloVersion wire.Version = 2
)

var errStalled = errors.New("the peer is stalled, or the path drops full packets, as with a wrong MTU")

// A Setting is something that all of a cluster's processes must have alike.
type Setting struct{ Name, Value string }

// A hello opens a connection in each direction: first the dialler's, then the
// answer. On the wire it follows the magic, Reads and its length. No release may
// change that or these fields, but one may add more, which others skip.
type hello struct {
	// Reads is the newest version that the sender knows, and Needs the oldest that
	// the other end may have as its newest.
	Reads, Needs wire.Version
	ClusterID    string
	From, To     topology.NodeID
	Region       topology.Region
	Class        Class
	Incarnation  uint64
	Token        uint64 // to put on datagrams for this connection; 0: send none
	Emulated     bool
	Refusal      string // in an answer: why the connection is about to close
	Settings     []Setting
	Identity     // none for a gateway
	Predecessors predecessors
	Probe        bool       // the dialler only asks for the answer's Claim and Founding
	Eviction     Eviction   // with a Refusal, if that is of the dialler's name
	Founding     uint64     // in the answer to a Probe
	Padding      []byte     // which fills a packet
	Residence    uint64     // see Residences
	Landmarks    []landmark // of a dialler whose file lacks the address
	// Gateways has a gateway's own report in its Probe, and those of outdated ones in the answer to any.
	Gateways []GatewayReport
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
	wire.Int(c, &h.Needs)
	wire.Slice(c, &h.Settings, maxHelloBytes, func(s *Setting, c *wire.Codec) {
		c.String(&s.Name)
		c.String(&s.Value)
	})
	wire.Int(c, &h.Instance)
	c.String(&h.Address)
	wire.Ints(c, &h.Predecessors.Own, toldInstances)
	wire.Ints(c, &h.Predecessors.Yours, toldInstances)
	c.Bool(&h.Probe)
	wire.Int(c, &h.Eviction)
	if !c.Decoding() || c.More() {
		wire.Int(c, &h.Founding)
	}
	if !c.Decoding() || c.More() {
		c.Bytes(&h.Padding)
	}
	if !c.Decoding() || c.More() {
		wire.Int(c, &h.Residence)
	}
	if !c.Decoding() || c.More() {
		wire.Ints(c, &h.Landmarks, maxLandmarks)
	}
	if !c.Decoding() || c.More() {
		wire.Slice(c, &h.Gateways, maxReports, (*GatewayReport).code)
	}
	c.Require(h.Region < topology.MaxRegions && h.Class < classCount)
}

func writeHello(w io.Writer, h hello) error {
	body := helloVersion.Append(nil, &h)
	message := binary.BigEndian.AppendUint16([]byte(helloMagic), uint16(h.Reads))
	message = binary.BigEndian.AppendUint16(message, uint16(len(body)))
	_, err := w.Write(append(message, body...))
	return err
}

func readHello(r io.Reader) (h hello, err error) {
	var head [8]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return h, fmt.Errorf("no greeting: %w", err)
	}
	reads, length := binary.BigEndian.Uint16(head[4:]), binary.BigEndian.Uint16(head[6:])
	if string(head[:4]) != helloMagic || reads > math.MaxUint8 || length > maxHelloBytes {
		return h, errors.New("not a Homestead peer, or only one end uses TLS")
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	if h.Reads = wire.Version(reads); h.Reads < helloVersion {
		return h, errors.New("the peer runs Homestead v0.2.0 or older, which cannot work with this release: stop it, and upgrade it")
	}
	c := helloVersion.Decoder(body)
	h.Code(&c)
	return h, c.Err()
}

// greeting is the part of a hello that does not depend on a connection.
func (t *Transport) greeting(peer topology.NodeID) hello {
	return hello{
		Reads: wire.Newest, Needs: t.needs(peer), Settings: t.options.Settings, Identity: t.options.Claim,
		Predecessors: t.registry.predecessors(t.options.Self, peer), Residence: t.residence(),
		ClusterID: t.options.ClusterID, From: t.options.Self, To: peer, Region: t.options.Region, Emulated: t.options.Emulate != nil,
	}
}

func (t *Transport) hello(ch *channel, c *connection) hello {
	if t.endpoint != nil && !ch.class.wantsThroughput() {
		c.token = rand.Uint64()
	}
	h := t.greeting(ch.peer)
	h.Class, h.Incarnation, h.Token, h.Padding = ch.class, ch.incarnation, c.token, c.padding()
	return h
}

// needs returns the version that a peer must read. A node must read what others
// store, but a gateway only what is written for it, and the session tokens, whose key
// depends on the format that the cluster began in. See also GatewaysNeed.
func (t *Transport) needs(peer topology.NodeID) wire.Version {
	version := func(format func() wire.Version) wire.Version {
		if format == nil {
			return wire.Floor
		}
		return max(format(), wire.Floor)
	}
	if peer >= FirstGatewayID {
		return max(version(t.options.FirstFormat), min(version(t.options.Format), t.gatewaysNeed()))
	}
	return version(t.options.Format)
}

// check says why this process will not talk to the sender of a hello.
func (t *Transport) check(h hello) error {
	outdated := func(id topology.NodeID, reads, needed wire.Version) error {
		return fmt.Errorf("process %d reads formats up to %d, and format %d is in use: upgrade it", id, reads, needed)
	}
	switch needed := t.needs(h.From); {
	case h.Refusal != "":
		return fmt.Errorf("refused: %q", h.Refusal)
	case h.ClusterID != t.options.ClusterID:
		return fmt.Errorf("a member of cluster %.64q reached one of cluster %.64q", h.ClusterID, t.options.ClusterID)
	case h.To != t.options.Self:
		return fmt.Errorf("a connection meant for node %d reached node %d", h.To, t.options.Self)
	case h.Emulated != (t.options.Emulate != nil):
		return errors.New("only one end emulates the network")
	case h.Reads < needed:
		return outdated(h.From, h.Reads, needed)
	case wire.Newest < h.Needs:
		return outdated(h.To, wire.Newest, h.Needs)
	}
	for _, theirs := range h.Settings {
		for _, ours := range t.allSettings() {
			if theirs.Name == ours.Name && theirs.Value != ours.Value {
				return fmt.Errorf("the cluster's files disagree on %s: process %d has %.600q, and process %d has %q",
					ours.Name, h.From, theirs.Value, h.To, ours.Value)
			}
		}
	}
	return t.checkKinship(&h)
}

// checkFormat refuses a node that this one's first frame would raise to wire.Floor, without an order and for good.
// What a node needs of another is the format that it writes in. A probe sends no frame, so it needs no such check.
func (t *Transport) checkFormat(h *hello) error {
	if max(h.From, h.To) < FirstGatewayID && h.Needs < wire.Floor && t.options.BelowFloor != nil && t.options.BelowFloor() {
		return UnfinishedUpgrade(h.From, h.Needs)
	}
	return nil
}

// UnfinishedUpgrade refuses a process of an earlier release, whose cluster is in a format below wire.Floor.
func UnfinishedUpgrade(id topology.NodeID, format wire.Version) error {
	return fmt.Errorf("process %d still writes format %d, and this release runs only beside v0.8.0 in format %d: "+
		"run `homestead finish-upgrade` with v0.8.0 on the nodes, or stop them all and upgrade them", id, format, wire.Floor)
}

// introduce runs the dialler's side of the handshake.
func (t *Transport) introduce(raw net.Conn, ch *channel, address string) error {
	return t.handshake(raw, false, func(c *connection) (*channel, error) {
		if err := t.ask(c, t.hello(ch, c), address); err != nil {
			return nil, err
		}
		if err := t.checkFormat(&c.peer); err != nil {
			return nil, err
		}
		if t.options.Filed != nil {
			t.landmarks.add(ch.peer, address)
		}
		return ch, t.vet(c)
	})
}

// ask sends the dialler's hello, and checks the answer.
func (t *Transport) ask(c *connection, h hello, address string) (err error) {
	t.showKinship(&h, address)
	if err := writeHello(c.stream, h); err != nil {
		return err
	}
	if c.peer, err = readHello(c.stream); err != nil {
		return err
	}
	if c.peer.Eviction != 0 && t.options.Claim.Instance != 0 {
		t.evict(c.peer)
	}
	return t.check(c.peer)
}

// welcome runs the listener's side of the handshake.
func (t *Transport) welcome(raw net.Conn) error {
	return t.handshake(raw, true, func(c *connection) (_ *channel, err error) {
		if c.peer, err = readHello(c.stream); err == nil {
			t.noteGateway(&c.peer, raw.RemoteAddr())
			err = t.check(c.peer)
		}
		if err == nil && c.peer.Probe {
			answer := t.greeting(c.peer.From)
			answer.Gateways = t.outdatedGateways()
			if t.options.Founding != nil {
				answer.Founding = t.options.Founding()
			}
			return nil, writeHello(c.stream, answer)
		}
		if err == nil {
			err = t.checkFormat(&c.peer)
		}
		if err == nil {
			err = t.vet(c)
		}
		if err != nil {
			eviction, _ := errors.AsType[Eviction](err)
			_ = writeHello(c.stream, hello{Reads: wire.Newest, Refusal: err.Error(), Eviction: eviction})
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

	s := poll.NewSocket(raw)
	c := &connection{socket: s, accepted: accepted, opened: poll.Now()}
	plain := watchedSocket{s, &c.watch}
	c.stream, c.trustedBy = plain, t.options.TLS()
	if config := c.trustedBy; config != nil && accepted {
		c.stream = tls.Server(plain, config)
	} else if config != nil {
		c.stream = tls.Client(plain, config)
	}
	ch, err := greet(c)
	if ctx.Err() != nil {
		return fmt.Errorf("handshake: %w: %w", ctx.Err(), errStalled)
	}
	if err != nil || ch == nil {
		return err
	}
	if err := c.prepare(ch); err != nil || !keep() {
		return err
	}
	return t.attachHolder(ch, c)
}
