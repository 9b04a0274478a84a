package lane

import "testing"

func TestAnOpeningReplacesAWriteAtTheSamePoint(t *testing.T) {
	var log Log
	epoch := Epoch(0).Next(0)
	log.extend([]Entry{
		{Point: Point{epoch, 1}, Opens: true},
		{Point: Point{epoch, 2}, Payload: []byte("never committed")},
		{Point: Point{epoch, 3}, Payload: []byte("nor this")},
	}, 1)
	log.extend([]Entry{{Point: Point{epoch, 2}, Opens: true}}, 2)
	if last := log.Last().Position; last != 2 || !log.cached(2).Opens {
		t.Fatalf("the log ends at %d, and its second entry is %+v", last, log.cached(2))
	}
}
