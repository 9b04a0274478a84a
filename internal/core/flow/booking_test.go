package flow

import (
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A member is a node's gauges, which know its path abroad to be slow, and its coordinator's.
type member struct {
	*Gauges
	now         *time.Duration
	coordinator *member // nil if it is the coordinator itself
	cutOff      bool
	asked       []*Booking
}

var abroad = []Route{{To: 9, RTT: trip, Abroad: true, Region: 1}}

func newMember(now *time.Duration, rate float64, coordinator *member) *member {
	m := &member{now: now, coordinator: coordinator}
	m.Gauges = NewGauges(m)
	m.links[9] = &gauge{rate: rate, sampleBytes: load, measuredAt: *now, settled: true}
	return m
}

func (m *member) Now() time.Duration           { return *m.now }
func (m *member) Random() uint64               { return 1 }
func (m *member) Send(topology.NodeID, *Probe) {}

func (m *member) AskCoordinator(b *Booking) bool {
	if m.coordinator != nil && !m.cutOff {
		m.asked = append(m.asked, b)
	}
	return m.coordinator != nil
}

// try sends a load if it may, and otherwise lets the coordinator answer.
func (m *member) try() (sent bool) {
	if sent = m.Judge(abroad, load, within) == InTime; sent {
		m.Load(abroad, load)
	}
	for ; len(m.asked) > 0; m.asked = m.asked[1:] {
		m.Book(m.coordinator.Book(m.asked[0]))
	}
	return sent
}

func TestNodesTakeTurnsOnlyOnASlowLink(t *testing.T) {
	for _, c := range []struct {
		name   string
		rate   float64
		cutOff bool
		want   time.Duration
	}{
		{"slow", 2 * load, false, time.Second / 2},
		{"fast", fastRate, false, 0},
		{"silent coordinator", 2 * load, true, bookingTimeout},
	} {
		now := time.Hour
		coordinator := newMember(&now, c.rate, nil)
		other := newMember(&now, c.rate, coordinator)
		if other.cutOff = c.cutOff; !coordinator.try() {
			t.Errorf("%s: the first load had to wait", c.name)
		}
		for !other.try() && now < time.Hour+time.Second {
			now += 10 * time.Millisecond
		}
		if waited := now - time.Hour; waited != c.want {
			t.Errorf("%s: the second load waited for %v, want %v", c.name, waited, c.want)
		}
	}
}
