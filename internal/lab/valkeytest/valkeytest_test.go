package valkeytest

import (
	"net/netip"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/port"
)

func TestAStoppedServersPortGoesToNoCluster(t *testing.T) {
	if !port.CanShare {
		t.Skip("ports cannot stay reserved on this system")
	}
	s := Start(t)
	s.kill()
	var cluster port.Reservation
	defer cluster.Release()
	if _, err := cluster.Reserve(int(netip.MustParseAddrPort(s.Addr).Port())); err == nil {
		t.Fatal("a cluster has reserved the port, which the server's restart would take from its node")
	}
	s.Restart(t)
}
