package forward

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
)

const (
	testTick = 10 * time.Millisecond
	testTrip = 60 * time.Millisecond
)

// A bottleneck is a gate in front of a link that carries so many bytes a tick.
type bottleneck struct {
	gate
	now          time.Duration
	bytesPerTick int
	othersDelay  time.Duration
	writers      []*writer

	queued       int   // bytes that the link has yet to take
	crossing     []int // bytes that it took in each tick of the last trip
	longestQueue time.Duration
	sent         []confirmation // what had been charged by each tick that is not yet confirmed
}

// A writer's writes pass the gate in order, as a stream's requests do.
type writer struct {
	hash    uint64
	bytes   int
	perTick int
	waiting []time.Duration // since when

	admitted, refused int
	longestWait       time.Duration
}

func newBottleneck(bytesPerTick int) *bottleneck {
	return &bottleneck{now: time.Hour, bytesPerTick: bytesPerTick, crossing: make([]int, testTrip/testTick)}
}

func (b *bottleneck) addWriter(bytes, perTick int) *writer {
	w := &writer{hash: uint64(len(b.writers)) << 32, bytes: bytes, perTick: perTick}
	b.writers = append(b.writers, w)
	return w
}

func (b *bottleneck) run(span time.Duration) {
	for end := b.now + span; b.now < end; b.now += testTick {
		b.confirmed += b.crossing[0]
		b.sent = append(b.sent, confirmation{b.now - testTick, b.charged})
		for len(b.sent) > 1 && b.sent[0].confirmed <= b.confirmed {
			b.sent = b.sent[1:]
		}
		b.tick(b.now, testTrip, b.now-b.sent[0].at, b.othersDelay)
		for _, w := range b.writers {
			w.offer(w.perTick, b.now)
			b.serve(w)
		}
		taken := min(b.queued, b.bytesPerTick)
		b.queued, b.crossing = b.queued-taken, append(b.crossing[1:], taken)
		b.longestQueue = max(b.longestQueue, testTick*time.Duration(b.queued)/time.Duration(max(1, b.bytesPerTick)))
	}
}

func (b *bottleneck) serve(w *writer) {
	for ; len(w.waiting) > 0; w.waiting = w.waiting[1:] {
		waited := b.now - w.waiting[0]
		switch {
		case b.hasRoom(w.hash):
			b.charge(w.hash, w.bytes)
			b.queued += w.bytes
			w.admitted++
		case b.RunsOut(waited, b.now):
			w.refused++
		default:
			return
		}
		w.longestWait = max(w.longestWait, waited)
	}
}

func (w *writer) offer(writes int, now time.Duration) {
	for range writes {
		w.waiting = append(w.waiting, now)
	}
}

func (w *writer) forget() { w.admitted, w.refused, w.longestWait = 0, 0, 0 }

func TestFloodHoldsUpOnlyItsSource(t *testing.T) {
	b := newBottleneck(200 << 10)
	flood, shopper := b.addWriter(16<<10, 100), b.addWriter(200, 5)
	b.run(5 * time.Second)
	if flood.refused == 0 {
		t.Fatal("the flood was not too much for the link")
	}
	if shopper.refused > 0 || shopper.longestWait > 0 {
		t.Errorf("another partition had %d writes refused, and waited up to %v", shopper.refused, shopper.longestWait)
	}
}

func TestBulkLoadIsPacedRatherThanRefused(t *testing.T) {
	const linkBytes, writeBytes, inProgress, span = 1 << 20, 4 << 10, 8192, 5 * time.Second
	b := newBottleneck(linkBytes)
	loader := b.addWriter(writeBytes, 0)
	for range span / testTick {
		loader.offer(inProgress-len(loader.waiting), b.now)
		b.run(testTick)
	}
	if loader.refused > 0 || loader.longestWait <= call.OverloadPatience {
		t.Errorf("%d writes were refused, and the longest wait was %v", loader.refused, loader.longestWait)
	}
	if sent, capacity := loader.admitted*writeBytes, linkBytes*int(span/testTick); sent < capacity*9/10 {
		t.Errorf("the load used %d of the link's %d bytes", sent, capacity)
	}
	if b.longestQueue > queueTime+testTick {
		t.Errorf("admitted writes queued for %v", b.longestQueue)
	}
}

func TestOverloadRefusesPromptlyAndEnds(t *testing.T) {
	b := newBottleneck(1 << 20)
	w := b.addWriter(4<<10, 3*256) // three times what the link carries
	b.run(3 * time.Second)
	if w.refused == 0 || w.longestWait > call.UsualPatience {
		t.Fatalf("at the onset, %d writes were refused, and the longest wait was %v", w.refused, w.longestWait)
	}

	w.forget()
	b.run(time.Second)
	if w.longestWait > call.OverloadPatience || w.admitted < 250*int(time.Second/testTick) {
		t.Fatalf("under overload, %d writes were admitted, and the longest wait was %v", w.admitted, w.longestWait)
	}

	w.perTick = 128
	b.run(2 * call.OverloadTime)
	w.forget()
	b.bytesPerTick = 0
	b.run(call.UsualPatience / 4)
	b.bytesPerTick = 1 << 20
	b.run(2 * time.Second)
	if w.refused > 0 || w.longestWait <= call.OverloadPatience || len(w.waiting) > 0 {
		t.Errorf("after the overload, a stall had %d writes refused, and the longest wait was %v", w.refused, w.longestWait)
	}
}

// The slack alone is most of a second's work for such a link.
func TestOverloadLeavesNoLongQueueAtASlowLink(t *testing.T) {
	const linkBytes = 10 << 10
	b := newBottleneck(linkBytes)
	w := b.addWriter(256, 3*linkBytes/256)
	b.run(5 * time.Second)
	w.forget()
	b.longestQueue = 0
	b.run(5 * time.Second)
	if b.longestQueue > 3*queueTime || w.admitted*256 < linkBytes*450 {
		t.Errorf("%d writes were admitted, and queued for up to %v", w.admitted, b.longestQueue)
	}
}

func TestLaggingRegionsShrinkTheWindow(t *testing.T) {
	b := newBottleneck(1 << 20)
	w := b.addWriter(4<<10, 256) // all that the link carries
	rate := func(othersDelay time.Duration) int {
		b.othersDelay = othersDelay
		b.run(2 * time.Second)
		w.forget()
		b.run(time.Second)
		return w.admitted
	}
	before, during, after := rate(LaggingDelay), rate(2*LaggingDelay), rate(0)
	if during == 0 || during > before*2/3 || after < before*9/10 {
		t.Errorf("admitted %d writes a second, then %d while the others lagged, then %d", before, during, after)
	}
}
