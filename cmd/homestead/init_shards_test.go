package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/redis/access"
)

func TestInitWarnsOfFewerShardsThanNodes(t *testing.T) {
	hash, err := access.HashPassword("secret")
	if err != nil {
		t.Fatal(err)
	}
	four := strings.Replace(config.ExampleDescription, "nodes = [", `nodes = [{ name = "extra", host = "extra.example.com", zone = "a" },`, 1)
	four = strings.ReplaceAll(four, "the output of: homestead hash-password", hash)
	for shards, warns := range map[string]bool{"3": true, "4": false} {
		dir := t.TempDir()
		file := filepath.Join(dir, "cluster.toml")
		if err := os.WriteFile(file, []byte("shards = "+shards+"\n"+four), 0o600); err != nil {
			t.Fatal(err)
		}
		var said strings.Builder
		cmd := newInitCommand()
		cmd.SetOut(&said)
		cmd.SetArgs([]string{file, "--out", filepath.Join(dir, "out")})
		if err := cmd.Execute(); err != nil || strings.Contains(said.String(), "homestead shards split") != warns {
			t.Errorf("with %s shards it says %q (%v)", shards, &said, err)
		}
	}
}
