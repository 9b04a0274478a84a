package config

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestClientsDistrustARemovedMember(t *testing.T) {
	out := generated(t, example)
	removed := load(out, "eu-3").PeerTLS.Certificates[0].Leaf
	regenerate(t, strings.ReplaceAll(example, `"eu-3"`, `"eu-4"`), out)
	roots := must(ReadAuthorities(filepath.Join(out, authorityFiles.CertFile)))
	knownbug.Expect(t, "limits-of-trust", func(t testing.TB) {
		if _, err := removed.Verify(x509.VerifyOptions{Roots: roots}); err == nil {
			t.Error("its certificate is still good for a client")
		}
	})
}

func TestAPodHasNoOtherPodsKey(t *testing.T) {
	out := generated(t, strings.ReplaceAll(KubernetesExample(), "the output of: homestead hash-password", testHash))
	knownbug.Expect(t, "limits-of-trust", func(t testing.TB) {
		for object := range strings.SplitSeq(string(must(os.ReadFile(filepath.Join(out, "us-west.yaml")))), "\n---") {
			if keys := regexp.MustCompile(`west-\d\S*key`).FindAllString(object, -1); len(keys) > 1 {
				t.Errorf("one Secret has %s", keys)
			}
		}
	})
}
