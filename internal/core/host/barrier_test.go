package host

import (
	"testing"
	"time"
)

func TestLongTurnsThatOverlapDoNotStarveExclusiveWork(t *testing.T) {
	for _, length := range []time.Duration{12 * time.Millisecond, 50 * time.Millisecond, time.Second} {
		expectToBeAlone(t, length, 0)
		expectToBeAlone(t, length, length)
	}
}

func expectToBeAlone(t *testing.T, length, hostsLength time.Duration) {
	l := newLonely(t)
	b, parts := barrier{env: l}, []Part{{number: 1}, {number: 2}, {number: 3}}
	ends := make([]time.Duration, len(parts)) // zero between turns
	for i := range parts {
		b.enter(&parts[i])
		ends[i] = l.now + length*time.Duration(i+1)/time.Duration(len(parts))
	}
	for limit, hostAt := l.now+12*length, l.now; ; l.now += 100 * time.Microsecond {
		if l.now >= hostAt {
			if hostAt = l.now + hostsLength; b.hold() {
				return
			}
		}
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

func TestTheHostsOwnLongTurnDoesNotStopOtherParts(t *testing.T) {
	l := newLonely(t)
	b, p := barrier{env: l}, &Part{number: 1}
	b.enter(p)
	b.hold()
	b.leave(p)
	l.now += 2 * barrierPatience
	for began := l.now; l.now < began+time.Second; l.now += time.Millisecond {
		if !b.enter(p) {
			t.Fatalf("after %v, a part is kept from its turn for a host that has not come back", l.now-began)
		}
		b.leave(p)
	}
}
