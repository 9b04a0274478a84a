package dev

import (
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"github.com/homestead-db/homestead/internal/lab/port"
	"github.com/homestead-db/homestead/internal/node/config"
)

// A reservation has a cluster's ports.
type reservation struct{ port.Reservation }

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
			n.ClusterAddr = fmt.Sprintf("%s:%d", port.Loopback, basePort+i+config.ClusterPortOffset)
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
		flexible = append(flexible, &m.Gateways[i].Addr, &m.Gateways[i].HTTP)
	}

	var unplaced []*string
	for _, address := range flexible {
		previous, err := netip.ParseAddrPort(*address)
		number := int(previous.Port())
		if err == nil && (basePort == 0 || number < basePort || number >= basePort+len(m.Nodes)) {
			if _, err := r.Reserve(number); err == nil {
				continue
			}
		}
		unplaced = append(unplaced, address)
	}
	for _, address := range unplaced {
		reserved, err := r.Reserve(0)
		if err != nil {
			return err
		}
		*address = reserved.String()
	}
	return nil
}

// insistOn allows a process that was just killed a moment to let go of the port.
func (r *reservation) insistOn(number int) (netip.AddrPort, error) {
	if number > 65535 {
		return netip.AddrPort{}, errors.New("ports end at 65535")
	}
	for deadline := time.Now().Add(time.Second); ; time.Sleep(pollInterval) {
		address, err := r.Reserve(number)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) {
			return address, err
		}
	}
}
