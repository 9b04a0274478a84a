package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// withNode lists a new node ahead of another.
func withNode(description, name, before string) string {
	next := `{ name = "` + before + `"`
	return strings.Replace(description, next, `{ name = "`+name+`", host = "`+name+`.example.com" },`+"\n"+next, 1)
}

func TestAnOlderClusterFileChangesNoNodesID(t *testing.T) {
	out := generated(t, example)
	path := filepath.Join(out, clusterFileName)
	older, one := must(os.ReadFile(path)), withNode(example, "east-4", "east-1")
	both := withNode(one, "west-4", "west-1")
	wantNone(t, generate(t, one, out), generate(t, both, out))
	east, west := load(out, "east-4").Self, load(out, "west-4").Self
	wantNone(t, os.WriteFile(path, older, 0o600), generate(t, both, out))
	if e, w := load(out, "east-4").Self, load(out, "west-4").Self; e != east || w != west {
		t.Errorf("%+v and %+v have become %+v and %+v", east, west, e, w)
	}
}

func TestARegionCannotShrinkToTwoNodes(t *testing.T) {
	short := regexp.MustCompile(`(?m)^.*"eu-3".*\n`).ReplaceAllString(example, "")
	wantError(t, generate(t, short, generated(t, example)), "has 2 nodes")
}

func TestACertificatesEndIsAnnouncedAndThenRefused(t *testing.T) {
	out := generated(t, example)
	p := load(out, "eu-1")
	end := p.PeerTLS.Certificates[0].Leaf.NotAfter
	for days, want := range map[int]string{-31: "^$", -29: " expires at ", 1: " expired at "} {
		if got := p.CertificateTrouble(end.AddDate(0, 0, days)); !regexp.MustCompile(want).MatchString(got) {
			t.Errorf("%d days from its end: %q", days, got)
		}
	}
	expired, files := memberCertificate("eu-1", "eu-1.example.com", 0), keyPair{"expired.pem", "expired-key.pem"}
	expired.NotAfter = time.Now().Add(-time.Hour)
	wantNone(t, issue(folder(out), files, expired, nil))
	_, err := files.load(folder(out))
	wantError(t, err, "expired at")
}

func TestACertificateEndsWithItsAuthority(t *testing.T) {
	authority, key := &x509.Certificate{
		Subject: pkix.Name{CommonName: "ours"}, NotAfter: time.Now().Add(time.Hour).Truncate(time.Second), IsCA: true, BasicConstraintsValid: true,
	}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sign := func(template *x509.Certificate) *x509.Certificate {
		der, err := x509.CreateCertificate(rand.Reader, template, authority, key.Public(), key)
		wantNone(t, err)
		signed, err := x509.ParseCertificate(der)
		wantNone(t, err)
		return signed
	}
	roots := x509.NewCertPool()
	roots.AddCert(sign(authority))
	p := Process{PeerTLS: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Leaf: sign(memberCertificate("eu-1", "eu-1.example.com", 0))}}}}
	if got := p.certificateEnds()[0].At; !got.Equal(authority.NotAfter) {
		t.Errorf("it ends at %v, and its authority at %v", got, authority.NotAfter)
	}
}

func wantNone(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestInitSaysWhenNoAddressIsKept(t *testing.T) {
	for changed, apart := range map[int]bool{0: false, 1: false, -1: true} {
		out, path := generated(t, example), filepath.Join(t.TempDir(), "cluster.toml")
		wantNone(t, os.WriteFile(path, []byte(strings.Replace(example, `, host = "`, `, host = "spare-`, changed)), 0o600))
		if got := must(Generate(path, out)).Apart; got != apart {
			t.Errorf("with %d hosts changed, it is apart: %t", changed, got)
		}
	}
}
