package status

import (
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/core/clock"
)

func TestStatusNamesANodeWhoseClockIsWrong(t *testing.T) {
	roster := Roster{Regions: []string{"r"}, Nodes: []Member{{Name: "r-1", Region: "r"}, {Name: "r-2", Region: "r"}}}
	text := Summarize(roster, []Answer{
		{Status: Node{Clock: clock.Status{SkewMillis: 20}}}, {Status: Node{Clock: clock.Status{SkewMillis: 7_200_000}}},
	}).String()
	if !strings.Contains(text, "\nr-2: its clock is 2h0m0s ahead") || strings.Contains(text, "r-1") {
		t.Error(text)
	}
}
