package watches

import (
	"maps"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// Env is what an exchange needs from its host.
type Env interface {
	Now() time.Duration
	Random() uint64
	// Send may lose, repeat or reorder messages.
	Send(to topology.NodeID, message wire.Value)
}

const (
	sweepInterval = time.Second
	// doubtInterval is how often a claim in doubt is made again.
	doubtInterval = 25 * time.Millisecond
)

// An Exchange joins a ledger to those of the region's nodes. It is a state machine without goroutines, and must be
// placed before any other use.
type Exchange struct {
	Ledger *Ledger
	Env    Env
	Self   topology.NodeID
	// Up reports whether a node is worth waiting for.
	Up func(topology.NodeID) bool
	// Gateway says that this process is one.
	Gateway bool
	// Forgetful says that the node may have known of a WATCH before it started, which was at StartedAt. That ends once it
	// has met, for each of its cells, a holder that is not, as the cell has then never been without one.
	Forgetful bool
	StartedAt time.Duration
	// Watched reports whether the region is known to have had a WATCH. Unwatched, unless nil, is for a Report.
	Watched, Unwatched func() bool

	peers []topology.NodeID
	cells cells
	// whole says that some peer may read only format 7.
	whole bool
	links map[topology.NodeID]*link
	// serial is that of the latest question on any.
	serial uint64
	// busy has the links that may not be idle.
	busy []*link
	// told has the links that know of each of this process's WATCHes.
	told map[uint64][]*link

	attempts []*attempt
	// doubted will be attempted again at doubtAt.
	doubted []waiter
	doubtAt time.Duration

	sweepAt time.Duration
	left    bool
	// inherited says that some node has answered its request for legacies, and inheriting that one is under way.
	inherited, inheriting bool
	// gateways has when each last asked. A gateway last looked for WATCHes that had been heard from at toldAt.
	gateways map[topology.NodeID]time.Duration
	toldAt   time.Duration
}

// Place gives it the region's nodes in order, and the cells in that of their slots. Without cells it speaks format 7, in
// which all nodes hold all.
func (e *Exchange) Place(nodes []topology.NodeID, all []Cell) {
	if e.links == nil {
		e.links, e.told, e.gateways = make(map[topology.NodeID]*link), make(map[uint64][]*link), make(map[topology.NodeID]time.Duration)
	}
	if e.whole = all == nil; e.whole {
		all = []Cell{{topology.SlotRange{End: topology.Slots}, nodes}}
	}
	self, now := e.Self, e.Env.Now()
	e.peers = slices.DeleteFunc(slices.Clone(nodes), func(id topology.NodeID) bool { return id == self })
	if e.cells.place(all, self, e.Up, now) && e.Watched() {
		e.Forgetful, e.StartedAt = true, now
	}
	maps.DeleteFunc(e.links, func(id topology.NodeID, _ *link) bool { return !slices.Contains(e.peers, id) })
	e.Ledger.touch(func(r *record) bool {
		untold := func(id topology.NodeID) bool { return id != self && (e.links[id] == nil || !e.links[id].known[r.ID]) }
		return slices.ContainsFunc(e.cells.of(r.Slot).Holders, untold)
	})
}

// linkTo returns a link that is about to be used, or nil if the node is no peer.
func (e *Exchange) linkTo(id topology.NodeID) *link {
	k := e.links[id]
	if k == nil {
		if !slices.Contains(e.peers, id) {
			return nil
		}
		k = &link{node: id, known: make(map[uint64]bool), changes: make(map[uint64]uint64), floor: 1}
		e.links[id] = k
	}
	if !k.busy {
		k.busy, e.busy = true, append(e.busy, k)
	}
	return k
}

func (e *Exchange) tell(k *link, id uint64) {
	k.known[id], e.told[id] = true, append(e.told[id], k)
	k.change(id)
}

// spread hands each change in the ledger to the links of its cell's holders, and to any other that knows of that WATCH.
func (e *Exchange) spread() {
	for _, c := range e.Ledger.takeChanges() {
		for _, k := range e.told[c.id] {
			if k.change(c.id); c.gone {
				delete(k.known, c.id)
			}
			e.linkTo(k.node)
		}
		if c.gone {
			delete(e.told, c.id)
			continue
		}
		e.told[c.id] = slices.Grow(e.told[c.id], 1)
		for _, id := range e.cells.of(c.slot).Holders {
			if k := e.linkTo(id); k != nil && !k.known[c.id] {
				e.tell(k, c.id)
			}
		}
	}
}

// Ask calls done once each node that it needs has answered, or is down or silent and the rest have answered for it.
func (e *Exchange) Ask(r Request, done func(Report)) {
	if e.spread(); r.Last && !e.left {
		e.left = true
		for _, id := range slices.Sorted(maps.Keys(e.gateways)) {
			e.Env.Send(id, &Question{List: List{Run: e.Ledger.self.run}, Last: true})
		}
	}
	e.begin(waiter{Request: r, id: e.Env.Random() | 1, since: e.Env.Now() - r.Held, done: done})
	e.review(e.attempts[len(e.attempts)-1])
	e.send()
}

// Tick acts on the passing of time.
func (e *Exchange) Tick() {
	now := e.Env.Now()
	for _, id := range e.Ledger.tellers() {
		if !e.Up(id) {
			e.Ledger.loseUnless(id, 0)
		}
	}
	if now >= e.sweepAt {
		e.sweepAt = now + sweepInterval
		e.Ledger.sweep(now)
		maps.DeleteFunc(e.gateways, func(_ topology.NodeID, at time.Duration) bool { return now-at >= Memory })
		e.inherit(now)
	}
	if span := now - e.toldAt; e.Gateway && span >= askInterval {
		e.toldAt = now
		e.Ledger.touch(func(r *record) bool { return r.open && r.watch.Quiet() < span })
	}
	if e.spread(); now >= e.doubtAt {
		for _, w := range e.doubted {
			e.begin(w)
		}
		e.doubted, e.doubtAt = nil, now+doubtInterval
	}
	e.send() // first, as that finds who is silent
	for i := 0; i < len(e.attempts); i++ {
		e.review(e.attempts[i])
	}
	e.attempts = slices.DeleteFunc(e.attempts, func(a *attempt) bool { return a.over })
	e.send()
}

// inherit asks all nodes for their legacies, if this one may lack something.
func (e *Exchange) inherit(now time.Duration) {
	if e.Gateway || e.inheriting || e.inherited && !e.cells.unsettled && (!e.Forgetful || now-e.StartedAt >= RefusalTime) {
		return
	}
	e.inheriting = true
	e.begin(waiter{heir: true, since: now, done: func(r Report) {
		if e.inheriting = false; !r.Alone {
			e.inherited = true
			e.cells.settle(now)
		}
	}})
}

// send asks the questions that are due.
func (e *Exchange) send() {
	now := e.Env.Now()
	e.busy = slices.DeleteFunc(e.busy, func(k *link) bool {
		if e.links[k.node] == k && k.due(now) {
			e.serial++
			q := k.ask(e.Ledger, e.serial, e.whole, now)
			if q.Gateway, q.Last = e.Gateway, e.left; e.left && !e.Gateway {
				q.Legacy = e.Ledger.legacy(now)
			}
			e.Env.Send(k.node, q)
		}
		k.busy = e.links[k.node] == k && !k.idle()
		return !k.busy
	})
}

// Receive handles one of this package's messages.
func (e *Exchange) Receive(from topology.NodeID, message wire.Value) {
	if k := e.links[from]; k != nil {
		k.silent, k.misses = false, 0
	}
	switch m := message.(type) {
	case *Question:
		e.onQuestion(from, m)
	case *Answer:
		e.onAnswer(from, m)
	}
	e.send()
}

func (e *Exchange) onQuestion(from topology.NodeID, q *Question) {
	l, now := e.Ledger, e.Env.Now()
	heard := l.hear(from, q, now)
	switch k := e.linkTo(from); {
	case q.Gateway:
		e.gateways[from] = now
	case q.Last:
		if l.inherit(q.Legacy, &e.cells, now); k != nil {
			k.silent = true
		}
	case q.Heir && k != nil && k.base != 0 && len(k.known) > 0: // it may have restarted
		k.reset()
	}
	switch {
	case e.left:
	case heard:
		e.Env.Send(from, e.answer(q, true))
	default:
		e.Env.Send(from, &Answer{AskersRun: q.Run, Serial: q.Serial, Run: l.self.run, Behind: true})
	}
}

func (e *Exchange) answer(q *Question, fromAfar bool) *Answer {
	l, now := e.Ledger, e.Env.Now()
	a := &Answer{AskersRun: q.Run, Serial: q.Serial, Run: l.self.run}
	if e.Forgetful && now-e.StartedAt < Memory {
		a.Restarted = max(now-e.StartedAt, 1)
	}
	for _, slot := range q.Slots {
		if !e.cells.of(slot).vouched() {
			a.Unvouched = append(a.Unvouched, slot)
		}
	}
	if q.Survey {
		a.Suspects = l.suspects(q.Surveyed, now)
	}
	if l.judge(a, q.Claims, q.Unheard, fromAfar, now); q.Heir {
		a.Legacy = l.legacy(now)
	}
	return a
}

func (e *Exchange) onAnswer(from topology.NodeID, m *Answer) {
	l, k := e.Ledger, e.links[from]
	if m.AskersRun != l.self.run || k == nil {
		return
	}
	if e.Forgetful && m.Restarted == 0 && !m.Behind {
		e.Forgetful = !e.cells.witness(from)
	}
	answered := k.take(m)
	if len(answered) > 0 {
		l.loseUnless(from, m.Run)
		l.inherit(m.Legacy, &e.cells, e.Env.Now())
		m.sort()
	}
	for _, a := range answered {
		a.awaited = slices.DeleteFunc(a.awaited, func(id topology.NodeID) bool { return id == from })
		e.include(a, a.take(from, m))
		e.review(a)
	}
}
