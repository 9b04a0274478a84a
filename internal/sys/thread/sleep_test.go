package thread

import (
	"runtime"
	"testing"
	"time"
)

// A sleeper that kept the only processor would hang the test.
func TestASleepLastsItsTimeAndHoldsUpNoCollection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const span = 20 * time.Millisecond
	go Sleep(time.Hour)
	slept := make(chan time.Duration, 1)
	go func() {
		began := time.Now()
		Sleep(span)
		slept <- time.Since(began)
	}()
	for len(slept) == 0 {
		runtime.GC()
	}
	if took := <-slept; took < span {
		t.Errorf("it slept for %v", took)
	}
}
