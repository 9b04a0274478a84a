package dispute

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// Each word is a cell, and each letter a member's digest. A dot is silent, a dash abstains, and a capital is at other positions.
func TestCount(t *testing.T) {
	for testimony, want := range map[string]string{
		"baa aaa":         "a",
		"bba aaa":         "a",
		"bbb aaa":         "",
		"bb. aaa":         "",
		"baa ...":         "",
		"baa AAA":         "",
		"bbb aaa ...":     "",
		"bbb aaa a..":     "a",
		"bbb aaa aaa ...": "",
		"bbb bbb aaa aaa": "",
		"baa aaa aaa ...": "a",
		"--- bbb aaa":     "",
		"--- aaa":         "a",
		"--. aaa":         "",
		"--- bbb aaa aaa": "a",
		"baa baa":         "a",
		"bba baa":         "",
		"bbb bba a.. a..": "a",
	} {
		claims, at := map[topology.NodeID]Claim{}, lane.Vector{1}
		var cells [][]topology.NodeID
		for region, cell := range strings.Fields(testimony) {
			cells = append(cells, nil)
			for i, digest := range cell {
				id := topology.NodeID(1 + 3*region + i)
				if cells[region] = append(cells[region], id); digest == 'A' {
					claims[id] = Claim{lane.Vector{2}, 'a'}
				} else if digest == '-' {
					claims[id] = abstention
				} else if digest != '.' {
					claims[id] = Claim{at, uint64(digest)}
				}
			}
		}
		var got string
		for _, digest := range "ab" {
			if _, wins, _ := count(Claim{at, uint64(digest)}, claims, cells); wins {
				got += string(digest)
			}
		}
		if got != want {
			t.Errorf("of %s, %q wins, and not %q", testimony, got, want)
		}
	}
}
