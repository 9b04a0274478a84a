package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

const (
	trip   = 60 * time.Millisecond
	within = 750 * time.Millisecond
	load   = 8 << 20
)

var routes = []Route{{To: 1, RTT: trip}}

// A probedPath echoes probes after a round trip, and padded ones after what crossing says as well.
type probedPath struct {
	*Gauges
	now      time.Duration
	trip     time.Duration
	crossing func(bytes int) time.Duration
	echoes   []timedEcho
	padding  int
}

type timedEcho struct {
	at time.Duration
	*Echo
}

func newPath(crossing func(bytes int) time.Duration) *probedPath {
	p := &probedPath{now: time.Hour, trip: trip, crossing: crossing}
	p.Gauges = NewGauges(p)
	return p
}

func steady(bytesPerSecond time.Duration) func(int) time.Duration {
	return func(bytes int) time.Duration { return time.Duration(bytes) * time.Second / bytesPerSecond }
}

func (p *probedPath) Now() time.Duration { return p.now }
func (p *probedPath) Random() uint64     { return uint64(p.now) }

func (p *probedPath) AskCoordinator(*Booking) bool { return false }

func (p *probedPath) Send(_ topology.NodeID, m *Probe) {
	at := p.now + p.trip
	if p.padding += len(m.Padding); m.Padding != nil {
		at += p.crossing(len(m.Padding))
	}
	p.echoes = append(p.echoes, timedEcho{at, m.Answer()})
}

func (p *probedPath) expect(t *testing.T, want Verdict, patience time.Duration) {
	t.Helper()
	began := p.now
	for ; p.Judge(routes, load, within) == NotYet && p.now-began <= patience; p.now += time.Millisecond {
		p.echoes = slices.DeleteFunc(p.echoes, func(e timedEcho) bool {
			if e.at <= p.now {
				p.Hear(1, e.Echo, e.at)
			}
			return e.at <= p.now
		})
	}
	if got := p.Judge(routes, load, within); got != want {
		t.Fatalf("after %v the verdict is %d, want %d", p.now-began, got, want)
	}
}

func TestAFastLinkTakesOneRoundTrip(t *testing.T) {
	p := newPath(steady(1e9))
	p.expect(t, InTime, trip+5*time.Millisecond)
	if p.padding > load/10 {
		t.Errorf("measuring took %d bytes", p.padding)
	}
}

func TestASlowLinkIsRemembered(t *testing.T) {
	p := newPath(steady(5e6))
	p.expect(t, TooSlow, 500*time.Millisecond)
	p.now += time.Second
	p.expect(t, TooSlow, 0)
	p.now, p.crossing = p.now+trustTime, steady(1e9)
	p.expect(t, InTime, 2*trip)
}

func TestASlowStartIsNoSlowLink(t *testing.T) {
	window, handshake := 14_480, 3*trip
	p := newPath(func(bytes int) (took time.Duration) {
		for took, handshake = handshake, 0; bytes > window; took += trip {
			bytes, window = bytes-window, 2*window
		}
		window += bytes
		return took
	})
	p.expect(t, InTime, 800*time.Millisecond)
}

func TestAStallIsNoSpeed(t *testing.T) {
	p := newPath(steady(1e9))
	p.trip = 300 * time.Millisecond // both echoes come at once
	p.Judge(routes, load, within)
	for _, e := range p.echoes {
		p.Hear(1, e.Echo, e.at)
	}
	p.now += p.trip
	if p.Judge(routes, load, within) == InTime {
		t.Error("echoes that were held up together passed for a fast link")
	}
}

func TestASilentPeerIsGivenUp(t *testing.T) {
	newPath(func(int) time.Duration { return time.Hour }).expect(t, TooSlow, time.Second)
}

func TestLoadsQueue(t *testing.T) {
	p := newPath(steady(16 << 20))
	p.expect(t, InTime, 2*trip)
	p.Load(routes, load)
	if got := p.Judge(routes, load, within); got != NotYet {
		t.Fatalf("behind another load the verdict is %d", got)
	}
	p.expect(t, InTime, 260*time.Millisecond)
}
