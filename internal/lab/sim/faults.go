package sim

import (
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/storage/headroom"
)

// Each fault is in force when its function returns, and lasts until the function
// that it returned is first called. Faults may overlap.

// record puts a fault in the history, and returns what ends it.
func (w *world) record(f history.Fault, undo func()) (end func()) {
	w.tracef(nil, "fault: %s", f.Name)
	f.Start, f.End = w.now, math.MaxInt64/2
	i := len(w.history.Faults)
	w.history.Faults = append(w.history.Faults, f)
	end = sync.OnceFunc(func() {
		w.tracef(nil, "fault ends: %s", f.Name)
		w.history.Faults[i].End = w.now
		undo()
	})
	w.faultEnds = append(w.faultEnds, end)
	return end
}

func (w *world) endFaults() {
	for _, end := range w.faultEnds {
		end()
	}
	w.faultEnds = nil
}

func names(processes []*process) (list []string) {
	for _, p := range processes {
		list = append(list, p.node.Name)
	}
	return list
}

func describe(verb string, processes []*process) string {
	return verb + " " + strings.Join(names(processes), " ")
}

// kill crashes processes in the same instant. They come back one by one.
func (w *world) kill(processes ...*process) (restart func()) {
	for _, p := range processes {
		p.crash()
	}
	return w.record(history.Fault{Name: describe("kill", processes)}, func() {
		for _, p := range processes {
			w.after(w.between(0, 100*millisecond), p.start)
		}
	})
}

// reboot is kill for whole machines, whose memory is gone too.
func (w *world) reboot(processes ...*process) (restart func()) {
	w.tracef(nil, "%s", describe("reboot", processes))
	restart = w.kill(processes...)
	for _, p := range processes {
		p.marks = nil
	}
	return restart
}

// replace kills nodes, and gives each the folder that change makes for it.
func (w *world) replace(change func(*process) *folder, nodes ...*process) (restart func()) {
	restart = w.kill(nodes...)
	for _, p := range nodes {
		p.folder = change(p)
		if w.custody.forget(p); p.folder.spoiled {
			w.after(second, p.scrub)
		}
	}
	return restart
}

// wipe kills nodes and erases their disks.
func (w *world) wipe(nodes ...*process) (restart func()) {
	w.tracef(nil, "%s", describe("wipe", nodes))
	return w.replace(func(*process) *folder { return w.newFolder() }, nodes...)
}

// backUp copies every node's disk. It returns the fault that kills nodes and puts
// their copies back.
func (w *world) backUp() (restore func(nodes ...*process) (restart func())) {
	w.tracef(nil, "every disk is backed up")
	var copies []*folder
	for _, p := range w.nodes() {
		copies = append(copies, p.folder.copy())
	}
	return func(nodes ...*process) func() {
		w.tracef(nil, "%s", describe("restore old disks of", nodes))
		return w.replace(func(p *process) *folder { return copies[p.node.ID-1].copy() }, nodes...)
	}
}

// tear kills nodes and loses the ends of their logs.
func (w *world) tear(nodes ...*process) (restart func()) {
	w.tracef(nil, "%s", describe("tear the logs of", nodes))
	return w.replace(func(p *process) *folder {
		p.folder.tear(w.random)
		return p.folder
	}, nodes...)
}

// pause stops processes, but not their clocks.
func (w *world) pause(processes ...*process) (resume func()) {
	f := history.Fault{Name: describe("pause", processes), Down: names(processes)}
	return w.shut(f, processes, func(l *life) *gate { return &l.paused })
}

// freeze stops nodes' disks.
func (w *world) freeze(nodes ...*process) (thaw func()) {
	return w.shut(history.Fault{Name: describe("freeze the disks of", nodes)}, nodes, func(l *life) *gate { return &l.frozen })
}

// fillDisks leaves nodes' disks with little room or none.
func (w *world) fillDisks(level headroom.Level, nodes ...*process) (makeRoom func()) {
	set := func(level headroom.Level) {
		for _, p := range nodes {
			p.room = level
		}
	}
	set(level)
	return w.record(history.Fault{Name: describe("fill the disks of", nodes)}, func() { set(headroom.Ample) })
}

func (w *world) shut(f history.Fault, processes []*process, gateOf func(*life) *gate) (open func()) {
	var lives []*life
	for _, p := range processes {
		if p.life != nil {
			lives = append(lives, p.life)
			gateOf(p.life).shut++
		}
	}
	return w.record(f, func() {
		for _, l := range lives {
			l.reopen(gateOf(l))
		}
	})
}

// reopen undoes one shutting of a gate.
func (l *life) reopen(g *gate) {
	for _, action := range g.open() {
		l.do(action)
	}
}

// A direction says which way a cut stops frames, as seen from its first side.
type direction uint8

const (
	outward direction = 1 << iota
	inward
	bothWays = outward | inward
)

func (d direction) String() string { return [...]string{"", "to", "from", "to and from"}[d] }

// cut stops frames between two sets of processes.
func (w *world) cut(side []*process, d direction, other []*process) (heal func()) {
	return w.sever(history.Fault{Name: describe("cut", side) + " " + describe(d.String(), other)}, side, d, other)
}

// isolate cuts a region off from all others.
func (w *world) isolate(region topology.Region, d direction) (heal func()) {
	name := w.cluster.Regions[region]
	f := history.Fault{Name: "cut " + name + " " + d.String() + " all others", Isolated: name, Mute: d&outward != 0}
	return w.sever(f, w.in(region), d, w.outside(region))
}

// split cuts two regions off from the rest.
func (w *world) split(a, b topology.Region, d direction) (heal func()) {
	rest := slices.DeleteFunc(w.outside(a), func(p *process) bool { return p.node.Region == b })
	return w.cut(append(w.in(a), w.in(b)...), d, rest)
}

func (w *world) sever(f history.Fault, side []*process, d direction, other []*process) (heal func()) {
	change := func(by int) {
		for _, a := range side {
			for _, b := range other {
				if d&outward != 0 {
					w.network.link(a, b).cuts += by
				}
				if d&inward != 0 {
					w.network.link(b, a).cuts += by
				}
			}
		}
	}
	change(1)
	return w.record(f, func() { change(-1) })
}
