package config

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const regionsOnLoopback = `
[[region]]
name = "a"
rtt_ms = { b = 10 }
nodes = [{ name = "a1", host = "127.0.0.1", port = 7100 }, { name = "a2", host = "127.0.0.1", port = 7110 }, { name = "a3", host = "127.0.0.1", port = 7120 }]
gateways = [{ name = "gate", host = "127.0.0.1", port = 7190 }]
[[region]]
name = "b"
nodes = [{ name = "b1", host = "127.0.0.1", port = 7130 }, { name = "b2", host = "127.0.0.1", port = 7140 }, { name = "b3", host = "127.0.0.1", port = 7150 }]
[backup]
`

func TestInitGivesNodesOneBackupKeyAndKeepsIt(t *testing.T) {
	dir := t.TempDir()
	generate := func(settings, member string) (*Process, error) {
		path := filepath.Join(dir, "cluster.toml")
		if err := os.WriteFile(path, []byte(regionsOnLoopback+settings), 0o600); err != nil {
			return nil, err
		} else if _, err := Generate(path, filepath.Join(dir, "out")); err != nil {
			return nil, err
		}
		return Load(filepath.Join(dir, "out", member, FileName))
	}
	const to = "to = \"file:///backups\"\n"
	first, err := generate(to, "a1")
	if err != nil || len(first.Backup.Key) == 0 || first.Backup.Every != 24*time.Hour || first.Backup.Keep != 35*24*time.Hour {
		t.Fatalf("by default a node has %+v (%v)", first, err)
	}
	if p, err := generate(to+`keep = "7d"`, "b2"); err != nil || !bytes.Equal(p.Backup.Key, first.Backup.Key) || p.Backup.Keep != 7*24*time.Hour {
		t.Errorf("after another init a node has %+v (%v)", p, err)
	}
	if p, err := generate(to+"encrypt = false", "a1"); err != nil || p.Backup.Key != nil {
		t.Errorf("without encryption a node has %+v (%v)", p, err)
	}
	if p, err := generate(to, "gate"); err != nil || p.Backup != nil {
		t.Errorf("a gateway has %+v (%v)", p, err)
	}
	for settings, want := range map[string]string{
		"": "backup.to", `to = "/backups"`: "backup.to", to + `keep = "35"`: "backup.keep", to + `every = "-1h"`: "backup.every",
		to + `region = "c"`: "backup.region", to + `rate = "1"`: "backup.rate",
	} {
		if _, err := generate(settings, "a1"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", settings, err)
		}
	}
}

func TestARegionsBucketForHistoryGoesToItsNodesAlone(t *testing.T) {
	generate := func(url string) (out string, err error) {
		dir := t.TempDir()
		text := strings.Replace(strings.TrimSuffix(regionsOnLoopback, "[backup]\n"), "rtt_ms", "history_bucket = \""+url+"\"\nrtt_ms", 1)
		if err = os.WriteFile(filepath.Join(dir, "cluster.toml"), []byte(text), 0o600); err == nil {
			_, err = Generate(filepath.Join(dir, "cluster.toml"), filepath.Join(dir, "out"))
		}
		return filepath.Join(dir, "out"), err
	}
	out, err := generate("file:///history")
	for member, want := range map[string]bool{"a1": true, "gate": false, "b1": false} {
		if p, unloaded := Load(filepath.Join(out, member, FileName)); unloaded != nil || p.HistoryBucket != nil != want {
			t.Errorf("%s has %+v (%v, %v)", member, p, err, unloaded)
		}
	}
	if _, err := generate("/history"); err == nil || !strings.Contains(err.Error(), "history_bucket") {
		t.Errorf("a path in place of a URL gives %v", err)
	}
}
