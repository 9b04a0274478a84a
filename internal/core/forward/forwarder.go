// Package forward takes a cell's calls to where they can be answered: the local copy, or
// else their partition's home, which may be the same cell. It works out how each ended,
// and keeps one connection's calls on one partition in order.
//
// A Forwarder is a state machine, and lasts as long as its replica. One that no longer
// leads sends nothing, but still learns from the lanes how its writes ended.
package forward

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/flow"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/wait"
	"github.com/homestead-db/homestead/internal/storage/store"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// maxPerLane bounds the calls in progress for one lane. Those that are stuck do not count at
// their sockets, lest they shut out the other lanes'.
const maxPerLane = 1 << 16

// Env is what a forwarder needs from any replica.
type Env interface {
	Now() time.Duration
	Random() uint64
	// TurnEnd is when to leave work for a later call of Advance.
	TurnEnd() time.Duration
}

// A Leader is what a forwarder needs from a replica that serves its cell.
type Leader interface {
	Copy
	Homes
}

// Copy is the cell's own copy of the data.
type Copy interface {
	// Read answers a call of a Local kind, and Header returns its partition's applied header,
	// from memory and from what has been loaded for the request.
	Read(r *Request, loaded *store.ReadSet) Reading
	Header(r *Request, loaded *store.ReadSet) (header partition.Header, ok bool)
	// Missed returns that set, with what either has just lacked.
	Missed() *store.ReadSet
	// Load loads that. It calls done later, unless it returns a cause for refusing a call that
	// is not of a bulk load.
	Load(missed *store.ReadSet, bulk bool, done func()) (cause string)
	// ReadInBackground is Read for one that is expensive, or that loads will not do. It keeps nothing of r.
	ReadInBackground(r *Request, done func(Reading, call.Result))
	// RaiseFloor stops reads of a lane until it is applied up to a position, and reports
	// whether that binds the whole cell.
	RaiseFloor(id lane.ID, position lane.Position) bool
	// Dated reports whether the node knows the date.
	Dated() bool
}

// Homes are the owners of the lanes, as the cell knows them.
type Homes interface {
	Lane(id lane.ID) Lane
	// Isolated reports whether the cell is out of touch with every other.
	Isolated() bool
	// HeardOf returns how far each lane is said to go.
	HeardOf() lane.Vector
	// Clear judges whether a large call can reach another region in time, and counts on it if so.
	Clear(home topology.Region, bytes int, left time.Duration) (verdict flow.Verdict, cause string)
	// Send sends a message, which it does not keep, to another region. The message's
	// Expiry is still on this node's clock.
	Send(home topology.Region, m *call.ForwardRequest)
	// Run is Send for a lane that this cell owns. The result comes to Ran, and Run
	// reports whether it already has. The header is what Copy has just given.
	Run(m *call.ForwardRequest, hash uint64, header *partition.Header, now time.Duration) (ran bool)
}

// A Reading says whether a local read was answered, or why not.
type Reading uint8

// The ends of a local read.
const (
	Answered   Reading = iota
	Behind             // the local copy is too old, for the bound or for the session
	Overdue            // a key has expired, or may have, which only its home may act on
	Cold               // it needs the disk
	Expensive          // it needs more than a brief run, or else waited in vain for a turn to have that
	Unreadable         // the local copy is damaged there
)

// Lane is all about a lane that a request may wait for.
type Lane struct {
	Owner topology.Region
	// Open says that the owner takes requests, and that this replica may send them.
	Open bool
	// Succeeded says the same of an owner whose opening the cell has yet to apply, which takes only reads that are not logged.
	Succeeded bool
	// Early says the same of this cell, which then takes only some writes: see OpenEarly.
	Early bool
	// Leased says, if this cell is the owner, that no other region can have taken over.
	Leased bool
	// FreshUntil is when the local copy gets too old to read, and Applied how far it goes.
	FreshUntil time.Duration
	Applied    lane.Position
	// Trip is the round trip to the owner, or to its partner if it is this cell.
	Trip time.Duration
}

// Counters count the calls that were sent to a home in another region.
type Counters struct{ Writes, Reads uint64 }

// A Forwarder has one replica's calls in progress.
type Forwarder struct {
	region topology.Region
	env    Env
	logger *slog.Logger

	leader      Leader // nil unless the replica serves
	term        uint64 // counts calls of Serve
	servingFrom time.Duration

	count    int
	unrouted int // of those, for no lane yet
	streams  streams
	channels []*channel // by lane
	applied  lane.Vector
	ancestry atomic.Pointer[lane.Ancestry]

	waiting   wait.List[*Request]
	watches   []watch // by lane
	anyLane   wait.Event[*Request]
	measured  wait.Event[*Request]
	isolated  bool // at the last tick
	setbacks  call.Setbacks
	lingering lingering

	message  call.ForwardRequest // on its way to a home
	header   partition.Header    // of its partition
	counters Counters
	ahead    prefetch.Batch
}

// A watch is the event that a lane has changed since it was last seen.
type watch struct {
	wait.Event[*Request]
	seen     Lane
	requests int // that are known to be for it
	// open is the lane as it was found open at openAt, which serves all that are submitted then.
	open   Lane
	openAt time.Duration
}

// New returns a forwarder for one of a region's replicas. Reset must come next.
func New(region topology.Region, lanes int, env Env, logger *slog.Logger) *Forwarder {
	f := &Forwarder{
		region: region, env: env, logger: logger,
		channels: make([]*channel, lanes), watches: make([]watch, lanes),
	}
	f.SetAncestry(new(lane.Ancestry))
	return f
}

// Len returns the number of calls that are yet to end.
func (f *Forwarder) Len() int { return f.count }

// Counters returns the forwarder's counters.
func (f *Forwarder) Counters() Counters { return f.counters }

// Serve begins a serving term, or with nil a spell without one. It returns the last term's
// requests that no home can have seen, or can see again. Logged ones stay.
func (f *Forwarder) Serve(leader Leader) {
	if f.leader == nil {
		f.servingFrom = f.env.Now()
	}
	f.leader, f.term = leader, f.term+1
	f.forgetLanes()
	for _, ch := range f.channels {
		f.recallIf(ch, func(r *Request) bool { return !r.logged() })
	}
	for f.waiting.WakeAll(); f.waiting.HasReady(); {
		f.dispatch(f.waiting.Next(), 0)
	}
}

// Submit takes a request, during a serving term.
func (f *Forwarder) Submit(r *Request, now time.Duration) {
	r.Arrived, r.term, r.bytes, r.waiter.Value = now, f.term, r.Program.Size(), r
	f.streams.push(r)
	f.count++
	tally := &f.unrouted
	if r.prev != nil {
		tally = r.prev.tally
	}
	if f.enrol(r, tally) {
		f.dispatch(r, now)
	}
}

// enrol counts a request in a tally and no longer in any other, or refuses it if that is full.
func (f *Forwarder) enrol(r *Request, tally *int) (ok bool) {
	if r.tally != nil {
		*r.tally--
	}
	r.tally = tally
	if *tally++; *tally > maxPerLane {
		f.fail(r, "overloaded: too many calls are waiting for the same home")
		return false
	}
	return true
}

// Advance moves the requests on whose waits have ended, and reports whether it left some
// for another call. It is due whenever a Lane may have changed.
func (f *Forwarder) Advance() (more bool) {
	if f.forgetLanes(); f.count == 0 {
		return false
	}
	for id := range f.watches {
		if f.watches[id].Awaited() || f.anyLane.Awaited() {
			f.look(lane.ID(id))
		}
	}
	ready := func() bool { return f.waiting.HasReady() || f.callNext() }
	if !ready() {
		return false
	}
	for now, end := f.env.Now(), f.env.TurnEnd(); ready(); {
		f.dispatch(f.waiting.Next(), now)
		if now = f.env.Now(); now >= end {
			break
		}
	}
	return ready()
}

// Tick acts on the passing of time.
func (f *Forwarder) Tick(now time.Duration) {
	f.setbacks.Tick(now)
	f.forgetLanes()
	for _, ch := range f.channels {
		f.tickChannel(ch, now)
	}
	isolated := f.leader != nil && f.leader.Isolated()
	if isolated && !f.isolated {
		f.waiting.WakeAll()
	}
	f.isolated = isolated
	f.waiting.WakeDue(now)
}

// Measured says that more is known about the speed of some link.
func (f *Forwarder) Measured() { f.waiting.Wake(&f.measured) }

// laneAt is Leader.Lane for a request that is dealt with now.
func (f *Forwarder) laneAt(id lane.ID, now time.Duration) Lane {
	w := &f.watches[id]
	if w.openAt != now {
		if w.open, w.openAt = f.leader.Lane(id), now; !w.open.Open || w.open.Owner == f.region && !w.open.Leased {
			w.openAt = 0 // the request is going to wait for a change from this
		}
	}
	return w.open
}

// forgetLanes is due when lanes may have changed, even though no time has passed.
func (f *Forwarder) forgetLanes() {
	for id := range f.watches {
		f.watches[id].openAt = 0
	}
}

// look wakes those that wait for a lane, if it has changed.
func (f *Forwarder) look(id lane.ID) {
	if w, state := &f.watches[id], f.leader.Lane(id); state != w.seen {
		w.seen = state
		f.waiting.Wake(&w.Event)
		f.waiting.Wake(&f.anyLane)
	}
}

// hold keeps a request until an event, a time or its deadline. The end of the one
// before it in its stream wakes it too.
func (f *Forwarder) hold(r *Request, event *wait.Event[*Request], until time.Duration) {
	f.waiting.Add(&r.waiter, event, min(until, r.Deadline))
}

func (f *Forwarder) holdForLane(r *Request, id lane.ID, until time.Duration) {
	f.look(id)
	f.hold(r, &f.watches[id].Event, until)
}

func (f *Forwarder) holdForAnyLane(r *Request, until time.Duration) {
	for id := range f.watches {
		f.look(lane.ID(id))
	}
	f.hold(r, &f.anyLane, until)
}

// finish ends a request with the result that its call has.
func (f *Forwarder) finish(r *Request) {
	f.remove(r)
	r.Owner.Finished(r)
}

func (f *Forwarder) fail(r *Request, cause string) {
	r.Result = r.Kind.Failure(r.sent(), cause)
	f.finish(r)
}

// giveUp refuses a held request that has waited in vain.
func (f *Forwarder) giveUp(r *Request, cause string, now time.Duration) {
	f.setbacks.Note(&r.Request, r.Hash, cause, now)
	f.fail(r, cause)
}

func (f *Forwarder) remove(r *Request) {
	if r.sent() {
		f.leave(r)
	}
	if r.load != nil {
		r.load.request = nil
	}
	f.waiting.Remove(&r.waiter)
	f.streams.remove(r)
	f.count--
	*r.tally--
	if next := r.next; next != nil && !next.sent() {
		f.waiting.Ready(&next.waiter)
	}
	r.progress = progress{}
}
