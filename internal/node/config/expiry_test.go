package config

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestExpiryIsThatOfTheWholeChain(t *testing.T) {
	soon, late := time.Now().AddDate(0, 0, 10).Truncate(time.Second), time.Now().AddDate(1, 0, 0)
	links := []string{"root", "intermediate", "leaf"}
	for _, weak := range links {
		out := generated(t, example)
		own := folder(filepath.Join(out, "eu-1"))
		var issuer *tls.Certificate
		var chain []byte
		for _, name := range links {
			template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: late, IsCA: name != "leaf", BasicConstraintsValid: true}
			if name == weak {
				template.NotAfter = soon
			}
			files := keyPair{name + ".pem", name + "-key.pem"}
			if err := issue(own, files, template, issuer); err != nil {
				t.Fatal(err)
			}
			issuer = &must(files.load(own)).Certificates[0]
			chain = slices.Concat(must(os.ReadFile(own.resolve(files.CertFile))), chain)
		}
		var f File
		if err := readTOML(own.resolve(FileName), &f); err != nil {
			t.Fatal(err)
		}
		f.ClientTLS = &clientTLS{keyPair: keyPair{"chain.pem", "leaf-key.pem"}}
		if os.WriteFile(own.resolve("chain.pem"), chain, 0o600) != nil || f.Write(own.resolve(FileName)) != nil {
			t.Fatal("cannot write the files")
		}

		p := load(out, "eu-1")
		trouble := p.CertificateTrouble(time.Now())
		if !p.CertificateEnds[1].At.Equal(soon) || !strings.Contains(trouble, "for clients") || strings.Contains(trouble, "CN="+weak) == (weak == "leaf") {
			t.Errorf("with a %s that ends soon, the ends are %v, and the trouble is %q", weak, p.CertificateEnds, trouble)
		}
	}
}
