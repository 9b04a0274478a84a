package sim

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// reclaimEverySecond frees what has been deleted from a node's store, as package node does.
func (l *life) reclaimEverySecond(s *store.Store) {
	s.SetSalts(l.salts.Uint32)
	if s.Tier() == nil {
		l.openBucket(s)
	}
	l.after(second, func() {
		l.do(func() {
			if l.frozen.shut == 0 {
				s.TendMemory()
				if err := s.Reclaim(context.Background(), func() int64 { return math.MaxInt64 }); err != nil {
					l.Fail(err)
				}
				s.Scrub()
				l.moveFiles(s)
			}
			l.reclaimEverySecond(s)
		})
	})
}

// spoil damages something in nodes' stores, which they find only when they read it. Some
// are restarted, and some are soon scrubbed by an operator.
func (n *nemesis) spoil(nodes ...*process) (end func()) {
	if n.realFiles || !n.mayDamage(nodes...) {
		return nil
	}
	if !n.mayLose(nodes...) {
		n.cover("a loss was called off")
		return nil
	}
	n.tracef(nil, "%s", describe("spoil the stores of", nodes))
	for _, p := range nodes {
		n.recallVouch(p.node.Region)
		if p.model().store.Spoil(n.random.Uint64()) {
			n.spoiling, p.folder.spoiled = true, true
			n.custody.forget(p)
			n.after(n.between(0, pick(n.random, 0, 3*second, 20*second)), p.scrub)
		}
	}
	if n.chance(0.3) {
		return n.halt(nodes...)
	}
	return func() {}
}

// inheritDamage notes that a replica may have been rebuilt from a spoiled one, for want of any other.
func (p *process) inheritDamage() {
	if p.spoiling && !p.folder.spoiled && slices.ContainsFunc(p.cells(), damaged) {
		p.folder.spoiled = true
		p.after(second, p.scrub)
	}
}

// damaged reads all of a replica's data, whose store notes any damage.
func damaged(c *cell.Cell) bool {
	snapshot, _ := c.Snapshot()
	defer snapshot.Close()
	_, err := snapshot.Digest()
	return errors.Is(err, store.ErrDamaged)
}

func (p *process) model() *model { return p.folder.disk.(*model) }

// scrub has a node read all its data, as HS.ADMIN DIGEST does, until its disk is sound again.
func (p *process) scrub() {
	known := false
	for _, c := range p.cells() {
		known = damaged(c) || c.Status().Damage != "" || known
	}
	if p.folder.spoiled = p.folder.spoiled && (known || !p.readable(p.model().store.Reopen())); p.folder.spoiled {
		p.after(second, p.scrub)
	}
}

// readable reports whether all of a store that is not in use can be read, and it remembers no damage.
func (w *world) readable(s *store.Store) bool {
	for shard := range topology.Shard(w.shards) {
		if data, _, err := s.Shard(w.cluster.SlotsOf(shard)); err != nil || data.Lost() || data.Damage() != nil || !digestible(data) {
			return false
		}
	}
	return true
}

// digestible reports whether both banks of a shard can be read.
func digestible(data *store.Bank) bool {
	for _, bank := range []*store.Bank{data, data.Spare()} {
		snapshot := bank.Snapshot()
		_, err := snapshot.Digest()
		if snapshot.Close(); err != nil {
			return false
		}
	}
	return true
}

// sound reports whether a running replica's data has no damage, known or not. Its folder stays
// spoiled until the next scrub, and for another shard's sake, so this reads a copy of the disk.
// A shard that could not be opened is sound again as soon as it has saved a copy.
func (p *process) sound(c *cell.Cell) bool {
	if !p.folder.spoiled {
		return true
	}
	data, checkpoint, err := p.model().store.Reopen().Shard(p.cluster.SlotsOf(c.Shard()))
	return c.Status().Damage == "" && err == nil && (!data.Lost() || checkpoint != nil) && digestible(data)
}
