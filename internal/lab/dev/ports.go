package dev

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/node/config"
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A reservation keeps the cluster's ports from being handed to other programs
// while a node is down. Its sockets are bound but do not listen, so on Linux a
// node can still listen there, and clients of a dead node are refused.
type reservation struct {
	sockets []int
	claims  []io.Closer // see claimPort
}

// ReservePort returns a free address for a process to listen on later. On Linux, the system
// hands it to no other until it is released.
func ReservePort() (address string, release func(), err error) {
	r := new(reservation)
	reserved, err := r.reserve(0)
	if err != nil || !canShareBoundPorts {
		r.release()
	}
	return reserved.String(), r.release, err
}

// assign gives every node and gateway its addresses. With a base port, nodes'
// client ports count up from it, and cluster ports are where init would put them, if those
// are free. Others stay as they were, if they are free.
func (r *reservation) assign(m *Manifest, basePort int) error {
	var flexible []*string
	for i := range m.Nodes {
		n := &m.Nodes[i]
		flexible = append(flexible, &n.Peer, &n.HTTP)
		if m.NoClusterPorts {
			n.ClusterAddr = ""
		} else if flexible = append(flexible, &n.ClusterAddr); basePort != 0 {
			n.ClusterAddr = fmt.Sprintf("%s:%d", loopback, basePort+i+config.ClusterPortOffset)
		}
		if basePort == 0 {
			flexible = append(flexible, &n.Addr)
			continue
		}
		address, err := r.insistOn(basePort + i)
		if err != nil {
			return fmt.Errorf("port %d, for %s: %w; choose another base port", basePort+i, n.Name, err)
		}
		n.Addr = address.String()
	}
	for i := range m.Gateways {
		flexible = append(flexible, &m.Gateways[i].Addr)
	}

	var unplaced []*string
	for _, address := range flexible {
		previous, err := netip.ParseAddrPort(*address)
		port := int(previous.Port())
		if err == nil && (basePort == 0 || port < basePort || port >= basePort+len(m.Nodes)) {
			if _, err := r.reserve(port); err == nil {
				continue
			}
		}
		unplaced = append(unplaced, address)
	}
	for _, address := range unplaced {
		reserved, err := r.reserve(0)
		if err != nil {
			return err
		}
		*address = reserved.String()
	}
	return nil
}

// insistOn allows a process that was just killed a moment to let go of the port.
func (r *reservation) insistOn(port int) (netip.AddrPort, error) {
	if port > 65535 {
		return netip.AddrPort{}, errors.New("ports end at 65535")
	}
	for deadline := time.Now().Add(time.Second); ; time.Sleep(pollInterval) {
		address, err := r.reserve(port)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return address, err
		}
	}
}

// reserve takes a port, or any free one for 0.
func (r *reservation) reserve(port int) (netip.AddrPort, error) {
	for {
		address, err := r.bind(port)
		if err != nil {
			return address, err
		}
		claim, err := claimPort(address.Port())
		if err == nil {
			r.claims = append(r.claims, claim)
		}
		if port != 0 || !errors.Is(err, syscall.EADDRINUSE) {
			return address, err
		}
	}
}

func (r *reservation) bind(port int) (netip.AddrPort, error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return netip.AddrPort{}, os.NewSyscallError("socket", err)
	}
	r.sockets = append(r.sockets, fd)
	if err := syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return netip.AddrPort{}, os.NewSyscallError("setsockopt", err)
	}
	if err := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: loopback.As4(), Port: port}); err != nil {
		return netip.AddrPort{}, err
	}
	bound, err := syscall.Getsockname(fd)
	if err != nil {
		return netip.AddrPort{}, os.NewSyscallError("getsockname", err)
	}
	return netip.AddrPortFrom(loopback, uint16(bound.(*syscall.SockaddrInet4).Port)), nil
}

func (r *reservation) release() {
	for _, fd := range r.sockets {
		_ = syscall.Close(fd)
	}
	for _, claim := range r.claims {
		_ = claim.Close()
	}
	*r = reservation{}
}
