package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/sys/poll"
)

const lossPollInterval = 50 * time.Millisecond

// A repeater hides packet loss on a latency-critical connection between regions.
//
// TCP needs a round trip to replace a lost packet, and holds back everything
// behind it. So unless a connection has shown that it loses no packets, each frame
// is also sent over UDP, with enough parity to survive, and the inbox takes
// whichever copy is first. TCP still carries everything and still paces the sender,
// so a failure or a firewall on the UDP side costs nothing but the gain.
type repeater struct {
	connection *connection
	endpoint   *endpoint // nil if either end has none, as a gateway does
	address    netip.AddrPort

	mu      sync.Mutex
	loss    lossDetector
	backlog backlogWatch
	polled  time.Duration
	sealer  seal

	// These belong to the main loop.
	opener    seal
	assembler assembler
	sought    uint64 // the last frame that an emulated stream was read for
}

func newRepeater(t *Transport, c *connection) (*repeater, error) {
	node, _ := t.options.Lookup(c.peer.From)
	address, ok := datagramAddress(node.PeerAddr, c.socket.RemoteAddr())
	if !ok || c.token == 0 || c.peer.Token == 0 {
		return &repeater{connection: c}, nil
	}
	r := &repeater{connection: c, endpoint: t.endpoint, address: address}
	if secure, ok := c.stream.(*tls.Conn); ok {
		const keyBytes = 16
		state := secure.ConnectionState()
		keys, err := state.ExportKeyingMaterial("EXPORTER-homestead-datagrams", nil, 2*keyBytes)
		if err != nil {
			return nil, err
		}
		r.sealer, r.opener = newSeal(keys[:keyBytes]), newSeal(keys[keyBytes:])
		if c.accepted {
			r.sealer, r.opener = r.opener, r.sealer
		}
	}
	return r, nil
}

// datagramAddress is a node's peer address. For a host name it takes the IP
// address of the connection, which saves a lookup.
func datagramAddress(peerAddr string, remote net.Addr) (netip.AddrPort, bool) {
	address, err := netip.ParseAddrPort(peerAddr)
	if err != nil {
		_, port, _ := net.SplitHostPort(peerAddr)
		host, _, _ := net.SplitHostPort(remote.String())
		address, err = netip.ParseAddrPort(net.JoinHostPort(host, port))
	}
	return address, err == nil
}

func newSeal(key []byte) seal {
	block, _ := aes.NewCipher(key) // fails only for a key of the wrong size
	aead, _ := cipher.NewGCM(block)
	return seal{cipher: aead}
}

// repeat sends the shards of a frame that has just gone out on the stream,
// and reports whether it did.
func (r *repeater) repeat(sequence uint64, frame []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.connection
	if len(frame) > maxRepeatedBytes {
		return false
	}

	h := datagramHeader{token: c.peer.Token, frameHeader: frameHeader{length: uint32(len(frame)), sequence: sequence}}
	s := shredders.Get().(*shredder)
	defer shredders.Put(s)
	shards := s.shred(frame)
	if c.path != nil {
		var ok bool
		if h.stamp, ok = c.path.DepartRepeat(len(shards) * (datagramHeaderBytes + len(shards[0]))); !ok {
			return false
		}
	}
	s.datagrams = s.datagrams[:0]
	count := 0
	for i, shard := range shards {
		if c.path == nil || !c.path.Loses() {
			h.index = uint16(i)
			s.datagrams = r.sealer.appendDatagram(s.datagrams, h, shard)
			count++
		}
	}
	if count > 0 {
		r.endpoint.send(r.address, s.datagrams, len(s.datagrams)/count)
	}
	return true
}

// isNeeded reports whether to repeat frames now. It also keeps TCP tuned to the
// state of the link.
func (r *repeater) isNeeded() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c, now := r.connection, poll.Now()
	if now-r.polled > lossPollInterval {
		was := r.loss.isLossy(r.polled)
		r.polled = now
		r.loss.observe(now, c.countPackets(), c.isOverflowing())
		if lossy := r.loss.isLossy(now); (lossy || was) && c.path == nil {
			_ = c.socket.Control(func(fd int) { r.tune(fd, now, was) })
		}
	}
	return r.loss.wantsRepeats(now) && r.endpoint != nil
}

// tune steers the congestion control of a link that is lossy, or just was.
func (r *repeater) tune(fd int, now time.Duration, wasLossy bool) {
	if lossy := r.loss.isLossy(now); lossy != wasLossy {
		r.backlog = backlogWatch{}
		tolerateLoss(fd, lossy)
	} else if r.backlog.observe(now, unsentBytes(fd)) {
		tolerateLoss(fd, false) // so that BBR starts afresh
		tolerateLoss(fd, true)
	}
}

// receive takes a datagram that claims to belong to this connection.
func (r *repeater) receive(h datagramHeader, datagram []byte) {
	c := r.connection
	if !c.channel.inbox.awaits(c, h.sequence) || c.path != nil && !r.overtakes(h) {
		return
	}
	shard := r.opener.open(h, datagram)
	if shard == nil {
		return
	}
	if frame, ok := r.assembler.add(h, shard); ok && c.path != nil {
		c.path.CarryRepeat(h.stamp, h.sequence, frame)
	} else if ok {
		c.deliverRepeat(h.sequence, frame)
	}
}

// overtakes reports whether a datagram on an emulated path may come before its frame. If not, it is
// dropped unopened, as on a real one.
func (r *repeater) overtakes(h datagramHeader) bool {
	c := r.connection
	if h.sequence > max(c.lastRead, r.sought) {
		r.sought = h.sequence
		c.resume()
	}
	return c.path.Overtakes(h.stamp, h.sequence)
}
