package jsonl

import (
	"math"
	"testing"
	"time"
)

func TestTheLatestExpiryIsADate(t *testing.T) {
	if got, err := time.Parse(time.RFC3339, date(math.MaxInt64)); err != nil || got.Year() != 9999 {
		t.Errorf("it reads as %v, %v", got, err)
	}
}
