package node

import (
	"sync"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/host"
)

func TestALoopKeepsWhatFitsItsShift(t *testing.T) {
	if maxShift == 0 {
		t.Skip("under the race detector it keeps nothing")
	}
	c, now := newCrew(3, func(...host.Event) {}), time.Duration(0)
	defer c.dismiss()
	keeps := func(cost time.Duration) (runs int) {
		for runs < 100 && !c.take(cost, func() {}, nil) {
			runs++
		}
		c.passed(0, now)
		return runs
	}
	live := func(share float64) {
		for range shiftSteps {
			now += loadInterval
			c.passed(time.Duration(share*float64(loadInterval)), now)
		}
	}
	if live(0.9); keeps(maxShift/4) != 0 || keeps(handoffTime/2) != 100 {
		t.Error("a busy loop must keep just the runs that cost less than handing them over")
	}
	if live(0.1); keeps(maxShift/4) != 4 || keeps(2*maxShift) != 0 {
		t.Error("a quiet loop must keep a shift's worth")
	}
}

func TestRunsShareAllCoresButTheLoops(t *testing.T) {
	const cores = 4
	var together, returned sync.WaitGroup
	together.Add(cores - 1)
	returned.Add(cores - 1)
	meet := func() { // which never ends, unless all run at once
		together.Done()
		together.Wait()
	}
	c := newCrew(cores, func(...host.Event) { returned.Done() })
	defer c.dismiss()
	for range cores - 1 {
		if !c.take(time.Second, meet, nil) {
			t.Fatal("a long run was left to the loop")
		}
	}
	returned.Wait()
}

func TestOneCoreHasNoHelpers(t *testing.T) {
	if newCrew(1, nil).take(time.Second, nil, nil) {
		t.Error("a run was taken")
	}
}
