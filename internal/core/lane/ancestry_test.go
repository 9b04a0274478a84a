package lane

import "testing"

func TestOnlyAnEarlierEraIsRefutedBeyondALanesEnd(t *testing.T) {
	var epoch Epoch
	for range 3000 { // so that the marks' eras wrap around
		next := epoch.Leap(1)
		earlier, own, later := markOf(Point{Epoch: epoch}), markOf(Point{Epoch: next}), markOf(Point{Epoch: next.Leap(0)})
		var a Ancestry
		a.lanes[0] = []opening{{1, earlier}, {5, own}}
		for mark, want := range map[TenureID]bool{0: true, earlier: true, own: false, markOf(Point{Epoch: next.Next(0)}): false, later: false} {
			if got := a.refutes(0, 9, mark, 6); got != want {
				t.Fatalf("in epoch %d, mark %x is refuted: %v", next, mark, got)
			}
		}
		if a.refutes(0, 4, earlier, 3) {
			t.Fatal("a tenure that began after an entry refuted it")
		}
		epoch = next
	}
}
