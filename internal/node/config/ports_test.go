package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNodesOfANewClusterHaveClusterPorts(t *testing.T) {
	out := generated(t, strings.Replace(example, `zone = "b"`, `zone = "b", cluster_port = 6379`, 1))
	for name, want := range map[string]string{"west-1": "west-1.example.com:17100 :17100", "west-2": "west-2.example.com:6379 :6379", "west-gateway": " "} {
		if p := load(out, name); p.Self.ClusterAddr+" "+p.ClusterListen != want {
			t.Errorf("%s is at %q and listens on %q, want %q", name, p.Self.ClusterAddr, p.ClusterListen, want)
		}
	}
}

func TestAClusterWithoutThosePortsGetsThemOnlyOnRequest(t *testing.T) {
	out := generated(t, "cluster_ports = false\n"+example)
	if err := generate(t, example, out); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{clusterFileName, FileName} { // which v0.6.0 must still be able to read
		if text := string(must(os.ReadFile(filepath.Join(out, "west-1", name)))); strings.Contains(text, "cluster_address") || strings.Contains(text, "cluster_listen") {
			t.Errorf("%s has a cluster port:\n%s", name, text)
		}
	}
	for _, description := range []string{"cluster_ports = true\n" + example, example} {
		if err := generate(t, description, out); err != nil || load(out, "west-1").ClusterListen == "" {
			t.Errorf("the node has no cluster port: %v", err)
		}
	}
}

func TestBadClusterPortsAreRefused(t *testing.T) {
	for want, description := range map[string]string{
		`the cluster_port of "west-2"`: strings.Replace(example, `zone = "b"`, `port = 60000`, 1),
		"both need":                    strings.Replace(example, `zone = "b"`, `cluster_port = 7102`, 1),
		"only for a node":              strings.Replace(example, `name = "west-gateway"`, `name = "west-gateway", cluster_port = 1`, 1),
		"needs cluster_ports = true":   "cluster_ports = false\n" + strings.Replace(example, `zone = "b"`, `cluster_port = 1`, 1),
	} {
		wantError(t, generate(t, description, t.TempDir()), want)
	}
}
