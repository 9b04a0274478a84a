package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheUnitIsToldOfANodesOwnVolumes(t *testing.T) {
	for setting, want := range map[string]string{
		"":                      `"/var/lib/homestead/east-2/store" "/var/lib/homestead/east-2/log"`,
		`dir = '/mnt/5% "big"'`: `"/mnt/5%% \"big\"/east-2/store" "/mnt/5%% \"big\"/east-2/log"`,
	} {
		out := generated(t, setting+"\n"+example)
		if got := string(must(os.ReadFile(filepath.Join(out, "east-2", dropInFileName)))); !strings.HasSuffix(got, "\n[Unit]\nRequiresMountsFor="+want+"\n") {
			t.Errorf("with %q the unit is given %s", setting, got)
		}
		if _, err := os.Stat(filepath.Join(out, "west-gateway", dropInFileName)); !os.IsNotExist(err) {
			t.Errorf("a gateway, which has no data, waits for volumes: %v", err)
		}
	}
}
