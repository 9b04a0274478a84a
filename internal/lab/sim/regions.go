package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// fileFounders gives the founding regions' processes a file without the others.
func (w *world) fileFounders() {
	founded := w.layout
	founded.regions, founded.added = w.regions-w.added, 0
	w.members = membership.Founding(w.cluster).Homes()
	for _, p := range w.amongMembers(w.processes) {
		if w.added > 0 {
			p.file = founded.describe()
		}
	}
}

func (w *world) amongMembers(processes []*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return !w.members.Has(p.node.Region) })
}

func (w *world) memberNodes() []*process { return w.amongMembers(w.nodes()) }

// A resizing is an operator who adds and removes regions, whatever else is going on.
type resizing struct {
	*world
	orders []directory.Order
	// hasty has each order given as soon as the last is stored, which may abandon a region that is being added.
	hasty bool
	given []directory.Order // and not yet carried out
}

func (w *world) resize(orders ...directory.Order) *resizing {
	r := &resizing{world: w, orders: orders}
	w.after(0, r.step)
	return r
}

func (r *resizing) unfinished() string {
	if left := slices.Concat(r.given, r.orders); len(left) > 0 {
		return fmt.Sprintf("a region has not been added or removed\n  %+v", left)
	}
	return ""
}

func (r *resizing) step() {
	if r.unfinished() == "" {
		return
	}
	r.after(r.between(0, 300*millisecond), r.step)
	via := pick(r.random, r.memberNodes()...)
	if via.silent() {
		return
	}
	r.follow(via.life.host.Directory().Membership())
	if len(r.orders) == 0 || len(r.given) > 0 && !r.hasty {
		return
	}
	o, l := r.orders[0], via.life
	outdated := slices.DeleteFunc(slices.Clone(r.nodes()), func(p *process) bool { return p.file == nil })
	if r.cluster.WasAdded(o.Region) && len(outdated) > 0 {
		p := pick(r.random, outdated...)
		if p.file = nil; p.life != nil {
			r.kill(p)()
		}
		return
	}
	if !o.Add {
		r.members = r.members.Without(o.Region)
	}
	l.do(func() { l.Post(func() { l.host.Directory().Give(o, func(error) {}) }) })
}

func (r *resizing) follow(m membership.Membership) {
	if len(r.orders) > 0 {
		if o := r.orders[0]; m.Reached(membership.Draining).Has(o.Region) || o.Add && m.Lanes().Has(o.Region) {
			r.tracef(nil, "operator: %+v is stored", o)
			r.orders, r.given = r.orders[1:], append(r.given, o)
		}
	}
	r.given = slices.DeleteFunc(r.given, func(o directory.Order) bool {
		switch stage := m.Stage(o.Region); {
		case stage == membership.Removed:
			r.cover("a region was removed")
			r.members, r.removed = r.members.Without(o.Region), r.removed.With(o.Region)
		case stage == membership.Member && o.Add:
			r.cover("a region was added")
			if next := slices.Concat(r.given, r.orders[:min(1, len(r.orders))]); !slices.Contains(next, directory.Order{Region: o.Region}) {
				r.members = r.members.With(o.Region)
			}
		default:
			return false
		}
		r.tracef(nil, "operator: %+v is done", o)
		return true
	})
}

// drawOrders adds every region that the founding left out, and removes some of any kind.
func (w *world) drawOrders() (orders []directory.Order) {
	staying, next := slices.Collect(w.members.All), topology.Region(w.regions-w.added)
	for {
		switch i := w.random.IntN(len(staying)); {
		case len(staying) > membership.FewestRegions && (w.chance(0.6) || w.added+len(orders) == 0):
			orders = append(orders, directory.Order{Region: staying[i]})
			staying = slices.Delete(staying, i, i+1)
		case int(next) < w.regions:
			orders, staying, next = append(orders, directory.Order{Region: next, Add: true}), append(staying, next), next+1
		default:
			return orders
		}
	}
}

// drawResizing returns clients and passing faults, amid which regions come and go. Those that were removed keep running, on any disks.
func drawResizing(random *rand.Rand, l *layout) func(*world) {
	l.regions = pick(random, 3, 4, 4, 4, 5, 5)
	l.added = max(pick(random, 0, 1, l.regions-3), 4-l.regions)
	l.shards = min(l.shards, 5)
	trap, trapping := pick(random, traps...), pick(random, 0, 0, 0.2, 0.5)
	return func(w *world) {
		w.await(recoveryTime, func() string { return w.unready(w.memberNodes()) })
		clients := w.startWorkload(pick(random, 400*millisecond, second), pick(random, 0.02, 0.15))
		n, r := w.newNemesis(), &resizing{world: w, orders: w.drawOrders(), hasty: w.chance(0.3)}
		w.run(w.between(0, 3*second))
		w.after(w.between(0, 2*second), func() {
			if first := r.orders[0]; !first.Add && w.chance(0.5) { // for as long as any fault lasts
				pick(random, slices.Concat(absences, losses)...)(n, w.nodesIn(first.Region)...)
			}
			r.step()
		})
		undrain := n.torment(w.between(5*second, 25*second), trap, trapping)
		w.run(w.between(0, 2*second))
		clients.stopped = true
		w.await(3*recoveryTime, r.unfinished)
		undrain()
	}
}

const darkResizeEvery = 9

// drawDarkAddition returns an addition at some stage of which an old region dies. That returns only once its users have been served elsewhere.
func drawDarkAddition(random *rand.Rand, l *layout) func(*world) {
	l.regions, l.added, l.shards = pick(random, 4, 4, 5), 1, min(l.shards, 5)
	return func(w *world) {
		w.await(recoveryTime, func() string { return w.unready(w.memberNodes()) })
		old := w.regions - 1
		r, stages := w.resize(directory.Order{Region: topology.Region(old), Add: true}), random.IntN(1+2*w.shards)
		w.runUntil(3*recoveryTime, func() bool {
			return len(r.orders) == 0 && w.coverage["a region has reached its next stage"] >= stages
		})
		w.run(w.between(0, pick(random, 100*millisecond, second)))
		dark := topology.Region(random.IntN(old))
		restart := pick(random, w.kill, w.reboot, w.pause)(w.nodesIn(dark)...)
		var write *request
		w.await(recoveryTime, func() string {
			if write != nil && write.Outcome == history.OK {
				return ""
			} else if write == nil || write.Outcome != "" {
				op := history.Op{Kind: history.Write, Partition: w.homed(dark, "probe"), ID: w.nextWrite()}
				write = w.send(w.gateway((dark+1)%topology.Region(old)), &request{Op: op})
			}
			return "a dark region's users cannot write"
		})
		restart()
		w.await(3*recoveryTime, r.unfinished)
	}
}
