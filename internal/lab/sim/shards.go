package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/cell"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/outbox"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// makeRoom sizes a process as a real one does.
func (l *life) makeRoom() *topology.Cluster {
	file, room := cmp.Or(l.file, l.cluster), l.nextRoom
	if l.folder != nil && l.splits > 0 {
		room = max(room, directory.SavedRoom(file, l.folder.directory))
	}
	l.shape, l.nextRoom = file.WithRoom(room), 0
	return l.shape
}

func (p *process) restartWithRoom(splits int) {
	p.nextRoom = splits
	p.kill(p)()
}

// lacksRoom starts a process again if its log has shown that it needs more.
func (l *life) lacksRoom(err error) bool {
	needed, lacks := errors.AsType[host.NeedsRoom](err)
	if !lacks {
		return false
	}
	l.cover("a log has shards that the saved directory lacks")
	if l.life != l {
		l.nextRoom = int(needed)
		l.start()
	} else {
		l.after(0, func() { l.restartWithRoom(int(needed)) })
	}
	return true
}

func (l *life) watchRoom() {
	if l.shape.Room == l.splits {
		return
	}
	l.after(50*millisecond, func() {
		if needed := l.host.Directory().RoomNeeded(); needed > l.shape.Room {
			l.restartWithRoom(needed)
		} else {
			l.watchRoom()
		}
	})
}

func (p *process) shardOf(slot topology.Slot) topology.Shard {
	if p.life == nil {
		return p.cluster.ShardOf(slot)
	}
	return p.life.shape.ShardOf(slot)
}

// awaitsParent reports whether a shard is for a mover to start, and not for an operator.
func (w *world) awaitsParent(shard topology.Shard) bool {
	begun := func(c *cell.Cell) bool { return c.Relay().Splits.Own().To(shard).Phase >= split.Begun }
	return w.cluster.SplitOf(shard) > 0 && !slices.ContainsFunc(w.nodes(), func(p *process) bool { return slices.ContainsFunc(p.cells(), begun) })
}

// unsplit says what shows that the shards have yet to be doubled as often as the layout says.
func (w *world) unsplit() string {
	for _, p := range w.amongMembers(w.processes) {
		if p.life == nil {
			continue
		} else if s := p.life.host.Directory().Shards(); s.Shards < w.cluster.Shards<<w.splits || len(s.Stages) > 0 {
			var events outbox.Status
			for _, p := range w.memberNodes() {
				for _, c := range p.cells() {
					events.Add(c.Relay().Status())
				}
			}
			return fmt.Sprintf("the shards have not been split\n  %s has %+v; %s", p.node.Name, s, events.SplitTrouble)
		}
	}
	return ""
}

// double is an operator who doubles the shards, whatever else is going on.
func (w *world) double() {
	for _, p := range w.processes {
		if p.life != nil {
			w.shards = max(w.shards, p.life.shape.ShardCount())
		}
	}
	if w.unsplit() == "" && w.shards == w.cluster.Shards<<w.splits {
		w.cover("the shards were split")
		return
	}
	w.after(w.between(0, 200*millisecond), w.double)
	via := pick(w.random, w.memberNodes()...)
	if via.silent() {
		return
	}
	l := via.life
	next := min(l.shape.Splits()+1, w.splits)
	cramped := slices.DeleteFunc(w.memberNodes(), func(p *process) bool { return p.silent() || p.life.shape.Room >= next })
	if l.host.Directory().CheckSplit(next) != nil {
		return
	} else if len(cramped) > 0 {
		pick(w.random, cramped...).restartWithRoom(next)
	} else {
		l.do(func() { l.Post(func() { l.host.Directory().Split(next, func(error) {}) }) })
	}
}

// unswept says which replica still has a key of the slots that its shard has given away.
func (w *world) unswept() string {
	for _, p := range w.memberNodes() {
		for _, c := range p.cells() {
			data, _ := c.Snapshot()
			effects, _, _ := data.Chunk(nil, 1<<30)
			data.Close()
			for put := range store.Writes(effects) {
				if p.shardOf(put.Slot) != c.Shard() && put.Space != store.Outcomes && !strings.HasPrefix(string(put.Key), store.TombstonePrefix+"homestead:purge:") && !c.Group().Retired() {
					return fmt.Sprintf("a shard has kept what it gave away\n  %s has %q in shard %d", p.node.Name, put.Key, c.Shard())
				}
			}
		}
	}
	return ""
}

// splitSteps are what movers log, at any of which faults may begin.
var splitSteps = []string{
	"", "a new shard is copying", "a new shard is catching up", "closing the slots that go to a new shard",
	"a new shard is switching", "a new shard is serving", "a new shard is cleaning up",
}

// drawSplitting returns clients and passing faults, amid which the shards double. A region may have been added or removed first.
func drawSplitting(random *rand.Rand, l *layout) func(*world) {
	l.shards, l.splits = min(l.shards, 3), pick(random, 1, 1, 1, 2)
	l.limits.RelayBytes = pick(random, 0, 256<<10)
	resizes := l.regions > 3 && random.IntN(6) == 0
	if resizes {
		l.added = random.IntN(2)
	}
	trap, trapping, step := pick(random, traps...), pick(random, 0, 0, 0.2, 0.5), pick(random, splitSteps...)
	return func(w *world) {
		w.await(recoveryTime, func() string { return w.unready(w.memberNodes()) })
		if resizes {
			w.await(3*recoveryTime, w.resize(w.drawOrders()...).unfinished)
		}
		clients := w.startWorkload(pick(random, 400*millisecond, second), pick(random, 0.02, 0.15))
		n := w.newNemesis()
		w.run(w.between(0, 2*second))
		w.double()
		w.runUntil(recoveryTime, func() bool { return step == "" || w.coverage[step] > 0 })
		undrain := n.torment(w.between(5*second, 15*second), trap, trapping)
		w.run(w.between(0, 6*second))
		clients.stopped = true
		undrain()
		w.await(3*recoveryTime, w.unsplit)
		w.await(recoveryTime, w.unswept)
	}
}
