// Package history checks a record of clients' requests and replies against
// Homestead's promises. It knows nothing of sockets or clocks, so real runs and
// simulations share it.
//
// Clients treat each partition as a journal: a write appends an id that no other
// write has, and learns its position; a read returns the last id; an audit
// returns all of them. The longest audit therefore reveals the order in which
// the writes took effect, and no checker has to search for it.
package history

import (
	"fmt"
	"strings"
	"time"
)

// ID names a write. Only attempts at the same ONCE write share one. Zero is none.
type ID uint64

// Kind says what an operation asked for.
type Kind string

// The kinds of operation.
const (
	Write Kind = "write" // append ID to the journal
	Read  Kind = "read"  // return the journal's last entry as ID
	Audit Kind = "audit" // a Read that returns the whole Journal
	Scan  Kind = "scan"  // walk over the keys, for one that the write ID made
	Route Kind = "route" // return the partition's Home and Epoch
	Move  Kind = "move"  // re-home the partition to Home
)

// Level is the consistency that a read asked for.
type Level string

// The levels of reads and audits.
const (
	Session Level = "session"
	Bounded Level = "bounded"
	Strong  Level = "strong"
)

// Outcome says how an operation ended.
type Outcome string

// The outcomes of an operation.
const (
	OK      Outcome = "ok"
	Aborted Outcome = "aborted" // the write's guard failed
	Refused Outcome = "refused" // TRYAGAIN, or never sent
	Unknown Outcome = "unknown" // UNKNOWN, or no reply came
	Invalid Outcome = "invalid" // a reply that the interface does not allow
)

// Op is one request and its reply. Each retry is an Op of its own.
type Op struct {
	Kind      Kind   `json:"kind"`
	Partition string `json:"partition"`
	// Region and Node say where the request was sent.
	Region string `json:"region"`
	Node   string `json:"node,omitempty"`
	// Start is no later than the request, and End no earlier than the reply. They
	// count from any origin that the whole history shares.
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Distance is the part of that time that was surely spent on the network: the
	// quickest round trip between the recorder and the node.
	Distance time.Duration `json:"distance,omitempty"`

	// Session names the token or the connection that the request relied on, and
	// Step orders that session's requests. Zero is no session.
	Session uint64 `json:"session,omitempty"`
	Step    int    `json:"step,omitempty"`
	// Ordered is set if the session is one connection, whose requests must take
	// effect in order even when they are pipelined.
	Ordered bool  `json:"ordered,omitempty"`
	Level   Level `json:"level,omitempty"`

	// ID is the entry that a write appends, the one that a read found last, or the
	// write whose key a scan looks for.
	ID ID `json:"id,omitempty"`
	// A Guarded write aborts unless exactly Expect guarded writes precede it.
	Guarded bool `json:"guarded,omitempty"`
	Expect  int  `json:"expect,omitempty"`

	Outcome Outcome `json:"outcome"`
	// Position is the journal's length after a confirmed write.
	Position int    `json:"position,omitempty"`
	Journal  []ID   `json:"journal,omitempty"`
	Found    bool   `json:"found,omitempty"`
	Home     string `json:"home,omitempty"`
	Epoch    string `json:"epoch,omitempty"`
	// Detail is the text of an error, for people.
	Detail string `json:"detail,omitempty"`
}

// Fault is a stretch of time during which something was wrong.
type Fault struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
	// Isolated names a region that could not send to any other, or could not hear
	// any other, from Start all the way to End.
	Isolated string `json:"isolated,omitempty"`
	// Mute says that the isolated region could not send.
	Mute bool `json:"mute,omitempty"`
	// Down lists nodes that may have been unable to answer, and were so only
	// between Start and End.
	Down []string `json:"down,omitempty"`
}

// History is everything that happened in a run, in any order. It needs an audit
// of each partition, made after the partition's other operations ended.
type History struct {
	Ops    []Op
	Faults []Fault
}

// Overlaps reports whether the operation was under way during the fault.
func (f Fault) Overlaps(op *Op) bool { return op.Start <= f.End && f.Start <= op.End }

// contains reports whether the operation surely began and ended during the fault.
func (f Fault) contains(op *Op, uncertainty time.Duration) bool {
	return f.Start+uncertainty < op.Start && op.End+uncertainty < f.End
}

func (op *Op) confirmed() bool { return op.Kind == Write && op.Outcome == OK }

// observed reports whether the operation is a read or an audit that was answered.
func (op *Op) observed() bool { return (op.Kind == Read || op.Kind == Audit) && op.Outcome == OK }

// scanned reports whether the operation is a scan that was answered.
func (op *Op) scanned() bool { return op.Kind == Scan && op.Outcome == OK }

// sighted reports whether the operation shows that the journal held its last entry.
func (op *Op) sighted() bool { return op.observed() || op.scanned() && op.Found }

// last returns the newest entry that a read or an audit saw, or a scan's ID.
func (op *Op) last() ID {
	if len(op.Journal) > 0 {
		return op.Journal[len(op.Journal)-1]
	}
	return op.ID
}

// describe renders the operation on one line, with times counted from origin.
func (op *Op) describe(origin time.Duration) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%9.4fs to %9.4fs  %s", (op.Start - origin).Seconds(), (op.End - origin).Seconds(), op.Region)
	if op.Node != "" {
		fmt.Fprintf(&b, " (%s)", op.Node)
	}
	if op.Session != 0 {
		fmt.Fprintf(&b, " session %x step %d", op.Session, op.Step)
	}
	fmt.Fprintf(&b, "  %s: %s", op.request(), op.Outcome)
	if op.Outcome == OK {
		b.WriteString(op.answer())
	}
	if op.Detail != "" {
		fmt.Fprintf(&b, " %q", op.Detail)
	}
	return b.String()
}

func (op *Op) request() string {
	switch {
	case op.Guarded:
		return fmt.Sprintf("write %x if %d guarded writes precede it", op.ID, op.Expect)
	case op.Kind == Write:
		return fmt.Sprintf("write %x", op.ID)
	case op.Kind == Move:
		return "move to " + op.Home
	case op.Kind == Route:
		return "route"
	case op.Kind == Scan:
		return fmt.Sprintf("scan for write %x", op.ID)
	}
	return fmt.Sprintf("%s %s", op.Level, op.Kind)
}

func (op *Op) answer() string {
	switch op.Kind {
	case Write:
		return fmt.Sprintf(", at position %d", op.Position)
	case Read:
		return fmt.Sprintf(", saw %x", op.ID)
	case Audit:
		return fmt.Sprintf(", saw %d entries ending in %x", len(op.Journal), op.last())
	case Scan:
		return fmt.Sprintf(", found: %t", op.Found)
	case Route:
		return fmt.Sprintf(", home %s in epoch %s", op.Home, op.Epoch)
	}
	return ""
}
