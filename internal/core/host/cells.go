package host

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/transport"
)

// openCell starts the node's replica of a shard, if it has saved one or is among
// the members.
func (h *Host) openCell(shard topology.Shard, members group.Members) error {
	data, err := h.log.shard(shard)
	if err != nil {
		return fmt.Errorf("opening shard %d: %w", shard, err)
	}
	if data.checkpoint == nil && !members.Has(h.cfg.Self.ID) {
		h.log.forget(shard)
		return nil
	}
	c, err := cell.New(cell.Config{
		Cluster: h.cfg.Cluster, Self: h.cfg.Self, Shard: shard, Members: members,
		Store: data.store, Checkpoint: data.checkpoint, Log: data.log,
		Marks: h.cfg.Marks, Format: &h.format, Limits: &h.cfg.Limits, Clock: h.clock, Env: cellEnv{h.env, h, shard}, Logger: h.cfg.Logger,
	})
	if err != nil {
		return err
	}
	c.Group().Place(h.directory.Plan(shard))
	h.cells = append(h.cells, c)
	h.byShard[shard].Store(c)
	return nil
}

// cellFor returns the replica that a message is for. A member's word that this
// node is one too makes it.
func (h *Host) cellFor(shard topology.Shard, message wire.Value) *cell.Cell {
	switch m := message.(type) {
	case *group.Heartbeat:
		return h.joinCell(shard, m.Members)
	case *group.Hello:
		return h.joinCell(shard, m.Members)
	}
	return h.byShard[shard].Load()
}

// joinCell returns the node's replica of a shard, which it starts if it has none
// and is among the members.
func (h *Host) joinCell(shard topology.Shard, members group.Members) *cell.Cell {
	if h.byShard[shard].Load() == nil && h.cfg.Store != nil && members.Has(h.cfg.Self.ID) {
		if err := h.openCell(shard, members); err != nil {
			h.env.Fail(err)
		}
	}
	return h.byShard[shard].Load()
}

// cellEnv presents a host to one of its cells.
type cellEnv struct {
	Env
	host  *Host
	shard topology.Shard
}

func (e cellEnv) Send(to topology.NodeID, message wire.Value) {
	e.host.outbox.post(to, e.shard, message)
}

// workTime bounds each part of a turn that serves calls.
const workTime = time.Millisecond

func (e cellEnv) TurnEnd() time.Duration { return e.Now() + workTime }

func (e cellEnv) Gauges() *flow.Gauges { return e.host.outbox.gauges }

func (e cellEnv) SendBulk(to topology.NodeID, message wire.Value) {
	e.host.outbox.add(to, transport.Bulk, e.shard, message)
}

func (e cellEnv) AfterSync(done func()) { e.host.log.afterSync(done) }
func (e cellEnv) DiskStalled() bool     { return e.host.log.stalled() }

func (e cellEnv) Placement(region topology.Region) []topology.NodeID {
	return e.host.placement(region, e.shard).Holders()
}

func (e cellEnv) Lookup(id topology.NodeID) (topology.Node, bool) { return e.host.directory.Lookup(id) }

func (e cellEnv) SettledVersion(region topology.Region) group.Rank {
	return e.host.placement(region, e.shard).Settled.Rank()
}

func (e cellEnv) PlanNumber(region topology.Region) uint64 {
	return e.host.directory.Record(region).Version
}

func (e cellEnv) Announce(a *cell.Announcement) {
	for _, member := range a.Members {
		routerEnv{e.host, e.shard}.Send(member, a)
	}
}

// routerEnv presents a host to one shard of its router.
type routerEnv struct {
	host  *Host
	shard topology.Shard
}

func (e routerEnv) Now() time.Duration     { return e.host.env.Now() }
func (e routerEnv) TurnEnd() time.Duration { return e.Now() + workTime }
func (e routerEnv) Random() uint64         { return e.host.env.Random() }
func (e routerEnv) Done(c *call.Call)      { c.Done(c) }

func (e routerEnv) Replica() router.Replica {
	if c := e.host.byShard[e.shard].Load(); c != nil {
		return c
	}
	return nil
}

func (e routerEnv) Placement(region topology.Region) []topology.NodeID {
	return e.host.placement(region, e.shard).Holders()
}

func (e routerEnv) Send(to topology.NodeID, message wire.Value) {
	if to == e.host.cfg.Self.ID {
		e.host.outbox.loopBack(Event{from: to, shard: e.shard, message: message})
	} else {
		e.host.outbox.add(to, transport.Calls, e.shard, message)
	}
}
