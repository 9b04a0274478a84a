package host

import (
	"testing"
	"time"
)

func TestLongTurnsThatOverlapDoNotStarveExclusiveWork(t *testing.T) {
	for _, length := range []time.Duration{12 * time.Millisecond, 50 * time.Millisecond, time.Second} {
		l := newLonely(t)
		b, parts := barrier{env: l}, []Part{{number: 1}, {number: 2}, {number: 3}}
		ends := make([]time.Duration, len(parts)) // zero between turns
		for i := range parts {
			b.enter(&parts[i])
			ends[i] = l.now + length*time.Duration(i+1)/time.Duration(len(parts))
		}
		for limit := l.now + 12*length; !b.hold(); l.now += 100 * time.Microsecond {
			if l.now > limit {
				t.Fatalf("with turns of %v, the host is never alone", length)
			}
			for i := range parts {
				if ends[i] != 0 && l.now >= ends[i] {
					b.leave(&parts[i])
					ends[i] = 0
				}
				if ends[i] == 0 && b.enter(&parts[i]) {
					ends[i] = l.now + length
				}
			}
		}
	}
}
