package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestInitReplacesNoSecretThatAMemberHas(t *testing.T) {
	otherKey := strings.Repeat("5a", tokenKeyBytes)
	for name, c := range map[string]struct {
		remove           []string
		key, url, refuse string
	}{
		"a missing backup key":  {remove: []string{BackupKeyFileName}, refuse: BackupKeyFileName},
		"another backup key":    {key: otherKey, refuse: BackupKeyFileName},
		"another key and URL":   {key: otherKey, url: "/new"},
		"only members' folders": {remove: []string{clusterFileName, tokenKeyFileName, authorityFiles.KeyFile, authorityFiles.CertFile}, refuse: clusterFileName},
	} {
		dir := t.TempDir()
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		generate := func(url string) (secrets string, err error) {
			must(os.WriteFile(filepath.Join(dir, "cluster.toml"), []byte(regionsOnLoopback+`to = "file:///backups`+url+`"`), 0o600))
			_, err = Generate(filepath.Join(dir, "cluster.toml"), filepath.Join(dir, "out"))
			for _, file := range []string{BackupKeyFileName, tokenKeyFileName} {
				text, err := os.ReadFile(filepath.Join(dir, "out", "a1", file))
				must(err)
				secrets += string(text)
			}
			return secrets, err
		}
		before, err := generate("")
		must(err)
		for _, file := range c.remove {
			must(os.Remove(filepath.Join(dir, "out", file)))
		}
		if c.key != "" {
			must(os.WriteFile(filepath.Join(dir, "out", BackupKeyFileName), []byte(c.key), 0o600))
		}
		after, err := generate(c.url)
		if refused := c.refuse != ""; (err != nil) != refused || (after == before) != refused || refused && !strings.Contains(err.Error(), c.refuse) {
			t.Errorf("with %s, init gives %v, and a node keeps its secrets: %t", name, err, after == before)
		}
	}
}
