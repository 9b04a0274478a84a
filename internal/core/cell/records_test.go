package cell

import (
	"slices"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestOnlyALargeRecordMakesALargeEntry(t *testing.T) {
	var rest records
	for _, kib := range []int{100, 100, 100, 1, 300, 1, 1} {
		rest = append(rest, &lane.Batch{Entries: []lane.Entry{{Payload: make([]byte, kib<<10)}}})
	}
	var kibs []int
	for len(rest) > 0 {
		n, _ := rest.firstEntry()
		kibs, rest = append(kibs, len(wire.Append(nil, new(rest[:n])))>>10), rest[n:]
	}
	if want := []int{200, 101, 300, 2}; !slices.Equal(kibs, want) {
		t.Errorf("the entries have %v KiB, not %v", kibs, want)
	}
}
