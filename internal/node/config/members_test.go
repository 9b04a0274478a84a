package config

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
)

func TestOnlyAMembersCertificateIsAdmitted(t *testing.T) {
	out := generated(t, example)
	base := folder(t.TempDir())
	issued := func(template *x509.Certificate, issuer *tls.Certificate) *tls.Certificate {
		if err := issue(base, memberFiles, template, issuer); err != nil {
			t.Fatal(err)
		}
		return &must(memberFiles.load(base)).Certificates[0]
	}
	// An operator's own authority, unlike that of init, may have intermediates.
	authority := func(name string) *x509.Certificate {
		template := authorityCertificate(name)
		template.MaxPathLenZero = false
		return template
	}
	root := issued(authority("root"), nil)
	if err := os.Rename(base.resolve(memberFiles.CertFile), base.resolve("ca.pem")); err != nil {
		t.Fatal(err)
	}
	intermediate := issued(authority("intermediate"), root)
	issued(memberCertificate("node", "host", 1), root)
	node := load(out, "eu-1")
	node.PeerTLS = must(mutualTLS{memberFiles, "ca.pem"}.load(base))
	if err := (*roll)(nil).enforce(node.PeerTLS, node.Cluster.ID); err != nil {
		t.Fatal(err)
	}

	for name, c := range map[string]struct {
		issuer   *tls.Certificate
		change   func(*x509.Certificate)
		admitted bool
	}{
		"a member's":         {root, func(*x509.Certificate) {}, true},
		"of an intermediate": {intermediate, func(*x509.Certificate) {}, false},
		"for another name":   {root, func(c *x509.Certificate) { c.DNSNames = []string{"laptop.example"} }, false},
		"only for a client":  {root, func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} }, false},
		"only for a server":  {root, func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			template := memberCertificate("peer", "host", 1)
			c.change(template)
			certificate := issued(template, c.issuer)
			certificate.Certificate = append(certificate.Certificate, c.issuer.Certificate...)
			peer := &Process{}
			peer.PeerTLS = node.PeerTLS.Clone()
			peer.PeerTLS.Certificates = []tls.Certificate{*certificate}
			expectAdmitted(t, c.admitted, peer, node)
		})
	}
}
