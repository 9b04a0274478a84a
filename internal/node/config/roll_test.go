package config

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// expectAdmitted checks whether a node takes a peer's certificate, whichever of them dials.
func expectAdmitted(t *testing.T, want bool, peer, node *Process) {
	t.Helper()
	lenient := peer.PeerTLS.Clone()
	lenient.VerifyConnection = nil
	for _, ends := range [][2]*tls.Config{{lenient, node.PeerTLS}, {node.PeerTLS, lenient}} {
		if err := handshake(t, ends[0], ends[1]); (err == nil) != want {
			t.Errorf("between %s and %s, the handshake ended with %v", peer.Self.Name, node.Self.Name, err)
		}
	}
}

func regenerate(t *testing.T, description, out string) {
	t.Helper()
	if err := generate(t, description, out); err != nil {
		t.Fatal(err)
	}
}

// asOfVersion020 takes the roll and the editions out of a generated folder.
func asOfVersion020(t *testing.T, out string, names ...string) {
	cluster := load(out, "eu-1").Cluster
	authority := &must(authorityFiles.load(folder(out))).Certificates[0]
	errs := []error{WriteCluster(filepath.Join(out, clusterFileName), cluster)}
	for _, name := range names {
		certificate := memberCertificate(name, "host", 0)
		certificate.Subject.SerialNumber = ""
		errs = append(errs, issue(folder(filepath.Join(out, name)), memberFiles, certificate, authority),
			WriteCluster(filepath.Join(out, name, clusterFileName), cluster))
	}
	if err := problems(errs).err(); err != nil {
		t.Fatal(err)
	}
}

func TestRemovingAMemberRevokesItsCertificates(t *testing.T) {
	replaced := strings.NewReplacer(`"eu-3"`, `"eu-4"`, `"west-gateway"`, `"new-gateway"`).Replace(example)
	for name, old := range map[string]bool{"issued by this release": false, "issued by v0.2.0": true} {
		t.Run(name, func(t *testing.T) {
			out := generated(t, example)
			if old {
				asOfVersion020(t, out, "eu-2", "eu-3", "west-gateway")
			}
			running, removed := load(out, "eu-2"), []*Process{load(out, "eu-3"), load(out, "west-gateway")}
			if err := os.RemoveAll(filepath.Join(out, "west-gateway")); err != nil {
				t.Fatal(err)
			}

			regenerate(t, replaced, out)
			restarted, added := load(out, "eu-1"), []*Process{load(out, "eu-4"), load(out, "new-gateway")}
			expectAdmitted(t, true, running, restarted)
			for i := range removed {
				expectAdmitted(t, false, removed[i], restarted)
				expectAdmitted(t, true, added[i], running)
				expectAdmitted(t, true, added[i], restarted)
			}

			regenerate(t, example, out) // the names return
			for i := range removed {
				returned := load(out, removed[i].Self.Name)
				expectAdmitted(t, true, returned, restarted)
				expectAdmitted(t, true, returned, load(out, "eu-1"))
				expectAdmitted(t, false, removed[i], load(out, "eu-1"))
				expectAdmitted(t, false, added[i], load(out, "eu-1"))
			}
		})
	}
}

func TestARevokedMemberIsToldAtItsStart(t *testing.T) {
	out := generated(t, example)
	regenerate(t, strings.Replace(example, `"west-gateway"`, `"new-gateway"`, 1), out)
	current := must(os.ReadFile(filepath.Join(out, clusterFileName)))
	if err := os.WriteFile(filepath.Join(out, "west-gateway", clusterFileName), current, 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := Load(filepath.Join(out, "west-gateway", FileName))
	wantError(t, err, `the certificate of "west-gateway" was revoked`)
}

func TestAnotherAuthoritysCertificatesNeedNotBeOnTheRoll(t *testing.T) {
	out, own := generated(t, example), generated(t, strings.ReplaceAll(example, `"eu-1`, `"other-1`))
	for _, file := range []string{memberFiles.CertFile, memberFiles.KeyFile, authorityFiles.CertFile} {
		if err := os.Rename(filepath.Join(own, "other-1", file), filepath.Join(out, "eu-1", file)); err != nil {
			t.Fatal(err)
		}
	}
	expectAdmitted(t, true, load(out, "eu-1"), load(out, "eu-1"))
}
