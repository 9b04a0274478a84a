// Package succeeding models one cell's reads of one lane, while its leaders hand over, pass
// their proofs of freshness on, and fail.
//
// Raft and its lease are taken for granted: one replica at a time is elected, and then serves.
package succeeding

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the protocol's safeguards.
type Rules struct {
	// CoversFinal has a proof count only once the successor has applied all that its sender took to be final.
	CoversFinal bool
	// NoneUnderAFloor has a leader pass on no proof while it has yet to reach a floor.
	NoneUnderAFloor bool
	// FloorDropsIt has a successor drop the proof if it agrees to a floor before it serves.
	FloorDropsIt bool
	// BeforeCampaign has it take a proof only in the sender's term.
	BeforeCampaign bool
	// NextTermOnly has it use one only in the very next term.
	NextTermOnly bool
	// SameClock has it use none if its clock may have missed time since the reading that the proof counts from.
	SameClock bool
	// AppliesFirst has a leader apply what is final before its followers learn of that, as a former leader then answers its callers.
	AppliesFirst bool
}

// Current are the rules that the code follows.
var Current = Rules{CoversFinal: true, NoneUnderAFloor: true, FloorDropsIt: true, BeforeCampaign: true, NextTermOnly: true, SameClock: true, AppliesFirst: true}

// A Budget bounds a run.
type Budget struct{ Writes, Elections uint8 }

// The claims.
const (
	NeverBack = "a read reflects all that the region's callers have been shown"
	Bounded   = "a read reflects all that was confirmed longer ago than the bound"
)

const replicas = 3

type phase uint8

const (
	elected phase = iota
	serving
	gone
)

// A proof makes a copy fresh once that is applied up to a position.
type proof struct {
	valid bool
	upTo  uint8
}

type handover struct {
	term, to, final uint8
	proof           proof
	// missedTime says that the addressee has been suspended since its clock was read.
	missedTime bool
}

type leader struct {
	id, term              uint8
	phase                 phase
	final, applied, floor uint8
	proof                 proof
	inherited             bool
}

type state struct {
	left Budget
	// confirmed is how far the lane is final anywhere, and due how far it was a bound ago.
	confirmed, due uint8
	// recorded is how far the cell's log says so, and known how far any former leader has known.
	recorded, known uint8
	shown           uint8
	leader          leader
	// sent may arrive at any time, or several times.
	sent     handover
	received [replicas]handover
}

func (s state) String() string {
	return fmt.Sprintf("confirmed %d, due %d, recorded %d, shown %d, leader %+v", s.confirmed, s.due, s.recorded, s.shown, s.leader)
}

func (l *leader) fresh() bool { return l.proof.valid && l.applied >= l.proof.upTo }

func (l *leader) reads() bool { return l.phase == serving && l.fresh() && l.applied >= l.floor }

// Spec returns the model.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	return model.Spec[state]{
		Initial: state{left: budget, leader: leader{term: 1}},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: NeverBack, Holds: func(s *state) bool { return !s.leader.reads() || s.leader.applied >= s.shown }},
			{Name: Bounded, Holds: func(s *state) bool { return !s.leader.reads() || s.leader.applied >= s.due }},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "a successor reads beyond the log's record, on an inherited proof", Holds: func(s *state) bool {
				return s.leader.reads() && s.leader.inherited && s.leader.applied > s.recorded
			}},
		},
	}
}
