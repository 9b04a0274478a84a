package config

import (
	"strings"
	"testing"
)

func TestAFinalDotIsOnlyForPeers(t *testing.T) {
	out := generated(t, strings.ReplaceAll(example, `.example.com"`, `.example.com."`))
	for _, name := range []string{"west-1", "west-gateway"} {
		p, host := load(out, name), name+".example.com"
		if p.Self.ClientAddr != host+":7100" {
			t.Errorf("clients are sent to %s", p.Self.ClientAddr)
		}
		if err := p.ClientTLS.Certificates[0].Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
		if first := p.Cluster.Nodes[0]; first.PeerAddr != "west-1.example.com.:7101" || first.ClientAddr != "west-1.example.com:7100" {
			t.Errorf("%s knows the first node as %+v", name, first)
		}
	}
}
