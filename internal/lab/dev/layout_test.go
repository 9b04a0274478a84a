package dev

import (
	"reflect"
	"testing"
	"time"
)

func TestOneRoundTripReplacesThemAll(t *testing.T) {
	m, err := layOut(Options{Dir: t.TempDir(), RTT: 2 * time.Millisecond})
	if want := [][]float64{{0, 2, 2, 2}, {2, 0, 2, 2}, {2, 2, 0, 2}, {2, 2, 2, 0}}; err != nil || !reflect.DeepEqual(m.RTTMillis, want) {
		t.Errorf("got %+v, %v", m, err)
	}
}
