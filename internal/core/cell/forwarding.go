package cell

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/balance"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/forward"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// Submit takes a request that was addressed to a serving term.
func (c *Cell) Submit(servingTerm ServingTerm, r *forward.Request, now time.Duration) {
	switch l := c.leader; {
	case !c.Holds(servingTerm) || !l.serving && !r.Kind.ForCell():
		r.Owner.Returned(r)
	case r.Kind.ForCell():
		l.orders.Take(r)
	case c.relay.Splits.Refuses(&r.Request):
		r.Refuse(split.Moving)
	default:
		c.account.Count(balance.WriteCost, now)
		c.forwarder.Submit(r, now)
	}
}

// resetForwarder tells the forwarder of lanes that do not continue the last ones.
func (c *Cell) resetForwarder() {
	var tenures lane.Vector
	for id := range c.lanes.Logs {
		tenures[id] = c.lanes.Logs[id].Tenure
	}
	c.forwarder.Reset(c.lanes.Applied(), tenures)
}

// forwarding presents a leader to its forwarder.
type forwarding struct{ *leader }

func (f forwarding) Read(r *forward.Request, loaded *store.ReadSet) forward.Reading {
	brevity := engine.Brief
	if r.From == 0 { // as in TryRead, which an expensive run would leave nothing loaded for
		brevity = engine.Ample
	}
	if b := f.basisFor(r); b.view != nil {
		return f.read(b, &f.scratch, r.Call, r.Hash, reach{loaded: loaded, brevity: brevity})
	}
	return forward.Behind
}

func (f forwarding) ReadInBackground(r *forward.Request, done func(forward.Reading, call.Result)) {
	c, b, hash := &call.Call{Request: *r.Clone()}, f.basisFor(r), r.Hash
	turn := hash
	if r.Kind == call.Survey { // which has no partition
		turn = uint64(r.Stream)
	}
	reading, deadline := forward.Expensive, r.Deadline
	f.inTurn(turn, deadline, func() { reading = f.readExpensive(b, c, hash, deadline) }, func(bool) { done(reading, c.Result) })
}

// inTurn does a partition's expensive work in the background. Then done runs, if the replica still leads.
func (l *leader) inTurn(hash uint64, deadline time.Duration, work func(), done func(ran bool)) {
	var ran bool
	l.env.Background(func() { ran = l.env.InTurn(hash, deadline-l.env.Now(), work) }, func() {
		if l.leader == l {
			done(ran)
		}
	})
}

// basisFor returns the basis on which a request may be read. It may have no view.
//
// A caller from another region has been answered from copies that may be ahead of
// this one, and nothing says how far. So it is shown only lanes that have caught up.
func (l *leader) basisFor(r *forward.Request) basis {
	l.publish()
	b := basis{l.view.Load(), l.env.Now()}
	if b.view == nil || !r.Incidental {
		return b
	}
	b.view = new(*b.view)
	for id := range l.lanes.Logs {
		if !r.CaughtUp(l.replicator.FreshUntil(lane.ID(id))) {
			b.until[id] = 0
		}
	}
	return b
}

func (f forwarding) Header(r *forward.Request, loaded *store.ReadSet) (partition.Header, bool) {
	tx := &f.scratch.tx
	f.store().Begin(tx, r.Slot)
	if tx.Use(loaded); !loaded.Stalled() {
		tx.StayInMemory()
	}
	header := f.header(tx, r.Partition, r.Hash)
	return header, !f.endedCold(tx)
}

func (f forwarding) Missed() *store.ReadSet { return f.scratch.tx.ReadSet() }

func (f forwarding) Load(missed *store.ReadSet, bulk bool, done func()) (cause string) {
	return f.fetch(missed, bulk, done)
}

func (f forwarding) RaiseFloor(id lane.ID, position lane.Position) bool {
	if !f.Leads() {
		return false
	}
	f.logger.Debug("holding up a lane's reads until they catch up with an answer")
	f.floors[id].raise(position, f.Now())
	f.publish()
	return true
}

func (f forwarding) Dated() bool          { return f.dated() }
func (f forwarding) Isolated() bool       { return f.replicator.Isolated() }
func (f forwarding) HeardOf() lane.Vector { return f.replicator.HeardOf() }

func (f forwarding) Lane(id lane.ID) forward.Lane {
	owner, serving := f.replicator.Owner(id)
	successor, succeeded := f.replicator.Successor(id)
	if succeeded {
		owner = successor
	}
	state := forward.Lane{
		Owner: owner, Open: serving && f.Leads(), Succeeded: succeeded && f.Leads(),
		FreshUntil: f.replicator.FreshUntil(id), Applied: f.lanes.Logs[id].Applied,
	}
	if owner == f.self.Region {
		state.Open = state.Open && f.sequencer(id) != nil
		state.Early = !state.Open && f.replicator.Tenure(id) == 0 && f.running(id) != nil && f.Leads()
		state.Leased, state.Trip = f.replicator.Leased(id), f.replicator.PartnerTrip()
	} else {
		state.Trip = f.replicator.Trip(owner)
	}
	return state
}

func (f forwarding) Clear(home topology.Region, bytes int, left time.Duration) (flow.Verdict, string) {
	return f.consign([]leg{f.legTo(home, "request", bytes)}, left)
}

func (f forwarding) Send(home topology.Region, m *call.ForwardRequest) {
	m.Expiry, m.ServingTermCount = f.replicator.Translate(m.Expiry.Time, home), f.servingTerm.Count
	f.leader.Send(home, m)
}

func (f forwarding) Run(m *call.ForwardRequest, hash uint64, header *partition.Header, now time.Duration) bool {
	s := f.running(m.Lane)
	if s == nil || s.Tenure != m.Tenure {
		return false // the lane will show that the tenure has ended
	}
	if m.Request.Kind == call.Write {
		f.stopwatch.Ordered(m.Lane, m.Expiry.Time-call.CellTimeout)
	}
	return s.Run(m, hash, header, now)
}
