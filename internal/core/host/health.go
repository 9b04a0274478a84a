package host

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

// healthEnv presents a host to its monitor. Asking the time serves as a probe.
type healthEnv struct{ *Host }

func (e healthEnv) Probe(node topology.NodeID) { e.askTime(node) }

// Witnesses are the holders of one shard, which differs from node to node.
func (e healthEnv) Witnesses(region topology.Region) []topology.NodeID {
	return e.placement(region, topology.Shard(int(e.cfg.Self.ID)%len(e.byShard))).Holders()
}

func (e healthEnv) StoreLatency() latency.Reading { return e.cfg.Store.Latency() }

func (e healthEnv) ProcessorTime() time.Duration { return e.env.ProcessorTime() }

func (e healthEnv) Processors() int { return max(e.cfg.Processors, 1) }

func (h *Host) noteAnswer(from topology.NodeID) {
	if node, known := h.directory.Lookup(from); known {
		h.health.Heard(from, node.Region, h.env.Now())
	}
}

func (e cellEnv) Fitness() group.Fitness { return e.orders.fitness }

func (h *Host) fitness(now time.Duration) group.Fitness {
	f := h.health.Fitness(now)
	f.Strained = h.Strain() > call.MaxStrain/4
	if f.Busy = f.Busy || f.Strained; h.clock.Restless() {
		// Calls wait for leases that keep being voided.
		f.Delay, f.IdleDelay, f.PeakDelay = f.Delay+time.Second, f.IdleDelay+time.Second, f.PeakDelay+time.Second
	}
	return f
}

// Strain says how short of processors the process is. Any goroutine may call it.
func (h *Host) Strain() call.Strain { return h.strain.Level() }

func (e cellEnv) Scout() { e.scouts = true }
