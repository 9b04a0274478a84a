package sim

import (
	"fmt"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// rush stops a region's leaders in the orderly way, again and again, each time under connections that
// send without waiting for replies. They share a few hot partitions, and so the lane's entries.
func (w *world) rush() {
	n := &nemesis{world: w}
	for round := range 4 {
		w.await(recoveryTime, w.unsettled)
		n.focus = w.anyRegion()
		home, leader := pick(w.random, n.focus, n.focus, n.focus, w.anyRegion()), w.leader(n.focus)
		stopAt := w.between(150*millisecond, 300*millisecond)
		for i := range 8 {
			via, partition := pick(w.random, others(w.in(n.focus), leader)...), w.homed(home, fmt.Sprint("hot", round, i/2))
			w.stagger(via, partition, i%2 == 0, stopAt+100*millisecond)
		}
		if w.chance(0.5) {
			w.moveStranger(home, stopAt)
		}
		w.run(stopAt)
		w.cover("fault: orderly stop in a rush")
		restart := n.withdraw(leader)
		w.run(w.between(300*millisecond, second))
		restart()
		w.await(2*call.Timeout, w.unanswered)
	}
}

// stagger sends a connection's writes, or else its reads, some milliseconds apart.
func (w *world) stagger(via *process, partition string, writes bool, span time.Duration) {
	stream, gap := w.nextStream(), pick(w.random, 8*millisecond, 30*millisecond, 60*millisecond)
	for step, at := 1, time.Duration(0); at < span; step, at = step+1, at+w.between(0, gap) {
		op := history.Op{Kind: history.Read, Level: pick(w.random, history.Session, history.Session, history.Strong)}
		if writes {
			op = history.Op{Kind: history.Write, ID: w.nextWrite()}
		}
		op.Partition, op.Session, op.Step, op.Ordered = partition, stream, step, true
		w.after(at, func() { w.send(via, &request{Op: op, stream: call.Stream(stream)}) })
	}
}

// moveStranger brings some other user to a region shortly before a time, and has it write there.
func (w *world) moveStranger(to topology.Region, before time.Duration) {
	from := w.anyRegionBut(to)
	op := history.Op{Kind: history.Move, Partition: w.homed(from, fmt.Sprint("stranger", w.nextStream())), Home: w.cluster.Regions[to]}
	w.after(w.between(0, before), func() {
		w.send(w.gateway(to), &request{Op: op, then: func(*request) {
			w.send(w.gateway(to), &request{Op: history.Op{Kind: history.Write, Partition: op.Partition, ID: w.nextWrite()}})
		}})
	})
}
