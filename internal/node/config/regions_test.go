package config

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// withRegions puts more regions first in a description of the example's three.
func withRegions(description string, names ...string) string {
	trips := "us-west = 100, us-east = 150, eu-west = 170"
	for _, name := range names {
		region := fmt.Sprintf("[[region]]\nname = %q\nrtt_ms = { %s }\nnodes = [", name, trips)
		for i := range topology.CellSize {
			region += fmt.Sprintf(`{ name = "%[1]s-%[2]d", host = "%[1]s-%[2]d.%[1]s.homestead.svc.cluster.local." },`, name, i+1)
		}
		description, trips = strings.Replace(description, "[[region]]", region+"]\n[[region]]", 1), trips+", "+name+" = 40"
	}
	return description
}

func TestRegionsKeepTheirNumbersAsOthersComeAndGo(t *testing.T) {
	out := generated(t, example)
	founded := load(out, "eu-1").Cluster
	step := func(names ...string) *topology.Cluster {
		t.Helper()
		if err := generate(t, withRegions(example, names...), out); err != nil {
			t.Fatal(err)
		}
		return load(out, "eu-1").Cluster
	}
	grown := step("asia")
	if !slices.Equal(grown.Founded(), founded.Regions) || grown.Regions[3] != "asia" || !slices.Equal(grown.Nodes[:9], founded.Nodes) {
		t.Errorf("adding a region changed %+v to %+v", founded, grown)
	}
	step()
	last := step("south")
	if !slices.Equal(last.Regions[3:], []string{"asia", "south"}) || last.Added != 2 ||
		!reflect.DeepEqual(last.Founders(3), grown.Founders(3)) || !slices.Equal(last.RTT[3][:4], grown.RTT[3]) {
		t.Errorf("taking a region out changed %+v to %+v", grown, last)
	}
	wantError(t, generate(t, withRegions(example, "south", "a", "b", "c", "d"), out), "8 regions in its life")
}

func TestAnAddedRegionGetsManifests(t *testing.T) {
	description := strings.ReplaceAll(KubernetesExample(), "the output of: homestead hash-password", testHash)
	out := generated(t, description)
	if err := generate(t, withRegions(description, "asia"), out); err != nil {
		t.Fatal(err)
	}
	if manifests := string(must(os.ReadFile(filepath.Join(out, "asia.yaml")))); !strings.Contains(manifests, "kind: StatefulSet") {
		t.Errorf("the new region's manifests are %s", manifests)
	}
}
