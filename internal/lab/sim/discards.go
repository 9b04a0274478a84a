package sim

import (
	"log/slog"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// This file holds the nodes to one rule: a member gives up no final write that its sound disk
// has, however many others have it too. A lost write takes several more faults at just the
// right moment, so a run that waited for one would seldom fail.

// What a replica logs as it has switched to its leader's data, and as its cell gives up a member or itself.
const (
	dismissed = "an operator has declared a node lost"
	replaced  = "replaced the replica's data with a copy"
	forsaken  = "discarding the cell's data, as its region was declared lost"
)

// finals are the entries of a shard's lanes that some cell has applied while not in doubt: the
// last of each tenure. No log can replace those.
type finals [topology.MaxRegions][]lane.Point

func (f *finals) note(lanes *lane.State) {
	for id := range lanes.Logs {
		at, n := lanes.Logs[id].PointAt(lanes.Logs[id].Applied), len(f[id])
		switch {
		case n > 0 && !f[id][n-1].Before(at):
		case n > 0 && sameTenure(f[id][n-1], at):
			f[id][n-1] = at
		default:
			f[id] = append(f[id], at)
		}
	}
}

func sameTenure(p, q lane.Point) bool { return p.Epoch == q.Epoch && p.Term == q.Term }

// within returns the last of them that logs with some ends contain.
func (f *finals) within(ends laneEnds) (last laneEnds) {
	for id, end := range ends {
		for _, p := range f[id] {
			if sameTenure(p, end) {
				p.Position = min(p.Position, end.Position)
			}
			if !end.Before(p) {
				last[id] = p
			}
		}
	}
	return last
}

// noteDiscard acts on one of those events, given the attributes of its record.
func (p *process) noteDiscard(event string, attrs []slog.Attr) {
	switch shard := valueIn[topology.Shard](attrs); event {
	case replaced:
		p.checkSwitch(shard)
	case dismissed:
		p.custody.giveUp(shard, p.processes[valueIn[topology.NodeID](attrs)-1])
	case forsaken:
		p.custody.giveUp(shard, p.nodesIn(p.node.Region)...)
	}
}

func valueIn[T any](attrs []slog.Attr) (value T) {
	for _, attr := range attrs {
		if v, ok := attr.Value.Any().(T); ok {
			return v
		}
	}
	return value
}

// followLog takes from a replica's synced points what its log no longer has, and checks that step.
func (p *process) followLog(c *cell.Cell) {
	name, g := replicaName{p, c.Shard()}, c.Group()
	synced, applied := p.custody.synced[name], g.Checkpoint().Applied.Index
	if n := len(synced); n == 0 || synced[n-1].Index <= applied || g.Holds(synced[n-1]) {
		return
	}
	if g.Last().Index == 0 {
		p.checkLastCopy(c.Shard())
	}
	had := p.custody.stored(p, c.Shard())
	for n := len(synced); n > 0 && synced[n-1].Index > applied && !g.Holds(synced[n-1]); n = len(synced) {
		if synced[n-1].Index--; synced[n-1].Index <= applied || n > 1 && synced[n-1].Index <= synced[n-2].Index {
			synced = synced[:n-1]
		}
	}
	p.custody.synced[name] = synced
	p.checkKept(c, had, p.custody.ledger(cellName{p.node.Region, c.Shard()}).endsIn(g))
}

// endsIn returns how far the entries in a replica's log have the lanes.
func (l *ledger) endsIn(g *group.Group) (ends laneEnds) {
	for _, chapter := range l.terms {
		for _, commit := range chapter.commits {
			if g.Holds(commit.kept) {
				ends.raise(&commit.ends)
			}
		}
	}
	return ends
}

// checkSwitch checks the copy that a replica has just made durable. Its log is about to go.
func (p *process) checkSwitch(shard topology.Shard) {
	for _, c := range p.cells() {
		if c.Shard() == shard {
			p.checkKept(c, p.custody.stored(p, shard), laneEnds{})
		}
	}
}

// checkKept fails if a replica had a final write that is neither in its data nor in what is left of its log.
func (p *process) checkKept(c *cell.Cell, had, logged laneEnds) {
	if p.watch.stopped || c.Group().Retired() || p.custody.givenUp[replicaName{p, c.Shard()}] {
		return
	}
	lanes, damage := c.Lanes(), c.Status().Damage
	for id, write := range p.custody.finalsOf(c.Shard()).within(had) {
		if write != (lane.Point{}) && (damage != "" || !lanes.Logs[id].Holds(write) && logged[id].Before(write)) {
			p.failf("a replica gave up a write\n  %s had %v in lane %d of shard %d, and has %v %s", p.node.Name, write, id, c.Shard(), lanes.Logs[id].Last(), damage)
		}
	}
}

// checkLastCopy fails if a replica that has left its cell, or was emptied by an order,
// was the last holder of a write.
func (p *process) checkLastCopy(shard topology.Shard) {
	if p.custody.givenUp[replicaName{p, shard}] {
		return
	}
	held, left := p.custody.stored(p, shard), p.heldBy(others(p.nodes(), p), shard)
	for id, write := range p.committedTwice(shard, 0) {
		if left[id].Before(write) && !held[id].Before(write) {
			p.failf("a replica discarded the last copy of a write\n  %s had %v in lane %d", p.node.Name, write, id)
		}
	}
}

// heldBy returns how far some nodes have a shard's lanes just now. The nemesis may count too few
// holders, and only be the gentler for it. A check must count every one.
func (w *world) heldBy(nodes []*process, shard topology.Shard) (ends laneEnds) {
	for _, p := range nodes {
		if w.custody.givenUp[replicaName{p, shard}] {
			continue
		}
		ends.raise(new(w.custody.stored(p, shard)))
		for _, c := range p.cells() { // no sync shows what a disk holds if it has just been changed
			if c.Shard() == shard && p.sound(c) {
				ends.raise(new(w.custody.ledger(cellName{p.node.Region, shard}).endsAt(c.Group().Last())))
			}
		}
	}
	return ends
}
