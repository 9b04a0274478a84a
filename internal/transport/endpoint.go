package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	datagramBufferBytes = 8 << 20 // asked of the kernel, which may give less
	// datagramsPerCall stays within the kernel's limits on segmenting.
	datagramsPerCall = 48
)

// An endpoint is the UDP socket that a node's repeaters share. It has the same
// address as the node's TCP listener.
type endpoint struct {
	transport *Transport
	conn      *net.UDPConn
	raw       syscall.RawConn
	ipv6      bool
	repeaters sync.Map    // token -> *repeater
	singly    atomic.Bool // the kernel cannot segment
}

func (t *Transport) listenForDatagrams() (*endpoint, error) {
	address, err := netip.ParseAddrPort(t.options.Listener.Addr().String())
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(datagramBufferBytes), conn.SetWriteBuffer(datagramBufferBytes)
	e := &endpoint{transport: t, conn: conn, ipv6: conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil}
	if e.raw, err = conn.SyscallConn(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return e, nil
}

// send sends datagrams of one size, which lie end to end. It never blocks: what
// the kernel cannot take is lost.
func (e *endpoint) send(to netip.AddrPort, datagrams []byte, size int) {
	var address unix.Sockaddr
	if ip := to.Addr().Unmap(); e.ipv6 || ip.Is6() {
		address = &unix.SockaddrInet6{Addr: ip.As16(), Port: int(to.Port())}
	} else {
		address = &unix.SockaddrInet4{Addr: ip.As4(), Port: int(to.Port())}
	}
	_ = e.raw.Control(func(fd uintptr) {
		for batch := range slices.Chunk(datagrams, datagramsPerCall*size) {
			if !e.singly.Load() && sendSegmented(int(fd), batch, size, address) {
				continue
			}
			e.singly.Store(true)
			for datagram := range slices.Chunk(batch, size) {
				_ = unix.Sendto(int(fd), datagram, 0, address)
			}
		}
	})
}

func (e *endpoint) readLoop() {
	buffer := make([]byte, maxDatagramBytes)
	// This returns only when the socket is closed.
	_ = e.raw.Read(func(fd uintptr) bool {
		for e.transport.ctx.Err() == nil {
			n, err := readNow(fd, buffer)
			if errors.Is(err, syscall.EAGAIN) {
				break
			} else if err == nil {
				e.dispatch(buffer[:n])
			}
		}
		return false
	})
}

func (e *endpoint) dispatch(datagram []byte) {
	if h, ok := parseDatagramHeader(datagram); ok {
		if r, ok := e.repeaters.Load(h.token); ok {
			r.(*repeater).receive(h, datagram)
		}
	}
}
