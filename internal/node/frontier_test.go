package node

import "testing"

func TestPagesAreProvidedOnlyForAHeapThatIsAboutToGrow(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		extent
		want int64
	}{
		"idle":                   {extent{used: 100 * mib, held: 100 * mib, room: 200 * mib, allocated: mib / 10}, 0},
		"growing":                {extent{used: 100 * mib, held: 100 * mib, room: 200 * mib, allocated: 10 * mib}, 130*mib + strayBytes},
		"growing fast":           {extent{used: 100 * mib, held: 100 * mib, room: 200 * mib, allocated: 90 * mib}, 100*mib + maxAheadBytes + strayBytes},
		"soon collected":         {extent{used: 100 * mib, held: 100 * mib, room: 5 * mib, allocated: 10 * mib}, 105*mib + strayBytes},
		"filling its gaps again": {extent{used: 100 * mib, held: 300 * mib, room: 200 * mib, allocated: 10 * mib}, 300*mib + strayBytes},
	} {
		if got := new(frontier).reach(c.extent); got != c.want {
			t.Errorf("%s: it reaches %d MiB, and not %d", name, got/mib, c.want/mib)
		}
	}
}
