package host

import (
	"slices"
	"sync"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/health"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

// healthEnv presents a host to its monitor. Asking the time serves as a probe.
type healthEnv struct{ *Host }

func (e healthEnv) Probe(node topology.NodeID) { e.askTime(node) }

// Witnesses are the holders of one shard, which differs from node to node.
func (e healthEnv) Witnesses(region topology.Region) []topology.NodeID {
	return e.Holders(region, topology.Shard(int(e.cfg.Self.ID)%e.cfg.Cluster.Shards))
}

func (e healthEnv) StoreLatency() latency.Reading { return e.cfg.Store.Latency() }

func (e healthEnv) ProcessorTime() time.Duration { return e.env.ProcessorTime() }

func (e healthEnv) Supply() health.Supply {
	s := e.env.Supply()
	s.Strained = s.Strained || e.Strain() > call.MaxStrain/2
	s.Flights = e.leads.Flights()
	return s
}

func (e healthEnv) Processors() int { return max(e.cfg.Processors, 1) }

func (h *Host) noteAnswer(from topology.NodeID) {
	if node, known := h.directory.Lookup(from); known {
		h.health.Heard(from, node.Region, h.env.Now())
	}
}

func (e cellEnv) Fitness() health.Fitness { return e.orders.fitness }

func (h *Host) fitness(now time.Duration) health.Fitness {
	f := h.health.Fitness(now)
	f.Strained = h.Strain() > call.MaxStrain/4
	if f.Busy = f.Busy || f.Strained; h.clock.Restless() {
		// Calls wait for leases that keep being voided.
		f.Delay, f.IdleDelay, f.PeakDelay = f.Delay+time.Second, f.IdleDelay+time.Second, f.PeakDelay+time.Second
	}
	return f
}

// vitals are what the host and its other parts tell each other of the node's health.
type vitals struct {
	mu      sync.Mutex
	fitness health.Fitness
	strains [MaxParts]call.Strain
	waits   [MaxParts]time.Duration
	// late is the most that a part's turn has been since the host's last, and lateAt the last
	// turn to have reported a wait, which no part counts again.
	late, lateAt time.Duration
}

// exchange notes how late a part's turn is, and gives it the fitness.
func (v *vitals) exchange(p *Part, now time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p.fitness = v.fitness; p.dueAt != 0 {
		v.late = max(v.late, now-max(p.dueAt, v.lateAt))
		v.gauge(p, now)
	}
}

func (v *vitals) gauge(p *Part, now time.Duration) {
	p.strain.Turned(max(now-p.dueAt, 0), now)
	v.read(p)
}

func (v *vitals) read(p *Part) {
	v.strains[p.number], v.waits[p.number] = p.strain.Level(), p.strain.Wait()
}

// swap has two parts exchange their gauges and readings. How late the first is by now still counts for its old gauge.
func (v *vitals) swap(from, to *Part, now time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if from.dueAt != 0 && now > from.dueAt {
		v.gauge(from, now)
	}
	from.strain, to.strain = to.strain, from.strain
	v.read(from)
	v.read(to)
}

func (v *vitals) longestWait() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.Max(v.waits[:])
}

// forget is for a part that wants no more turns.
func (v *vitals) forget(p *Part) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.strains[p.number], v.waits[p.number] = 0, 0
}

// noteLateness tells the monitor how long an event might have waited, for this turn or for another part's.
func (h *Host) noteLateness(now time.Duration) {
	v := &h.vitals
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.first.dueAt != 0 {
		late := max(now-h.first.dueAt, v.late)
		if v.late = 0; late > turnTime {
			v.lateAt = now
		}
		if late > turnTime || now-v.lateAt > tickInterval { // or else it only finishes a late turn's work, and is no sign of health
			h.health.Turned(late)
		}
		v.gauge(h.first, now)
		if most := slices.Max(v.strains[:len(h.parts)]); most != h.Strain() {
			h.strain.Store(int64(most))
		}
	}
}

func (h *Host) shareFitness(now time.Duration) {
	h.first.fitness = h.fitness(now)
	h.vitals.mu.Lock()
	defer h.vitals.mu.Unlock()
	h.vitals.fitness = h.first.fitness
}

// Strain says how short of processors the process is. Any goroutine may call it.
func (h *Host) Strain() call.Strain { return call.Strain(h.strain.Load()) }

func (e cellEnv) Scout() { e.scouts = true }
