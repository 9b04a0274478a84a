package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestEachPodCanStartFromItsSecret(t *testing.T) {
	text := strings.ReplaceAll(KubernetesExample(), "the output of: homestead hash-password", testHash)
	decoder := yaml.NewDecoder(strings.NewReader(string(must(os.ReadFile(filepath.Join(generated(t, text), "us-west.yaml"))))))
	var pods []*Process
	for {
		var object struct{ Data map[string]string }
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			break
		}
		mount := t.TempDir()
		if wantNone(t, err); object.Data[authorityFiles.KeyFile] != "" {
			t.Error("the authority's key is in a Secret")
		}
		for name, content := range object.Data {
			wantNone(t, os.WriteFile(filepath.Join(mount, name), must(base64.StdEncoding.DecodeString(content)), 0o400))
		}
		for _, path := range must(filepath.Glob(mount + "/west-*.toml")) {
			pods = append(pods, must(Load(path)))
		}
	}
	if len(pods) != 4 || pods[0].HTTPListen != ":7102" {
		t.Fatalf("the pods are %+v", pods)
	}
	wantNone(t, handshake(t, pods[3].PeerTLS, pods[0].PeerTLS))

	for _, c := range [][3]string{
		{"east-3", "east-4", "have a gap"},
		{"east-3", "spare-3", "named as a pod"},
		{"east-3.east.", "east-3.west.", "its pod's name"},
		{`name = "east-3",`, `name = "east-3", zone = "a",`, "keeps a pod in its zone"},
		{`name = "east-3",`, `name = "east-3", port = 7200,`, "same ports"},
		{"cpu =", "notes_storage = 'big'\ncpu =", "quantities"},
		{"100Gi", "100 GiB", "quantities"},
	} {
		wantError(t, generate(t, strings.ReplaceAll(text, c[0], c[1]), t.TempDir()), c[2])
	}
}

func TestManifestsKeepTheQuorumAndTheZones(t *testing.T) {
	text := strings.ReplaceAll(KubernetesExample(), "the output of: homestead hash-password", testHash)
	text = regexp.MustCompile(`name = "\w+-(\d)",`).ReplaceAllString(text, `$0 zone = "z$1",`)
	out := generated(t, strings.Replace(text, "cpu =", `storage_class = "ssd-{zone}"`+"\ncpu =", 1))
	for file, want := range map[string]string{
		"us-west.yaml":        `StatefulSet west OnDelete \[{{homestead-placeholder}} {{homestead-placeholder}}\]`,
		"us-west.claims.yaml": "PersistentVolumeClaim data-west-2 ssd-z2",
	} {
		var got strings.Builder
		for decoder := yaml.NewDecoder(strings.NewReader(string(must(os.ReadFile(filepath.Join(out, file)))))); ; {
			var o struct {
				Kind     string
				Metadata struct{ Name string }
				Spec     struct {
					Strategy struct{ Type string } `yaml:"updateStrategy"`
					Class    string                `yaml:"storageClassName"`
					Claims   []struct {
						Spec struct {
							Class string `yaml:"storageClassName"`
						}
					} `yaml:"volumeClaimTemplates"`
				}
			}
			err := decoder.Decode(&o)
			if errors.Is(err, io.EOF) {
				break
			}
			wantNone(t, err)
			fmt.Fprintf(&got, "%s %s %s%s %v; ", o.Kind, o.Metadata.Name, o.Spec.Strategy.Type, o.Spec.Class, o.Spec.Claims)
		}
		if !regexp.MustCompile(want).MatchString(got.String()) {
			t.Errorf("%s has %s", file, &got)
		}
	}
}
