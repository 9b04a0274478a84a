// Package port reserves ports for the servers that tests and dev clusters start.
package port

import (
	"errors"
	"io"
	"net/netip"
	"os"
	"syscall"
)

// Loopback is the address whose ports are reserved.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Reservation keeps ports from being handed to other programs
// while a server is down. Its sockets are bound but do not listen, so on Linux a
// server can still listen there, and clients of a dead one are refused.
type Reservation struct {
	sockets []int
	claims  []io.Closer // see claimPort
}

// Reserve takes a port, or any free one for 0.
func (r *Reservation) Reserve(port int) (netip.AddrPort, error) {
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

func (r *Reservation) bind(port int) (netip.AddrPort, error) {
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
	if err := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: Loopback.As4(), Port: port}); err != nil {
		return netip.AddrPort{}, err
	}
	bound, err := syscall.Getsockname(fd)
	if err != nil {
		return netip.AddrPort{}, os.NewSyscallError("getsockname", err)
	}
	return netip.AddrPortFrom(Loopback, uint16(bound.(*syscall.SockaddrInet4).Port)), nil
}

// Release gives all the ports back.
func (r *Reservation) Release() {
	for _, fd := range r.sockets {
		_ = syscall.Close(fd)
	}
	for _, claim := range r.claims {
		_ = claim.Close()
	}
	*r = Reservation{}
}

// ForTest reserves a port until a test ends.
func ForTest(t interface {
	Fatal(...any)
	Cleanup(func())
}) netip.AddrPort {
	r := new(Reservation)
	t.Cleanup(r.Release)
	reserved, err := r.Reserve(0)
	if err != nil {
		t.Fatal(err)
	} else if !CanShare {
		r.Release()
	}
	return reserved
}
