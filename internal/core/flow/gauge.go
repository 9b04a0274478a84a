package flow

// This file finds out whether a link can carry something large in time.
//
// Ordinary traffic seldom fills a link, and so says little about its speed. A gauge
// measures when it is asked to: it sends a bare probe and one padded to a sixteenth of
// the load, and times the gap between their echoes. On a fast link that takes one round
// trip. A poor result may only mean that TCP has yet to open its window, so it is
// believed once a probe of twice the size has done no better.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

const (
	// A probe speaks for loads of up to leverage times its size.
	leverage      = 16
	minProbeBytes = 128 << 10
	maxProbeBytes = 4 << 20
	// trustTime is how long a measurement holds. A load of up to modestBytes goes by an
	// older one while that is renewed, as a mistake about it costs little.
	trustTime   = 2 * time.Second
	modestBytes = 1 << 20
	// A probe continues a trial if it follows the last one's echo within trialGap.
	trialGap = 100 * time.Millisecond
	// trialTime covers a handshake and a slow start, over 100 ms of round trip. A probe
	// that is sent late in a trial still has lastChance, beyond its round trip.
	trialTime  = 900 * time.Millisecond
	lastChance = 80 * time.Millisecond
	// resolution is the least gap between echoes that means anything.
	resolution = 100 * time.Microsecond
	// maxQueueTime is how long the transport lets a frame queue.
	maxQueueTime = time.Second
)

// GaugeEnv is what gauges need from their host.
type GaugeEnv interface {
	Now() time.Duration
	Random() uint64
	// Send sends a padded probe the way that large loads go, and a bare one the quickest way.
	Send(to topology.NodeID, probe *Probe)
	// AskCoordinator sends a booking to the region's coordinator, unless that is this node.
	AskCoordinator(m *Booking) (sent bool)
}

// A Probe asks for an Echo.
type Probe struct {
	Nonce   uint64
	Padding []byte
}

// Code implements wire.Value.
func (m *Probe) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	c.Bytes(&m.Padding)
}

// Answer returns the probe's echo.
func (m *Probe) Answer() *Echo { return &Echo{Nonce: m.Nonce, Padded: len(m.Padding) > 0} }

// An Echo says that all of a Probe has arrived.
type Echo struct {
	Nonce  uint64
	Padded bool
}

// Code implements wire.Value.
func (m *Echo) Code(c *wire.Codec) {
	wire.Int(c, &m.Nonce)
	c.Bool(&m.Padded)
}

// A Route is a node that a load could go to, and the round trip that is configured for it.
type Route struct {
	To  topology.NodeID
	RTT time.Duration
	// Abroad says that it is in another Region.
	Abroad bool
	Region topology.Region
}

// A Verdict says whether a load can be carried in time.
type Verdict uint8

// The verdicts, from the worst.
const (
	TooSlow Verdict = iota
	NotYet          // the link is being measured, or is busy with other loads
	InTime
)

// Gauges measure one node's links to others.
type Gauges struct {
	mu           sync.Mutex // as a node's cells run side by side
	env          GaugeEnv
	links        map[topology.NodeID]*gauge
	bookings     [topology.MaxRegions]booking
	measurements atomic.Uint64
}

// NewGauges returns gauges that know nothing yet.
func NewGauges(env GaugeEnv) *Gauges {
	return &Gauges{env: env, links: make(map[topology.NodeID]*gauge)}
}

type gauge struct {
	rate        float64 // bytes a second, or zero if that is unknown or hopeless
	sampleBytes int
	measuredAt  time.Duration
	settled     bool          // another probe would do no better
	clearAt     time.Duration // when the loads that it was given should have crossed
	trialEnd    time.Duration
	deferred    bool  // the trial's next probe waits for a booking
	probe       probe // the last
}

type probe struct {
	nonce   uint64
	bytes   int
	sentAt  time.Duration
	trip    time.Duration // without padding
	toBeat  float64       // the rate so far, if it continues a trial
	awaited bool
}

// Judge says whether any of the routes can carry a load within a time, not counting
// latency. It does not change its mind for being asked again, as it must be after NotYet.
func (g *Gauges) Judge(routes []Route, bytes int, within time.Duration) Verdict {
	g.mu.Lock()
	defer g.mu.Unlock()
	if within <= 0 {
		return TooSlow
	}
	now, verdict := g.env.Now(), TooSlow
	for _, r := range routes {
		k := g.gauge(r.To, now)
		if verdict = max(verdict, k.judge(bytes, within, now)); verdict == InTime {
			if !k.fresh(now) {
				g.measure(r, bytes, now)
			}
			// A load goes by all of its routes, so all nodes must book the same.
			if shared(r, k) && !g.booked(routes[0], k.crossing(bytes), now) {
				return NotYet
			}
			return InTime
		}
	}
	for _, r := range routes {
		if k := g.links[r.To]; !k.settled || !k.informed(bytes, now) {
			g.measure(r, bytes, now)
		}
	}
	return verdict
}

// Fits reports whether any of the routes has been found to carry a load within a time, when free.
func (g *Gauges) Fits(routes []Route, bytes int, within time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(routes, func(r Route) bool {
		k := g.links[r.To]
		return k != nil && k.rate > 0 && k.crossing(bytes) <= within
	})
}

// Measurements counts the probes and bookings that have been answered, each of which may change a verdict.
func (g *Gauges) Measurements() uint64 { return g.measurements.Load() }

// Load notes that a load is being sent by all of the routes.
func (g *Gauges) Load(routes []Route, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.env.Now()
	for _, r := range routes {
		if r.Abroad {
			g.bookings[r.Region].granted = 0
		}
		if k := g.gauge(r.To, now); k.rate > 0 {
			k.clearAt = min(max(k.clearAt, now)+k.crossing(bytes), now+maxQueueTime)
		}
	}
}

func (g *Gauges) gauge(to topology.NodeID, now time.Duration) *gauge {
	k := g.links[to]
	if k == nil {
		k = new(gauge)
		g.links[to] = k
	}
	if p := &k.probe; p.awaited && now > k.trialEnd {
		p.awaited = false
		k.rate, k.sampleBytes, k.measuredAt, k.settled = p.toBeat, p.bytes, k.trialEnd, true
	}
	return k
}

func (k *gauge) fresh(now time.Duration) bool {
	return k.sampleBytes > 0 && now-k.measuredAt < trustTime
}

func (k *gauge) informed(bytes int, now time.Duration) bool {
	return k.fresh(now) && bytes <= leverage*k.sampleBytes
}

func (k *gauge) crossing(bytes int) time.Duration {
	return time.Duration(float64(bytes) / k.rate * float64(time.Second))
}

func (k *gauge) judge(bytes int, within, now time.Duration) Verdict {
	queue, informed := max(0, k.clearAt-now), k.informed(bytes, now)
	switch fits := k.rate > 0 && k.crossing(bytes) <= within; {
	case fits && informed && queue+k.crossing(bytes) <= within:
		return InTime
	case fits && bytes <= modestBytes && queue == 0:
		return InTime
	case !fits && informed && k.settled:
		return TooSlow
	}
	return NotYet
}

// measure sends a pair of probes, unless one is out. A probe that has to queue behind
// loads can raise the rate, but is no ground to lower it, so it never begins a trial.
func (g *Gauges) measure(r Route, loadBytes int, now time.Duration) {
	k := g.links[r.To]
	busy := now < k.clearAt
	if k.probe.awaited || busy && !k.fresh(now) {
		return
	}
	// The configured round trip bounds the bare one, lest a stall that holds up
	// both echoes should look like speed.
	p := probe{nonce: g.env.Random(), bytes: max(minProbeBytes, loadBytes/leverage+1), sentAt: now, awaited: true}
	p.trip = r.RTT + r.RTT/4 + 5*time.Millisecond
	if k.fresh(now) && (busy || k.deferred || now-k.measuredAt < trialGap) {
		p.toBeat, p.bytes = k.rate, max(p.bytes, min(2*k.sampleBytes, maxProbeBytes))
	}
	// The last may have been slow for having met other nodes' probes or loads.
	if p.toBeat > 0 && shared(r, k) {
		if k.deferred = !g.booked(r, k.crossing(p.bytes), now); k.deferred {
			return
		}
		g.bookings[r.Region].granted = 0
	}
	if k.deferred = false; p.toBeat == 0 || busy || k.settled || now-k.measuredAt >= trialGap {
		k.trialEnd = now + trialTime
	}
	k.trialEnd, k.probe = max(k.trialEnd, now+r.RTT+lastChance), p
	g.env.Send(r.To, &Probe{Nonce: p.nonce})
	g.env.Send(r.To, &Probe{Nonce: p.nonce, Padding: make([]byte, p.bytes)})
}

// Hear takes an echo and the time at which it arrived, even if it has been given up on.
func (g *Gauges) Hear(from topology.NodeID, m *Echo, at time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	k := g.links[from]
	if k == nil || m.Nonce != k.probe.nonce || k.probe.bytes == 0 {
		return
	}
	p := k.probe
	if !m.Padded {
		k.probe.trip = min(p.trip, at-p.sentAt)
		return
	}
	rate := float64(p.bytes) / max(at-p.sentAt-p.trip, resolution).Seconds()
	g.measurements.Add(1)
	k.rate, k.sampleBytes, k.measuredAt = max(rate, p.toBeat), p.bytes, at
	k.settled, k.probe = rate < 1.5*p.toBeat, probe{}
}
