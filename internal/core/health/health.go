// Package health measures how well a node could lead a cell, in a way that is the same
// whether or not it does. Members compare their measures: see Fitness.
//
// A Monitor is a state machine without goroutines.
package health

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/latency"
)

// Env is what a monitor needs from its host.
type Env interface {
	// Probe asks a node for any answer, which the host passes to Heard.
	Probe(node topology.NodeID)
	// Witnesses returns a few nodes of a region, the same ones each time.
	Witnesses(region topology.Region) []topology.NodeID
	// StoreLatency reads the gauge of the store's disk.
	StoreLatency() latency.Reading
	// ProcessorTime returns how much the process has used, on all processors.
	ProcessorTime() time.Duration
	// Processors returns how many it may use at once.
	Processors() int
	// Supply returns the latest measure.
	Supply() Supply
}

// A Monitor watches a node's delays, and its routes to the other regions.
type Monitor struct {
	env      Env
	delays   delays
	supplies supplies
	scout    scout
}

// New returns the monitor of a node in some region.
func New(cluster *topology.Cluster, self topology.Region, env Env) *Monitor {
	m := &Monitor{env: env, scout: scout{env: env}}
	for _, region := range cluster.ByDistance(self)[1:] {
		m.scout.routes = append(m.scout.routes, route{region: region, rtt: cluster.RTT[self][region]})
	}
	return m
}

// Tick acts on the passing of time. It wants a call every 50 ms at least.
func (m *Monitor) Tick(now time.Duration) {
	m.delays.store = m.env.StoreLatency()
	m.delays.use(m.env.ProcessorTime())
	if m.delays.tick(now) {
		m.supplies.note(m.env.Supply(), m.delays.processors(), m.env.Processors(), m.delays.starved[0] > clearStarvation)
	}
	m.scout.tick(now)
}

// Fitness returns the node's present measures.
func (m *Monitor) Fitness(now time.Duration) Fitness {
	least, most := m.delays.bounds()
	f := Fitness{Delay: least.whole, IdleDelay: least.idle, PeakDelay: most, Busy: m.delays.busy()}
	f.Starvation, f.Processors = min(m.delays.starved[0], m.delays.starved[1]), m.supplies.load
	f.Reached, f.Reachable = m.scout.count(now)
	return f
}
