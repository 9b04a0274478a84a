package machine

import (
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/lab/workload"
)

func twelveMembers() WriteOptions {
	w := WriteOptions{Workload: workload.Reference(), Rate: 825_000}
	for i := range 12 {
		w.Members = append(w.Members, Member{Region: w.Workload.Regions[i/3]})
	}
	return w
}

func (r Route) members(othersToo bool) []int {
	all, next := []int{r.Member}, r.Awaited
	if othersToo {
		next = slices.Concat(next, r.Others)
	}
	for _, route := range next {
		all = append(all, route.members(othersToo)...)
	}
	slices.Sort(all)
	return all
}

func TestABareWriteAwaitsFourCopiesAndMakesTwelve(t *testing.T) {
	w := twelveMembers()
	for self, want := range map[int][]int{0: {1, 2, 4, 5}, 5: {0, 1, 3, 4}, 7: {6, 8, 9, 11}} {
		w.Self = self
		route, err := w.route()
		if all := slices.Compact(route.members(true)); err != nil || len(all) != 12 || !slices.Equal(route.members(false), want) {
			t.Errorf("machine %d awaits %v, not %v, and reaches %v: %v", self, route.members(false), want, all, err)
		}
	}
	w.Self, w.Members = 0, w.Members[:11]
	if _, err := w.route(); err == nil || !strings.Contains(err.Error(), "eu-north has 2 nodes") {
		t.Errorf("with a node too few: %v", err)
	}
}

func TestEveryMachineTimesEveryBeatAndLeavesNothing(t *testing.T) {
	const beats = 20
	w, dir := twelveMembers(), t.TempDir()
	w.Members, w.Workload.Regions = w.Members[:6], w.Workload.Regions[:2]
	listeners := make([]net.Listener, len(w.Members))
	for i := range listeners {
		var err error
		if listeners[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		w.Members[i].Addr = listeners[i].Addr().String()
	}
	var probes sync.WaitGroup
	for i, listener := range listeners {
		own := w
		own.Self = i
		probes.Go(func() {
			report, err := ProbeWrites(t.Context(), listener, Options{Duration: beats*beat + time.Millisecond, Dir: dir}, own)
			if err != nil || report.Timings[0].Count != beats || report.Timings[0].Limit != 70 {
				t.Errorf("machine %d: %v\n%v", i, err, report)
			}
		})
	}
	probes.Wait()
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("left %v", left)
	}
}
