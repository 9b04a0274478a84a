// Package call defines the request that travels from a client's connection to
// the cell that answers it.
package call

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Timeout is how long a call may take before it ends as Refused or Unknown. It
// leaves room to reply within the 1.8 s that clients are promised.
const Timeout = timing.Call

// CellTimeout is the part of it that cells get, so that their own refusal arrives before a
// router gives up.
const CellTimeout = Timeout - 40*time.Millisecond

// Kind says what a call asks for.
type Kind uint8

// The kinds of call.
const (
	// Read runs Program, which writes nothing, in the caller's region.
	Read Kind = iota
	// BoundedRead is a Read from outside any session. It never draws the
	// partition's home toward the reader.
	BoundedRead
	// StrongRead runs Program, which writes nothing, at the partition's home.
	StrongRead
	// Write runs Program at the partition's home.
	Write
	// Home reports the partition's route, in the protocol that Program names.
	Home
	// Move re-homes the partition to Region, and pins it there if Pin is set.
	Move
	// Survey runs Program over the whole shard that holds Slot, as SCAN does.
	Survey
	// The rest are an operator's orders to the caller's region's cell for the shard that
	// holds Slot. DeclareLost names Region, and DeclareNodeLost names Node.
	Drain
	Undrain
	DeclareLost
	DeclareNodeLost
	Vouch
	StartEmpty
)

// Outcome says how a call ended.
type Outcome uint8

// The outcomes of a call.
const (
	// Answered means that Reply holds the answer in RESP, which may be an error.
	Answered Outcome = iota
	// Refused means that the call had no effect and never will. Reply holds the
	// cause as plain text.
	Refused
	// Unknown means that the call may or may not take effect. Reply holds the
	// cause as plain text.
	Unknown
)

// Stream identifies a client's connection, uniquely across the cluster. Calls
// of one stream on one partition take effect in the order of their submission.
type Stream uint64

// Request is what a call asks.
type Request struct {
	Kind   Kind
	Stream Stream
	Round  Round
	Slot   topology.Slot
	// Target is set with After and Session, which mean nothing in another shard, and for a shard's own business. It is not encoded.
	Target    topology.Target
	Partition []byte
	Program   command.Program
	// After is what the caller's session has already seen of the shard.
	After lane.Vector
	// Session is the part of that which its token names, and which must not have been lost.
	Session lane.Cursor
	Region  topology.Region
	Pin     bool
	Node    topology.NodeID
	// KeepPin has a Move leave a pinned partition as it is.
	KeepPin bool
	// Fenced has a Move fail unless the cluster's fence is up, so that a whole restore's cannot come after its end.
	Fenced bool
	// Founding says that a StartEmpty is for a new shard, which has served nobody. With Again it may still have had a history.
	Founding, Again bool
	// Bulk says that it is one of many, whose sender would rather wait than be refused.
	Bulk bool
	// Promoted says that a StrongRead was asked for as a local one, and has that one's limits.
	Promoted bool
	// NoMove says that the caller is a worker, and so no sign of where the partition's user is.
	NoMove bool
}

// Promote sends a local read to its partition's home.
func (r *Request) Promote() { r.Kind, r.Promoted = StrongRead, true }

// AnyCopy reports whether a local copy would serve the request, were all well.
func (r *Request) AnyCopy() bool { return r.Kind.Local() || r.Promoted }

// Clone returns a copy that shares no memory with r.
func (r *Request) Clone() *Request {
	clone := *r
	clone.Partition, clone.Program = bytes.Clone(r.Partition), r.Program.Clone()
	return &clone
}

// Result is how a call ended.
type Result struct {
	Outcome Outcome
	Reply   []byte
	// Seen covers everything that an answer reflects. A session passes it on as
	// a later call's After, and with its Marks as that call's Session.
	Seen  lane.Vector
	Marks lane.TenureIDs
	// Remembered says that the call's ONCE id has a stored outcome, so that no other
	// copy of the call can take effect.
	Remembered bool
	// Trip is roughly the part of an answer's wait that distance accounts for: a round
	// trip to the home or to its partner, and nothing for a local read.
	Trip time.Duration
	// Age is how long all that an answer shows has been final, at least. Only a home knows of any.
	Age time.Duration
	// Strain is the highest of the processes that took the call to its cell and back.
	Strain Strain
	// Branch is that of the shard, as the cell that answered knew it.
	Branch lane.Branch
}

// Strain says how short of processors a process is, from zero to MaxStrain. Sockets let in fewer calls as it rises.
type Strain uint8

// MaxStrain is that of a process whose turns have long been late.
const MaxStrain Strain = 255

// Cursor returns Seen with its Marks.
func (r *Result) Cursor() lane.Cursor { return lane.Cursor{Positions: r.Seen, Marks: r.Marks} }

// Paused is the cause for which a request is refused that has waited through a pause.
const Paused = "the node was paused while the request waited"

// A Call is a request on its way to a result.
type Call struct {
	Request
	Result
	// Waited is how much of Timeout had passed before the call was submitted.
	Waited time.Duration
	// Late, unless nil, is asked once the call's deadline has been set. It reports a pause of
	// the process that the deadline may leave out, and the call is then refused as Paused.
	Late func() bool
	// Brief tells TryRead to give up on a read that takes long or has a large reply, and
	// to set Expensive.
	Brief, Expensive bool
	// Cold is set by a TryRead that gave up because it would have had to wait for the disk.
	Cold bool
	// Uncounted leaves a call that is no client's out of the counters.
	Uncounted bool
	// Ordered says that its caller keeps the stream's reads of the partition from TryRead and LookUp until it has ended.
	Ordered bool
	// Memory is what Done will use, for loading ahead. It may be left empty.
	Memory [2]prefetch.Span
	// Done is told of the result of a submitted call. It is called once, from
	// any goroutine, and must not block.
	Done func(*Call)
}

// A Reader answers the reads that need no waiting. It is safe for concurrent use.
type Reader interface {
	// LookUp makes ready what it can without waiting, and brings the memory behind the
	// other keys near. It keeps none of them.
	LookUp(lookups *Lookups)
	// TryRead answers a Read, BoundedRead or Home on the caller's goroutine if
	// it can do so without waiting. It then appends to c.Reply, sets c.Seen and
	// returns true. It keeps nothing of c, so the call may borrow its memory.
	TryRead(c *Call) bool
}

// A Handler answers any call.
type Handler interface {
	Reader
	// Submit takes over a call of any kind, and ends it within Timeout. It does not
	// wait for the result. It may append to an empty c.Reply, or replace that. Once Done has been
	// told, it keeps nothing of the call, nor of the reply.
	Submit(c *Call)
}

// Local reports whether calls of this kind are answered from the caller's
// region's copy of the data.
func (k Kind) Local() bool { return k == Read || k == BoundedRead || k == Home || k == Survey }

// Changes reports whether calls of this kind may change a partition.
func (k Kind) Changes() bool { return k == Write || k == Move }

// ForCell reports whether calls of this kind are an operator's orders to a cell.
func (k Kind) ForCell() bool { return k >= Drain }

// Failure returns the result of a call that ended without an answer. It is
// Unknown only if the call could change something and may have arrived.
func (k Kind) Failure(sent bool, cause string) Result {
	if sent && k.Changes() {
		return Result{Outcome: Unknown, Reply: []byte(cause)}
	}
	return Result{Outcome: Refused, Reply: []byte(cause)}
}
