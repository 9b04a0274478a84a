package forward

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// queueTime is what a window lets writes spend at a link.
const queueTime = 60 * time.Millisecond

// A bottleneck is a forwarder whose writes cross a link that carries so many bytes a tick.
type bottleneck struct {
	*rig
	bytesPerTick int
	clumped      bool // what is sent in one tick is confirmed together, as one entry is
	writers      []*writer

	freeAt       time.Duration // when the link will have carried all that it has
	crossing     []crossing
	longestQueue time.Duration
}

type crossing struct {
	id        call.ID
	confirmAt time.Duration
}

// A writer starts so many writes a tick, each on its own connection, while it has fewer than depth.
type writer struct {
	b              *bottleneck
	program        [][][]byte
	perTick, depth int

	underWay                   int
	answered, refused, unknown int
	longest                    time.Duration
}

func newBottleneck(t *testing.T, bytesPerTick int) *bottleneck {
	return &bottleneck{rig: newRig(t, there), bytesPerTick: bytesPerTick}
}

func (b *bottleneck) addWriter(bytes, perTick, depth int) *writer {
	w := &writer{b: b, program: [][][]byte{{make([]byte, bytes-48)}}, perTick: perTick, depth: depth}
	b.writers = append(b.writers, w)
	return w
}

func (w *writer) Returned(*Request) { w.b.Fatal("a write was returned") }

func (w *writer) Finished(r *Request) {
	*[]*int{&w.answered, &w.refused, &w.unknown}[r.Outcome]++
	w.underWay, w.longest = w.underWay-1, max(w.longest, w.b.now-r.Arrived)
}

func (w *writer) forget() { w.answered, w.refused, w.longest = 0, 0, 0 }

func (b *bottleneck) run(span time.Duration) {
	var sequence uint64
	for end := b.now + span; b.now < end; {
		b.now += testTick
		for ; len(b.crossing) > 0 && b.crossing[0].confirmAt <= b.now; b.crossing = b.crossing[1:] {
			b.Applied(there, 0, []call.Receipt{{ID: b.crossing[0].id}})
		}
		b.Tick(b.now)
		b.Advance()
		for _, w := range b.writers {
			for range min(w.perTick, w.depth-w.underWay) {
				r := &Request{Call: new(call.Call), Hash: b.Random(), Deadline: b.now + call.Timeout, Owner: w}
				r.Kind, r.Program.Commands = call.Write, w.program
				w.underWay++
				b.Submit(r, b.now)
			}
		}
		first := len(b.crossing)
		for _, m := range b.sent {
			if m.Sequence > sequence { // or else it is a repeat
				b.freeAt = max(b.freeAt, b.now) + testTick*time.Duration(m.Request.Program.Size())/time.Duration(b.bytesPerTick)
				b.crossing, sequence = append(b.crossing, crossing{m.ID, b.freeAt + testTrip}), m.Sequence
			}
		}
		for i := first; b.clumped && i < len(b.crossing); i++ {
			b.crossing[i].confirmAt = b.freeAt + testTrip
		}
		b.sent, b.longestQueue = nil, max(b.longestQueue, b.freeAt-b.now)
	}
}

func TestFloodOfLargerWritesHoldsUpOnlyItself(t *testing.T) {
	b := newBottleneck(t, 200<<10)
	flood, shopper := b.addWriter(16<<10, 100, 1<<20), b.addWriter(200, 5, 1<<20)
	b.run(5 * time.Second)
	if flood.refused == 0 || flood.unknown > 0 {
		t.Fatalf("the flood had %d writes refused, and %d unknown", flood.refused, flood.unknown)
	}
	if shopper.refused > 0 || shopper.longest > testTrip+b.longestQueue+testTick || b.longestQueue > queueTime+4*testTick {
		t.Errorf("another user had %d writes refused, and waited up to %v, of which %v at the link", shopper.refused, shopper.longest, b.longestQueue)
	}
}

func TestBulkLoadIsPacedRatherThanRefused(t *testing.T) {
	const linkBytes, writeBytes, span = 1 << 20, 4 << 10, 5 * time.Second
	b := newBottleneck(t, linkBytes)
	loader := b.addWriter(writeBytes, 8192, 8192)
	b.run(span)
	if loader.refused > 0 || loader.longest < 2*(testTrip+queueTime) {
		t.Errorf("%d writes were refused, and the longest took %v", loader.refused, loader.longest)
	}
	if sent, capacity := loader.answered*writeBytes, linkBytes*int(span/testTick); sent < capacity*9/10 {
		t.Errorf("the load used %d of the link's %d bytes", sent, capacity)
	}
	if b.longestQueue > queueTime+testTick {
		t.Errorf("writes queued at the link for %v", b.longestQueue)
	}
}

// The slack alone is most of a second's work for such a link.
func TestOverloadLeavesNoLongQueueAtASlowLink(t *testing.T) {
	const linkBytes = 10 << 10
	b := newBottleneck(t, linkBytes)
	w := b.addWriter(256, 3*linkBytes/256, 1<<20)
	b.run(5 * time.Second)
	w.forget()
	b.longestQueue = 0
	b.run(5 * time.Second)
	if b.longestQueue > 3*queueTime || w.answered*256 < linkBytes*450 || w.unknown > 0 {
		t.Errorf("%d writes were answered and %d unknown, and they queued for up to %v", w.answered, w.unknown, b.longestQueue)
	}
}

func TestWriteThatTimedOutEarnsNoRoom(t *testing.T) {
	r, value := newRig(t, there), strings.Repeat("v", 4*lane.LargeBytes)
	r.submit(call.Write, 1, value)
	r.pass(call.Timeout + testTick)
	r.sent = nil
	r.submit(call.Write, 2, value)
	r.submit(call.Write, 3, value)
	r.expectSent(value)
}

func TestStuckLaneLeavesRoomForOthers(t *testing.T) {
	r := newRig(t, there)
	r.lanes[there].Open = false
	for i := range call.Stream(maxPerLane) {
		r.submit(call.Write, i/2, "stuck")
	}
	r.submit(call.Write, 1, "behind")
	r.submit(call.Write, maxPerLane, "new")
	r.expectEnded("behind refused", "new refused")
	r.header.Lane = here
	r.submit(call.Write, maxPerLane, "other")
	r.expectSent("other")
}

func TestOnlyWritesForAnotherRegionWaitForTheWindow(t *testing.T) {
	value := strings.Repeat("v", 4*lane.LargeBytes)
	for home, want := range map[lane.ID][]string{here: {value, value}, there: {value}} {
		r := newRig(t, home)
		r.submit(call.Write, 1, value)
		r.submit(call.Write, 2, value)
		r.expectSent(want...)
	}
}

func TestClumpedConfirmationsDoNotBringTheSlackBack(t *testing.T) {
	b := newBottleneck(t, 10<<10)
	w := b.addWriter(20_000, 1, 1<<20)
	b.clumped = true
	b.run(5 * time.Second)
	w.forget()
	b.longestQueue, w.unknown = 0, 0
	b.run(10 * time.Second)
	if w.unknown > 0 || b.longestQueue > 3*queueTime || w.answered < 450 {
		t.Errorf("%d writes were answered and %d unknown, and they queued for up to %v", w.answered, w.unknown, b.longestQueue)
	}
}
