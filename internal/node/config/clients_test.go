package config

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"
)

func TestClientsMustShowACertificateOfTheirAuthority(t *testing.T) {
	clients := generated(t, example) // whose members' certificates stand for those of clients
	out := generated(t, example+"\n[client_tls]\nca_file = '"+filepath.Join(clients, "ca.pem")+"'\n")
	node := load(out, "west-1")
	for name, shown := range map[string][]tls.Certificate{"none": nil, "a member's": node.PeerTLS.Certificates, "a client's": load(clients, "eu-1").PeerTLS.Certificates} {
		err := handshake(t, &tls.Config{RootCAs: node.PeerTLS.RootCAs, ServerName: "west-1.example.com", Certificates: shown}, node.ClientTLS)
		if (err == nil) != (name == "a client's") {
			t.Errorf("%s certificate got %v", name, err)
		}
	}
	wantError(t, generate(t, example+"\n[client_tls]\nca_file = 'a'\ncert_file = 'b'\n", t.TempDir()), "or all three")
}

func TestTheSettingsOfTheAuditTrail(t *testing.T) {
	p := load(generated(t, "audit_file = '/var/log/{name}.log'\n"+strings.Replace(example, `right = "write"`, "right = 'write'\nerase = false", 1)), "west-gateway")
	if p.AuditFile != "/var/log/west-gateway.log" || !p.Users[0].NoErase || p.Users[1].NoErase {
		t.Errorf("got %q and %+v", p.AuditFile, p.Users)
	}
	wantError(t, generate(t, "audit_file = 'a.log'\n"+example, t.TempDir()), "absolute")
	wantError(t, generate(t, strings.Replace(example, `right = "admin"`, "right = 'admin'\nerase = false", 1), t.TempDir()), "erase by a restore")
}
