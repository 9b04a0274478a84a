package watches

import (
	"iter"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// This file has what a ledger tells others of its own WATCHes, and what it makes of their lists.

// A change is that of one of this process's WATCHes.
type change struct {
	id   uint64
	slot topology.Slot
	gone bool
}

// takeChanges returns those since the last call.
func (l *Ledger) takeChanges() (all []change) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, id := range l.changed {
		c := change{id: id, gone: true}
		if r := l.self.records[id]; r != nil {
			c.slot, c.gone = r.Slot, false
		}
		all = append(all, c)
	}
	l.changed = l.changed[:0]
	return all
}

// touch counts some of its own as changed.
func (l *Ledger) touch(which func(*record) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, r := range l.self.records {
		if which(r) {
			l.changed = append(l.changed, id)
		}
	}
}

// list has some of its own, but no loss that is older than some time. If there are too many, the oldest losses go.
func (l *Ledger) list(ids iter.Seq[uint64], lostWithin, now time.Duration) (entries []Entry, ended []uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var losses []Entry
	for _, id := range slices.Sorted(ids) {
		switch r := l.self.records[id]; {
		case r == nil:
			ended = append(ended, id)
		case r.open:
			entries = append(entries, r.aged(r.watch.Quiet()))
		default:
			if r.loss.begin(now); now-r.loss.since < lostWithin {
				losses = append(losses, r.aged(now-r.loss.since))
			}
		}
	}
	return append(entries, losses[max(0, len(entries)+len(losses)-MaxOpen):]...), ended
}

func (e Entry) aged(age time.Duration) Entry {
	e.Age = age
	return e
}

// hear takes the list of a question, unless it has a later one. It reports whether it has the earlier ones that that needs.
func (l *Ledger) hear(from topology.NodeID, q *Question, now time.Duration) bool {
	if !q.Gateway {
		l.loseUnless(from, q.Run)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	o := l.ownerOf(q.Run)
	if o.gateway = q.Gateway; !q.Gateway {
		o.node, l.latest[from] = from, o
	}
	if lacks := o.serial < q.Base || o.behind && q.Base != 0; lacks || o.serial > q.Serial {
		return !lacks
	}
	o.serial, o.behind, o.heardAt = q.Serial, false, now
	ended := q.Ended
	if q.Base == 0 {
		listed := make(map[uint64]bool, len(q.Entries))
		for _, e := range q.Entries {
			listed[e.ID] = true
		}
		for id := range o.records {
			if !listed[id] {
				ended = append(ended, id)
			}
		}
	}
	for _, id := range ended {
		if r := o.records[id]; r != nil { // which is not lost after all, if its process was only taken for down
			l.set(r, false, r.Lost)
		}
	}
	for _, e := range q.Entries {
		l.note(o, e, now)
	}
	return true
}

// note takes an entry of another process. A loss is remembered here too, as that may fail before the transaction comes.
func (l *Ledger) note(o *owner, e Entry, now time.Duration) {
	if r := l.recordOf(o, e); e.Lost || r.Lost {
		l.lose(r)
		r.loss.begin(now - e.Age)
	} else {
		r.heardAt = now - e.Age
		l.set(r, true, r.lost)
	}
}

// loseUnless takes all that a node has told of for lost, unless that was in the given run.
func (l *Ledger) loseUnless(node topology.NodeID, run uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o := l.latest[node]; o != nil && o.run != run && o.open > 0 {
		o.behind = true
		for _, r := range o.records {
			l.set(r, false, true)
		}
	}
}

// tellers returns the nodes with which some WATCH would be lost.
func (l *Ledger) tellers() (nodes []topology.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, o := range l.latest {
		if o.open > 0 {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
