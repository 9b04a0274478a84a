package workload

import (
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestParseRefusesBadFiles(t *testing.T) {
	const fault = `"faults": [{"at_s": 1, "for_s": 1, `
	for _, c := range []struct{ old, new, want string }{
		{`"zipf"`, `"zipff"`, "unknown field"},
		{`"write_p99_ms"`, `"write_p98_ms"`, "unknown field"},
		{`"us-east", `, `"us-west", `, "listed twice"},
		{`"us-east", `, `"us/east", `, "letters, digits"},
		{`[0, 60, 130, 180]`, `[0, 61, 130, 180]`, "differs"},
		{`[0, 60, 130, 180]`, `[0, 60]`, "4 rows of 4"},
		{`0.25, 0.25]`, `0.25, 0.5]`, "add up to 1"},
		{`"users": 1000000`, `"users": 0`, "users is 0"},
		{`"hot_users": 8`, `"hot_users": 0`, "needs hot_users"},
		{`"order_bytes": 600`, `"order_bytes": 3`, "order_bytes is 3"},
		{`"order_bytes": 600`, `"order_bytes": 300, "order_format": "json"`, "order_bytes is 300"},
		{`"order_bytes": 600`, `"order_bytes": 600, "order_format": "xml"`, "order_format must be"},
		{`"order_bytes": 600`, `"order_bytes": 600, "orders_per_user": 0`, "orders_per_user is 0"},
		{`"order_bytes": 600`, `"order_bytes": 600, "history_share": 2`, "history_share is 2"},
		{`"checkout": 15`, `"checkout": 15, "order_status": 31`, "twice at most"},
		{`"hot_users": 8`, `"hot_users": 8, "orders_per_hot_user": -1`, "orders_per_hot_user is -1"},
		{`"share": 0.05`, `"share": 0.95`, "of all visits"},
		{`"read_load": 1, "write_load": 1`, `"read_load": 0, "write_load": 0`, "no load"},
		{`"read_load"`, `"reed_load"`, "unknown field"},
		{`"seed": 1,`, `"seed": 1,,`, "line 3"},
		{"0.001}\n}", "0.001}", "ends before"},
		{`"faults": [`, fault + `"do": "melt", "target": "us-west"}`, "not a known fault"},
		{`"faults": [`, fault + `"do": "kill_node", "target": "us-west"}`, "region/index"},
		{`"faults": [`, fault + `"do": "cut_link", "target": "us-west:us-west"}`, "two regions"},
		{`"faults": [`, fault + `"do": "cap_link", "target": "us-west:us-east"}`, "cap_ratio"},
		{`"read_p99_ms": 10`, `"home_write_p99_ms": [1]`, "each region"},
		{`"read_p99_ms": 10`, `"degraded_home_write_p99_ms": {"us-west": [null, 1, 1, 1]}`, "no fault's target"},
		{"0.001}\n}", "0.001}\n} {}", "text follows"},
	} {
		_, err := Parse([]byte(strings.Replace(string(reference), c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want an error about %q", c.new, err, c.want)
		}
	}
}

func TestParseTakesFilesAsEditorsSaveThem(t *testing.T) {
	windows := strings.ReplaceAll(string(reference), "\n", "\r\n")
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	if err != nil {
		t.Fatal(err)
	}
	terse := strings.Replace(windows, `, "read_load": 1, "write_load": 1`, "", 1)
	for i, text := range []string{windows, "\ufeff" + windows, wide, terse} {
		if w, err := Parse([]byte(text)); err != nil || !reflect.DeepEqual(w, Reference()) {
			t.Errorf("file %d: got %+v, %v", i, w, err)
		}
	}
}

func TestFaultsOverlapUnlessOneWouldEndTheOther(t *testing.T) {
	for pair, allowed := range map[string]bool{
		"kill_node us-west/0 pause_node us-west/1":          true,
		"kill_node us-west/0 pause_node us-west/0":          false,
		"kill_node us-west/0 kill_region us-west":           false,
		"kill_region us-west kill_region us-east":           true,
		"cut_region us-west wipe_region us-west":            true,
		"cut_region us-west cut_region us-east":             true,
		"cut_region us-west cap_link us-east:us-west":       false,
		"cap_link us-east:eu-west cut_region us-west":       true,
		"cap_link us-east:us-west cut_link us-west:us-east": false,
	} {
		w := Reference()
		for words := range slices.Chunk(strings.Fields(pair), 2) {
			f := Fault{Do: Action(words[0]), Target: words[1], ForSeconds: 1}
			if f.Do == CapLink {
				f.CapRatio = 1
			}
			w.Faults = append(w.Faults, f)
		}
		if err := w.Validate(); (err == nil) != allowed {
			t.Errorf("%s: got %v", pair, err)
		}
	}
}

func TestSetSecondsKeepsProportions(t *testing.T) {
	w := Reference()
	w.Faults = []Fault{{AtSeconds: 30, Do: KillRegion, Target: "us-west", ForSeconds: 12}}
	w.SetSeconds(10)
	if f := w.Faults[0]; w.Seconds() != 10 || f.AtSeconds != 5 || f.ForSeconds != 2 {
		t.Fatalf("got %v s and %+v", w.Seconds(), f)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(reference)
	f.Fuzz(func(t *testing.T, data []byte) {
		if w, err := Parse(data); err == nil && w.Seconds() <= 0 {
			t.Fatal("accepted a workload of no length")
		}
	})
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("found no workloads")
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}
