package host

import (
	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/router"
	"github.com/homestead-db/homestead/internal/transport"
)

func (h *Host) openShards() {
	if h.cfg.Limits.Budget == nil {
		h.cfg.Limits.Budget = budget.For(0)
	}
	h.shards = make([]shard, h.cfg.Cluster.MaxShards())
	h.router = router.New(h.cfg.Cluster, h.cfg.Self, h.cfg.Limits.Budget, h.env.Now(), func(id topology.Shard) router.Env { return routerEnv{&h.shards[id]} })
	for id := range topology.Shard(len(h.shards)) {
		h.shards[id].init(h, id)
	}
}

// openCells starts a replica of each cell that the node is placed in or has data for.
func (h *Host) openCells() error {
	if !h.hasDisk() || !h.founded() {
		return nil
	}
	h.cfg.Marks.Bind(uint64(h.founding.ID()))
	for shard := range topology.Shard(h.cfg.Cluster.MaxShards()) {
		if err := h.openCell(shard, h.directory.Plan(shard).Settled); err != nil {
			return err
		}
	}
	return nil
}

// openCell starts the node's replica of a shard, if it has saved one or is among
// the members.
func (h *Host) openCell(shard topology.Shard, members group.Members) error {
	if h.shards[shard].cell != nil {
		return nil
	}
	data := &h.log.shards[shard]
	if data.checkpoint == nil && !members.Has(h.cfg.Self.ID) {
		h.log.forget(shard)
		return nil
	}
	c, err := cell.New(cell.Config{
		Cluster: h.cfg.Cluster, Self: h.cfg.Self, Shard: shard, Members: members,
		Store: data.store, Checkpoint: data.checkpoint, Log: data.log,
		Marks: h.cfg.Marks, Format: &h.format, Limits: &h.cfg.Limits, Clock: h.clock, Stages: &h.stages, Account: h.leads.Open(),
		Env: cellEnv{h.env, &h.shards[shard]}, Logger: h.cfg.Logger,
	})
	if err != nil {
		return err
	}
	c.Group().Place(h.directory.Plan(shard))
	h.cells = append(h.cells, c)
	h.byShard[shard].Store(c)
	s := &h.shards[shard]
	s.cell, s.left.idle = c, false
	s.stir()
	return nil
}

// handleWithoutCell takes a message for a replica that the node lacks. A member's word that this
// node is one too makes it.
func (h *Host) handleWithoutCell(e Event) {
	if h.directory.Opening { // so it cannot say that it has none
		return
	}
	var members group.Members
	switch m := e.message.(type) {
	case *group.Heartbeat:
		members = m.Members
	case *group.RejoinRequest:
		members = m.Members
	default:
		return
	}
	h.exclusively(func() {
		if h.joinCell(e.shard, members) != nil {
			h.shards[e.shard].post(e)
		} else if m, ok := e.message.(*group.RejoinRequest); ok {
			h.outbox.add(e.from, transport.Control, e.shard, m.Answer())
		}
	})
}

// joinCell returns the node's replica of a shard, which it starts if it has none
// and is among the members.
func (h *Host) joinCell(shard topology.Shard, members group.Members) *cell.Cell {
	if h.byShard[shard].Load() == nil && h.hasDisk() && members.Has(h.cfg.Self.ID) {
		if err := h.openCell(shard, members); err != nil {
			h.env.Fail(err)
		}
	}
	return h.byShard[shard].Load()
}
