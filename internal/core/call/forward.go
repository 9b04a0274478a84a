package call

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// TokenAhead is the error for a session that has seen entries which no region has. That
// takes a restored backup, or a loss of data that no promise covers.
const TokenAhead = "BADTOKEN the session token is ahead of the cluster's data: what it saw may have been lost, or rolled back"

// AheadOfData returns the result that appends TokenAhead to a reply.
func AheadOfData(reply []byte) Result { return Result{Reply: resp.AppendError(reply, TokenAhead)} }

// DataDamaged is the cause for refusing a call that needs what a replica cannot read.
const DataDamaged = "the stored data is damaged, and is being mended, or else is in a bucket that fails"

// TooExpensive is the cause for refusing a call that has waited in vain for expensive ones, itself included.
const TooExpensive = Overload + "large or long requests, such as this partition's, were not done in time"

// TooCold is the cause for refusing one that has waited in vain for its data.
const TooCold = Overload + "the disk was not read in time"

// DiskBusy is the cause for refusing one that would have to wait too long for it.
const DiskBusy = Overload + "calls are arriving faster than the disk can be read"

// Superseded is the cause for which a home declines a call that its sender's next leader may have passed.
const Superseded = "the shard's leader changed while the call was on its way to the partition's home"

// An ID names a forwarded call to its sender.
type ID struct{ Channel, Number uint64 }

// Code implements wire.Value.
func (id *ID) Code(c *wire.Codec) {
	wire.Int(c, &id.Channel)
	wire.Int(c, &id.Number)
}

// A ForwardRequest is a call on its way to its partition's home, which may be the
// cell that sends it.
type ForwardRequest struct {
	// Lane, Tenure and Moves are the route as the sender has applied it. The home
	// ignores a logged request whose route is out of date: the sender will see why in the
	// lane itself. Any tenure answers another, as that may be a long way off.
	Lane   lane.ID
	Tenure lane.Position
	Moves  uint32
	ID     ID
	// Sequence numbers the channel's requests that need a receipt, from 1. The home
	// runs those once each, in order, but skips any below Floor.
	Sequence, Floor uint64
	// Expiry is the call's deadline, on the home's clock. A write that came later
	// could land behind the next one of its connection, sent by another way.
	Expiry lane.Stamp
	// ServingTermCount, with the letter's term, names the serving term that sent it.
	ServingTermCount uint32
	// Incidental says that the call is no sign of where the user is.
	Incidental bool
	// Queued says that the call has its place behind one that only the home can answer.
	Queued bool
	// ReplyApart lets a large reply be left out of the receipt in the lane.
	ReplyApart bool
	Request    *Request
}

// Logged reports whether the lane will record how the request ended.
func (m *ForwardRequest) Logged() bool { return m.Sequence != 0 }

// Code implements wire.Value.
func (m *ForwardRequest) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Tenure)
	wire.Int(c, &m.Moves)
	m.ID.Code(c)
	wire.Int(c, &m.Sequence)
	wire.Int(c, &m.Floor)
	m.Expiry.Code(c)
	wire.Int(c, &m.ServingTermCount)
	c.Bool(&m.Incidental)
	if c.Since(5) {
		c.Bool(&m.Queued)
	}
	if c.Since(7) {
		c.Bool(&m.ReplyApart)
	}
	if c.Decoding() {
		m.Request = new(Request)
	}
	m.Request.Code(c)
}

// A Receipt is a forwarded call's result.
type Receipt struct {
	ID         ID
	Outcome    Outcome
	Reply      []byte
	Remembered bool
}

// Code implements wire.Value. Receipts are stored in lanes.
func (r *Receipt) Code(c *wire.Codec) {
	r.ID.Code(c)
	wire.Int(c, &r.Outcome)
	c.Bytes(&r.Reply)
	if c.Since(3) {
		c.Bool(&r.Remembered)
	}
	skipWatchFlag(c)
}

// A ForwardResponse brings a receipt straight to its sender. It stands once the lane is
// final up to Position, and another region is not sent it before then.
type ForwardResponse struct {
	Lane     lane.ID
	Position lane.Position
	Mark     lane.TenureID // of Position
	Turn     Turn
	// Age is the Result's.
	Age time.Duration
	// Moved, if it has any Moves, takes the place of the answer to a read.
	Moved Moved
	Receipt
	// Logged says that the lane has the whole receipt too, and so mostly brings it first. It is not sent.
	Logged bool
}

// A Turn orders a lane's responses as they were run. Positions cannot, as many share one.
type Turn struct {
	Tenure lane.Position
	Count  uint64
}

// Before reports whether t was run before u.
func (t Turn) Before(u Turn) bool {
	return t.Tenure < u.Tenure || t.Tenure == u.Tenure && t.Count < u.Count
}

// Moved is a partition's route, for a sender that has yet to apply the handoffs that made it so.
type Moved struct {
	To    lane.ID
	Moves uint32
	// After covers those handoffs.
	After lane.Cursor
}

// Code implements wire.Value.
func (m *ForwardResponse) Code(c *wire.Codec) {
	wire.Int(c, &m.Lane)
	wire.Int(c, &m.Position)
	if c.Since(5) {
		wire.Int(c, &m.Mark)
	}
	wire.Int(c, &m.Turn.Tenure)
	wire.Int(c, &m.Turn.Count)
	if wire.Int(c, &m.Moved.Moves); m.Moved.Moves != 0 {
		wire.Int(c, &m.Moved.To)
		m.Moved.After.Code(c)
	}
	wire.Int(c, &m.Age)
	m.Receipt.Code(c)
}
