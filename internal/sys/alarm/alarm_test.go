package alarm

import (
	"testing"
	"time"
)

func TestRingsOnlyAtItsLastSetting(t *testing.T) {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	const delay = 20 * time.Millisecond
	a.Set(0)
	began := time.Now()
	a.Set(delay)
	if !a.Wait() || time.Since(began) < delay {
		t.Errorf("it rang after %v", time.Since(began))
	}
	for i := range 3 {
		if a.Set(time.Millisecond); !a.Wait() {
			t.Errorf("it rang only %d times", i)
		}
	}
}

func TestCloseEndsAWait(t *testing.T) {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	go a.Close()
	if a.Wait() {
		t.Error("it rang without being set")
	}
}
