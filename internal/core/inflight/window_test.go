package inflight

import (
	"testing"
	"time"
)

const (
	tick = 10 * time.Millisecond
	trip = 60 * time.Millisecond
)

// A link carries the entries of some lanes, in their order. Each lane makes one of all that its
// window admits in a tick, as a busy home does.
type link struct {
	bytesPerTick int
	lanes        [6]Window[int]
	lag          time.Duration
	slowness     time.Duration // of each confirmation, which is no queue

	now, freeAt time.Duration
	crossing    []entry
}

type entry struct {
	lane              int
	load              Load
	sentAt, confirmAt time.Duration
}

// A source offers each lane so many writes a tick, and gives up on those that find no room.
type source struct{ bytes, perTick, admitted, offered int }

// run returns the longest queue that formed.
func (l *link) run(span time.Duration, sources ...*source) (longest time.Duration) {
	for _, s := range sources {
		s.admitted, s.offered = 0, 0
	}
	for end := l.now + span; l.now < end; l.now += tick {
		for ; len(l.crossing) > 0 && l.crossing[0].confirmAt <= l.now; l.crossing = l.crossing[1:] {
			e := l.crossing[0]
			l.lanes[e.lane].Confirm(e.load, l.now-e.sentAt)
		}
		for i := range l.lanes {
			l.lanes[i].AtHome = true
			l.lanes[i].Tick(l.now, trip, l.oldestAge(i), l.lag)
			if load := l.offer(&l.lanes[i], sources); load != (Load{}) {
				l.freeAt = max(l.freeAt, l.now) + tick*time.Duration(load.upTo(large))/time.Duration(l.bytesPerTick)
				l.crossing = append(l.crossing, entry{i, load, l.now, l.freeAt + trip + l.slowness})
			}
		}
		longest = max(longest, l.freeAt-l.now)
	}
	return longest
}

func (l *link) oldestAge(lane int) time.Duration {
	for _, e := range l.crossing {
		if e.lane == lane {
			return l.now - e.sentAt
		}
	}
	return 0
}

func (*link) offer(w *Window[int], sources []*source) (load Load) {
	for _, s := range sources {
		for range s.perTick {
			if s.offered++; w.Admits(s.bytes, false) {
				s.admitted++
				w.Enter(LoadOf(s.bytes))
				load.Add(LoadOf(s.bytes))
			}
		}
	}
	return load
}

func TestAFloodOfMediumValuesKeepsALinkBusyAndItsQueueShort(t *testing.T) {
	for _, bytes := range []int{5000, 20_000, 50_000} {
		l := &link{bytesPerTick: 50_000}
		flood, shoppers := &source{bytes: bytes, perTick: 100}, &source{bytes: 200, perTick: 3}
		l.run(2*time.Second, flood, shoppers)
		longest := l.run(10*time.Second, flood, shoppers)
		carried := flood.admitted*bytes + shoppers.admitted*shoppers.bytes
		if longest > queueTime+tick*time.Duration(3+len(l.lanes)*bytes/l.bytesPerTick) || carried < 950*l.bytesPerTick || shoppers.admitted < shoppers.offered {
			t.Errorf("values of %d bytes queued for %v, and took %d bytes, beside %+v", bytes, longest, carried, shoppers)
		}

		if l.run(time.Second, shoppers); shoppers.admitted < shoppers.offered || l.freeAt > l.now {
			t.Errorf("after values of %d bytes the queue is %v, and small writes fared so: %+v", bytes, l.freeAt-l.now, shoppers)
		}
	}
}

func TestLaggingRegionsShrinkTheWindow(t *testing.T) {
	l, s := &link{bytesPerTick: 1 << 20}, &source{bytes: 4 << 10, perTick: 100}
	rate := func(lag time.Duration) int {
		l.lag = lag
		l.run(2*time.Second, s)
		l.run(time.Second, s)
		return s.admitted
	}
	before, during, after := rate(LaggingDelay), rate(2*LaggingDelay), rate(0)
	if during == 0 || during > before*2/3 || after < before*9/10 {
		t.Errorf("%d writes were admitted a second, then %d while the others lagged, then %d", before, during, after)
	}
}

func TestWhatDidNotGetThroughEarnsNothing(t *testing.T) {
	var w Window[int]
	w.Tick(0, trip, 0, 0)
	w.Enter(LoadOf(10 * slackBytes))
	w.Drop(LoadOf(10 * slackBytes))
	w.Tick(tick, trip, 0, 0)
	if w.Enter(LoadOf(slackBytes + 1)); w.Admits(slackBytes, false) {
		t.Error("the window has grown")
	}
}

func TestSmallWritesAreNotHeldBackBySlowMachines(t *testing.T) {
	l, shoppers, photos := &link{bytesPerTick: 10 << 20}, &source{bytes: 400, perTick: 50}, &source{bytes: 5000, perTick: 1}
	l.run(time.Second, shoppers, photos)
	l.slowness = 200 * time.Millisecond
	l.run(2*time.Second, shoppers, photos)
	if l.run(5*time.Second, shoppers, photos); shoppers.admitted < shoppers.offered || photos.admitted < photos.offered/10 {
		t.Errorf("small writes fared so: %+v, and larger ones so: %+v", shoppers, photos)
	}
}

func TestAFloodOfSmallWritesKeepsALinksQueueBounded(t *testing.T) {
	l, flood := &link{bytesPerTick: 50_000}, &source{bytes: 400, perTick: 100}
	l.run(5*time.Second, flood)
	if longest := l.run(10*time.Second, flood); longest > smallQueueTime+100*time.Millisecond || flood.admitted*flood.bytes < 950*l.bytesPerTick {
		t.Errorf("they queued for %v, and fared so: %+v", longest, flood)
	}
}
