package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/homestead-db/homestead/internal/core/founding"
	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/storage/anchor"
	"github.com/homestead-db/homestead/internal/transport/resolver"
)

// resolvesIn runs a process's resolver, and reports whether it could give a peer's address.
func resolvesIn(t *testing.T, p config.Process, of founding.ID, nameServers bool) bool {
	n := &node{config: &p, self: p.Self, logger: slog.New(slog.DiscardHandler)}
	if !p.IsGateway() {
		var err error
		if n.anchor, err = anchor.Drop(func(err error) { t.Error(err) }, p.Dir); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = n.anchor.Close() }()
	}
	n.resolver = resolver.New(func(context.Context, string) ([]string, error) {
		if !nameServers {
			return nil, errors.New("no name server answers")
		}
		return []string{"10.0.0.1"}, nil
	})
	defer n.startResolver(func() founding.ID { return of }, func() []string { return []string{"peer.test:1"} })()
	_, err := n.resolver.Resolve(t.Context(), "peer.test:1")
	return err == nil
}

func TestAddressesOutliveARestartButLeadNoCopyToItsOriginal(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells a folder from its copy, and one boot from another")
	}
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	c := smallCluster()
	original := config.Process{Cluster: c, Self: c.Nodes[0], Dir: t.TempDir(), TokenKey: []byte("key")}
	if err := os.Mkdir(filepath.Join(original.Dir, logFolder), 0o700); err != nil {
		t.Fatal(err)
	}
	if resolvesIn(t, original, 1, false) || !resolvesIn(t, original, 1, true) || !resolvesIn(t, original, 1, false) {
		t.Error("a node does not go by what its last run knew")
	}
	rekeyed := original
	if rekeyed.TokenKey = []byte("another"); resolvesIn(t, rekeyed, 1, false) {
		t.Error("a node has kept its addresses with another token key")
	}
	if resolvesIn(t, original, 2, false) {
		t.Error("a node of another founding has kept the addresses")
	}
	copied := original
	copied.Dir = t.TempDir()
	if err := os.CopyFS(copied.Dir, os.DirFS(original.Dir)); err != nil {
		t.Fatal(err)
	}
	if resolvesIn(t, copied, 1, false) {
		t.Error("a copy of the folder has kept the addresses")
	}
}

// The names have been pointed at a restored cluster between the two runs.
func TestAGatewayWithoutNameServersLeavesAClusterThatItsNamesHaveLeft(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	gateway := config.Process{Cluster: smallCluster(), TokenKey: []byte("key")}
	if !resolvesIn(t, gateway, 1, true) || resolvesIn(t, gateway, 2, false) || !resolvesIn(t, gateway, 2, true) {
		t.Error("it does not go by the name servers alone")
	}
}
