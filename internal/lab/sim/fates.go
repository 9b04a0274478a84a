package sim

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A fate is a fault that can befall any nodes. It returns nil if it is not allowed now.
type fate func(n *nemesis, nodes ...*process) (end func())

var (
	// absences keep nodes from answering, and leave their disks alone.
	absences = []fate{(*nemesis).kill, (*nemesis).reboot, (*nemesis).pause, (*nemesis).unplug}
	losses   = []fate{(*nemesis).empty, (*nemesis).empty, (*nemesis).age, (*nemesis).age, (*nemesis).damage}
)

func (n *nemesis) unplug(nodes ...*process) func() {
	return n.cut(nodes, bothWays, others(n.processes, nodes...))
}

func (n *nemesis) empty(nodes ...*process) func() { return n.lose(n.wipe, nodes) }

func (n *nemesis) damage(nodes ...*process) func() {
	if !n.mayDamage(nodes...) {
		return n.empty(nodes...)
	}
	return n.lose(n.tear, nodes)
}

// age puts back one of the backups, most often the latest.
func (n *nemesis) age(nodes ...*process) func() {
	return n.lose(pick(n.random, n.backups[len(n.backups)-1], pick(n.random, n.backups...)), nodes)
}

// lose takes data from nodes' disks, under their running machines or during a reboot.
func (n *nemesis) lose(how func(...*process) func(), nodes []*process) (restart func()) {
	if !n.mayLose(nodes...) {
		n.cover("a loss was called off")
		return nil
	}
	for _, p := range nodes {
		n.recallVouch(p.node.Region)
	}
	if n.chance(0.5) {
		return all(n.reboot(nodes...), how(nodes...))
	}
	return how(nodes...)
}

// all returns what ends several faults.
func all(ends ...func()) (end func()) {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// hide makes nodes absent, often for longer than the others wait for them.
func (n *nemesis) hide(nodes ...*process) {
	end := pick(n.random, absences...)(n, nodes...)
	if n.chance(0.25) {
		n.exiles = append(n.exiles, end)
	} else {
		n.after(pick(n.random, n.between(0, 2*second), n.between(3*second, 3500*millisecond), n.between(3*second, 8*second)), end)
	}
}

// destroy takes data from nodes, most of which soon return. Those that hold the last
// copy of a write are hidden instead.
func (n *nemesis) destroy(nodes ...*process) {
	if restart := pick(n.random, losses...)(n, nodes...); restart != nil {
		n.after(n.between(0, pick[time.Duration](n.random, 0, 0, second, 6*second)), restart)
	} else {
		n.hide(nodes...)
	}
}

// bounce makes nodes absent for a moment.
func (n *nemesis) bounce(nodes ...*process) {
	n.after(n.between(0, pick[time.Duration](n.random, 0, second)), pick(n.random, absences...)(n, nodes...))
}

// doom gives nodes one fate of any kind, or none.
func (n *nemesis) doom(nodes ...*process) {
	pick(n.random, n.hide, n.destroy, n.bounce, func(...*process) {})(nodes...)
}

// scatter gives each node of some regions its own fate, in the same instant.
func (n *nemesis) scatter(regions ...topology.Region) (end func()) {
	var nodes []*process
	for _, region := range regions {
		nodes = append(nodes, n.nodesIn(region)...)
	}
	for _, p := range n.shuffled(nodes) {
		n.doom(p)
	}
	return func() {}
}

// singleOut parts a node from the rest of its region, at about the same time.
func (n *nemesis) singleOut(p *process) {
	soon := func(strike func()) {
		n.after(n.between(0, pick(n.random, 0, 2*n.diskTime, 50*millisecond)), func() {
			if !n.over {
				strike()
			}
		})
	}
	soon(func() { pick(n.random, n.hide, n.hide, n.bounce, n.doom)(p) })
	if n.chance(0.6) {
		soon(func() { pick(n.random, n.bounce, n.bounce, n.doom)(others(n.nodesIn(p.node.Region), p)...) })
	}
}

func (w *world) shuffled(processes []*process) []*process {
	processes = slices.Clone(processes)
	w.random.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
	return processes
}
