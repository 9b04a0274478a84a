package host

import (
	"cmp"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/transport"
)

// defaultLostAfter outlasts a reboot, which is much cheaper than a rebuild.
const defaultLostAfter = time.Minute

func (h *Host) openDirectory() {
	h.directory = directory.New(directory.Config{
		Cluster: h.cfg.Cluster, Self: h.cfg.Self, Gateway: h.cfg.Store == nil,
		Saved: h.cfg.SavedDirectory, Save: h.cfg.SaveDirectory, LostAfter: cmp.Or(h.cfg.LostAfter, defaultLostAfter),
		Format: &h.format, Env: directoryEnv{h.env, h}, Logger: h.cfg.Logger,
	})
}

// Directory returns the host's view of the cluster's nodes.
func (h *Host) Directory() *directory.Directory { return h.directory }

func (h *Host) tickDirectory(now time.Duration) {
	for _, c := range h.cells {
		r := h.shards[c.Shard()].lastReport()
		if now < r.leaseEnd {
			h.directory.Claim(c.Shard(), r.members, r.membership, r.progress)
		}
		if r.learnerStalled {
			h.directory.Stalled(c.Shard(), r.members.Learner)
		}
		if r.silentWitness != 0 {
			h.directory.Silent(c.Shard(), r.silentWitness)
		}
	}
	h.directory.Tick()
	h.saveFormat()
	if err := h.directory.Outdated(); err != nil {
		h.env.Fail(err)
	}
}

// noteUnlistedSender heeds a letter from a region that the cluster's file lacks, which no cell would.
func (h *Host) noteUnlistedSender(message wire.Value) {
	if m, ok := message.(*relay.Envelope); ok && int(m.From) >= len(h.cfg.Cluster.Regions) {
		h.directory.HearOfRegions(m.Lineages.Membership)
	}
}

func (h *Host) placement(region topology.Region, shard topology.Shard) *directory.Placement {
	return h.directory.Record(region).Cell(shard)
}

// Placed reports whether the node knows which replicas it is to have, and has opened them. It is for an Exclusive task.
func (h *Host) Placed() bool {
	for shard := range topology.Shard(len(h.byShard)) {
		if h.byShard[shard].Load() == nil && h.directory.Plan(shard).Settled.Has(h.cfg.Self.ID) {
			return false
		}
	}
	return h.directory.Informed()
}

// directoryEnv presents a host to its directory.
type directoryEnv struct {
	Env
	host *Host
}

// Send uses one class for everything. A process that the other has not heard of
// can only be answered on the connection that it opened.
func (e directoryEnv) Send(to topology.NodeID, message wire.Value) {
	e.host.outbox.add(to, transport.Control, 0, message)
	if ping, ok := message.(*directory.Ping); ok && !ping.Answer {
		e.host.askTime(to) // in the same frame, as are the answers
	}
}

func (e directoryEnv) Submit(c *call.Call) {
	done := c.Done
	c.Done = func(c *call.Call) { e.Post(func() { done(c) }) }
	e.host.Submit(e.host.Prepare(c))
	e.host.Flush()
}

func (e directoryEnv) Replanned() { e.host.exclusively(e.replan) }

func (e directoryEnv) replan() {
	e.host.wakeAll()
	for shard := range topology.Shard(len(e.host.byShard)) {
		plan := e.host.directory.Plan(shard)
		if c := e.host.joinCell(shard, plan.Settled); c != nil {
			c.Group().Place(plan)
		}
	}
}
