package forward

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/wait"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Request is a process's one record of a call in flight. A router makes it, for its own
// client or for another router's, and lends it to the cell that is to serve it.
type Request struct {
	*call.Call
	Hash uint64 // of the partition
	// Deadline is when a cell gives up on it.
	Deadline time.Duration
	// Arrived is when it came to the cell.
	Arrived time.Duration
	// Incidental says that the call has bypassed its own region's cell, and so is no
	// sign of where the user is.
	Incidental bool
	Owner      Owner

	// From is the process whose router gave the call its Number, if that is another.
	From   topology.NodeID
	Number uint64
	// Strays are the cells with a copy of the call that may have taken effect, or may yet.
	Strays topology.RegionSet

	progress
}

// An Owner is told once how its request ended, and then has it back. It must not call
// the cell.
type Owner interface {
	// Finished says that the call has its Result.
	Finished(r *Request)
	// Returned says that the cell did nothing with the call, and never will.
	Returned(r *Request)
}

// Nobody owns the requests whose results do not matter.
type Nobody struct{}

// Finished implements Owner.
func (Nobody) Finished(*Request) {}

// Returned implements Owner.
func (Nobody) Returned(*Request) {}

// End gives a request its result, and hands it back.
func (r *Request) End(result call.Result) {
	r.Result = result
	r.Owner.Finished(r)
}

// Refuse ends a request that has had no effect.
func (r *Request) Refuse(cause string) { r.End(r.Kind.Failure(false, cause)) }

// Detach is for an owner that stops waiting, and returns a record for it to go on with. The
// cell is left a copy of the call, which keeps its place ahead of its stream's later ones.
func (r *Request) Detach() *Request {
	next := *r
	next.progress, next.Reply = progress{}, r.Reply[:0]
	r.Call, r.Owner = &call.Call{Request: *r.Clone()}, Nobody{}
	return &next
}

// progress is how far a request has got in a cell. It is held until it can be answered from
// the local copy or sent to its home, and is held again if the lane shows that the home
// will never run it.
type progress struct {
	// term is the only serving term that may send it. By the next, its connection may
	// have given up on it and gone on.
	term uint64
	// prev and next are its neighbours in its stream: one connection's requests for one
	// partition. Those that are sent come before those that are held.
	prev, next *Request
	streamHash uint64
	chain      *Request // in the table of streams
	// waiter is listed if it is the first of its stream to be held.
	waiter wait.Waiter[*Request]
	load   *load
	reads  *store.ReadSet // what has been loaded for it
	bytes  int            // of its program
	// lined says that it has stood in a window's line, and need not again if there is room.
	lined bool
	// tally, unless nil, counts it among the requests for some lane.
	tally *int
	// moved, unless nil, is where a former home has said that its partition is.
	moved *call.Moved

	passage
}

// A passage is a request's time in a channel.
type passage struct {
	channel   *channel // nil while it is held
	number    uint64
	sequence  uint64
	moves     uint32
	inWindow  bool
	counted   bool // in channel.unsettled
	queued    bool // see call.ForwardRequest
	followed  bool // by a later request of its stream
	ran       bool // as the lane says, which has left out the reply
	enteredAt time.Duration
	sentAt    time.Duration // or zero, to have it sent again
	// patientUntil allows for the large requests that were sent up to this one. Later ones do not delay it.
	patientUntil time.Duration

	// known says that the call has its result, which stands once the lane is applied
	// up to position.
	known       bool
	position    lane.Position
	respondedAt time.Duration
	mark        lane.TenureID // of a response's position
	// turn is that of the home's response, and priorTurn the latest of the stream's earlier ones.
	turn, priorTurn call.Turn
	// redirection, unless nil, has come in place of an answer.
	redirection *call.Moved
}

func (r *Request) sent() bool { return r.channel != nil }

func (r *Request) follow(turn call.Turn) {
	if r.priorTurn.Before(turn) {
		r.priorTurn = turn
	}
}

func (r *Request) large() bool { return r.bytes >= lane.LargeBytes }

// logged reports whether the lane will record how a sent request ended.
func (r *Request) logged() bool { return r.sequence != 0 }

// inTurn reports whether no earlier request of its stream is held.
func (r *Request) inTurn() bool { return r.prev == nil || r.prev.sent() }
