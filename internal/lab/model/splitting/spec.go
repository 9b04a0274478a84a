// Package splitting models the move of one partition from a shard to its new child, while it is written, read
// and handed off, and while movers crash or overlap.
//
// Each lane is a log whose final entries survive, as package recovery shows. A takeover, a lost region or an
// old disk takes all else: a lane's other entries, what its owner and the movers remember, and a replica's progress.
// Only an operator's order takes final entries. No step relies on the slot map, so any process's may be old for ever.
package splitting

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// StartOnce has the parent store that the child has begun, and never start it empty after that.
	StartOnce bool
	// ClearFirst empties a child that has half of a copy, before it gets another.
	ClearFirst bool
	// CompareSerial has the child take a step only in the state that its mover saw.
	CompareSerial bool
	// CloseEvery closes the range in all of the parent's lanes, and not just where the partition is.
	CloseEvery bool
	// CloseIsFinal counts a close only once two regions have it.
	CloseIsFinal bool
	// CloseIsStored has a lane's next owner find it in the data.
	CloseIsStored bool
	// Drain copies every entry before the closes.
	Drain bool
	// Link has each of the child's lanes name the end of the copy, as it would a handoff.
	Link bool
	// WaitOut lets the staleness bound pass between the closes and the opening.
	WaitOut bool
	// OpenFirst has the child refuse calls until it is open.
	OpenFirst bool
	// DeleteLast keeps the parent's copy until then.
	DeleteLast bool
	// Withhold has a parent that has lost data refuse the range until its child has answered.
	Withhold bool
	// DropOlder has a child that is not filled give up its copy before that counts as an answer.
	DropOlder bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true, true, true, true, true, true, true, true}

// A Budget bounds a run.
type Budget struct {
	Writes, Handoffs uint8
	// Takeovers replace a lane's owner, whose mover may run on. Losses take a region's memory and disks, and OldDisks set a replica back.
	Takeovers, Losses, OldDisks uint8
	// Gaps take the parent's log from a mover. Outages hide all of the child's disks for a while.
	Gaps, Outages uint8
	// Rollbacks are orders that give up final entries of the parent, and Wipes give up all that the child has.
	Rollbacks, Wipes uint8
}

// The claims.
const (
	NoLoss   = "whichever shard serves the partition has each confirmed write once"
	NoStale  = "no replica of the parent serves a read once the child has taken a write"
	InOrder  = "a replica of the child applies a write only after the copy"
	Finishes = "the move finishes"
)

type entry uint8

const (
	write entry = iota + 1
	handoff
	closing
)

// A log is one of the parent's lanes. The partition begins in the first.
type log struct {
	entries     [5]entry
	head, final uint8
	// closed is what its owner believes.
	closed bool
}

type cursor [2]uint8

func (l *log) count(kind entry, upTo uint8) (n uint8) {
	for _, e := range l.entries[:upTo] {
		if e == kind {
			n++
		}
	}
	return n
}

// data is a copy of the partition. Each write patches a counter, and deletes a key that was there at first.
type data struct {
	counter uint8
	key     bool
}

func after(writes uint8) data { return data{writes, writes == 0} }

type stage uint8

const (
	empty stage = iota
	copying
	clearing
	following
	filled
	linked
	open
)

// A record is what the child stores of the move, in the same entry as each piece of data.
type record struct {
	serial uint8
	stage  stage
	cursor cursor
	// rollback is the parent's last before the copy began.
	rollback uint8
}

// A proposal is a step on its way to the child.
type proposal struct {
	record
	sent bool
	// writes are those of the snapshot, or of the entries that it brings.
	writes   uint8
	snapshot bool
}

type mover struct {
	runs, knows bool
	record      record
	// copies says that it has the snapshot that the child has half of.
	copies, waited bool
	proposal       proposal
}

type child struct {
	record
	data                  data
	begun, hidden, linked bool
	writes                uint8
}

// A replica is of both shards, in a region whose slot map may be old for ever.
type replica struct {
	applied cursor
	fresh   [2]bool
	// These say what it has applied of the child's two lanes.
	copied, written bool
}

type state struct {
	lanes          [2]log
	noted, deleted bool // by the parent: that the child has begun, and its own copy
	child          child
	movers         [2]mover
	replica        replica
	left           Budget
	// rollback counts the parent's, and passed is the last that the child has answered for. They took givenUp writes.
	rollback, passed, givenUp uint8
}

func (s state) String() string {
	return fmt.Sprintf("%v %+v %+v %+v", s.lanes, s.child, s.movers, s.replica)
}

func (s *state) final() cursor { return cursor{s.lanes[0].final, s.lanes[1].final} }

func (s *state) count(kind entry, upTo cursor) uint8 {
	return s.lanes[0].count(kind, upTo[0]) + s.lanes[1].count(kind, upTo[1])
}

// home returns the partition's lane as of a cursor.
func (s *state) home(at cursor) uint8 { return s.count(handoff, at) }

func (r Rules) withholds(s *state) bool { return r.Withhold && s.passed < s.rollback }

// owed returns how many writes the child must have. A copy that was filled before a rollback keeps what that took.
func (s *state) owed() uint8 {
	writes := s.count(write, s.final()) + s.child.writes
	if s.child.rollback < s.rollback {
		writes += s.givenUp
	}
	return writes
}

func (r Rules) serves(c *child) bool {
	return c.begun && !c.hidden && (c.stage == open || !r.OpenFirst)
}

// Spec returns the model, which starts as the order is given.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget, movers: [2]mover{{runs: true}}},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: NoLoss, Holds: func(s *state) bool {
				return !rules.serves(&s.child) || s.child.data == after(s.owed())
			}},
			{Name: NoStale, Holds: func(s *state) bool {
				r := &s.replica
				return s.child.writes == 0 || !r.fresh[s.home(r.applied)] || s.count(closing, r.applied) > 0 || rules.withholds(s)
			}},
			{Name: InOrder, Holds: func(s *state) bool { return !s.replica.written || s.replica.copied }},
		},
		Prospects: []model.Prospect[state]{{
			Name: Finishes,
			Suppose: func(s state) []state {
				s.left = Budget{}
				return []state{s}
			},
			Goal: func(s *state) bool { return s.deleted && s.child.stage == open },
		}},
		Witnesses: []model.Predicate[state]{
			{Name: "a partition is handed to a lane that has closed", Holds: func(s *state) bool {
				return s.lanes[1].closed && !s.lanes[0].closed && s.lanes[0].count(handoff, s.lanes[0].head) > s.home(s.final())
			}},
			{Name: "the copy starts again after a close", Holds: func(s *state) bool { return s.lanes[0].closed && s.child.stage == clearing }},
			{Name: "two movers have steps under way", Holds: func(s *state) bool { return s.movers[0].proposal.sent && s.movers[1].proposal.sent }},
			{Name: "a child outlives its parent's history", Holds: func(s *state) bool { return s.deleted && s.child.rollback < s.rollback && s.givenUp > 0 }},
			{Name: "a parent serves again after a rollback", Holds: func(s *state) bool { return s.passed > 0 && s.lanes[0].entries[s.lanes[0].final] == write }},
			{Name: "both shards have taken writes", Holds: func(s *state) bool { return s.child.writes > 0 && s.count(write, s.final()) > 0 }},
		},
	}
}
