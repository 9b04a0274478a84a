// Package offloading models when a cell's members may give up their own copy of a history file, and
// when an object may be deleted from the bucket, while the lead moves, members are replaced and the bucket is emptied.
//
// Every member has applied the file's entries. A rebuild is one step.
package offloading

import (
	"fmt"

	"github.com/homestead-db/homestead/internal/lab/model"
)

// Rules are the safeguards.
type Rules struct {
	// WholeLeader lets a member offload only on its leader's word that it has every file on its disk.
	WholeLeader bool
	// Recheck has it look at its role again after the upload.
	Recheck bool
	// CountLeaving has it count as partial from then on, although its file is still there.
	CountLeaving bool
	// SpareUploads keeps the sweep from an object that no stub names yet.
	SpareUploads bool
	// ReadyToSweep keeps a node that is not ready from objects that it knows nothing of.
	ReadyToSweep bool
	// NewcomerKeeps has a new member keep the file until the one that it replaces has left.
	NewcomerKeeps bool
}

// Current are the rules that the code follows.
var Current = Rules{true, true, true, true, true, true}

// A Budget bounds a run. The lead moves at any time.
type Budget struct {
	// Emptyings are of the bucket. Wipes lose a disk, and Unmounts hide one for a while.
	Emptyings, Wipes, Unmounts uint8
}

// The claims.
const (
	OnADisk = "while no disk is lost, some disk has the file, whatever the bucket does"
	InReach = "while the bucket is not emptied, it has the object of every stub that may be used again"
)

// A phase is how far a member's offloading has got.
type phase uint8

const (
	local phase = iota
	uploaded
	leaving
	offloaded
	empty
)

type member struct {
	phase phase
	// hidden is what a volume has that is not mounted, or empty.
	hidden      phase
	object, may bool
	// word is a heartbeat on its way, from a leader that was whole, which a later term voids only once the member has heard of that.
	word bool
}

type state struct {
	members       [3]member
	newcomer      phase
	leader        uint8
	left          Budget
	emptied, lost bool
}

func (s state) String() string {
	return fmt.Sprintf("%+v leader %d", s.members, s.leader)
}

func (s *state) any(holds func(member) bool) bool {
	return holds(s.members[0]) || holds(s.members[1]) || holds(s.members[2])
}

func (m member) onDisk() bool { return m.phase < offloaded }

func (m member) readable() bool { return m.onDisk() || m.phase == offloaded && m.object }

// Spec returns the model, which starts with the file on every disk.
func Spec(rules Rules, budget Budget) model.Spec[state] {
	m := member{hidden: empty}
	return model.Spec[state]{
		Initial: state{members: [3]member{m, m, m}, newcomer: empty, left: budget},
		Next:    func(s state, steps *model.Steps[state]) { step{rules, s, steps}.all() },
		Invariants: []model.Predicate[state]{
			{Name: OnADisk, Holds: func(s *state) bool { return s.lost || s.any(member.onDisk) }},
			{Name: InReach, Holds: func(s *state) bool {
				return s.emptied || !s.any(func(m member) bool { return (m.phase == offloaded || m.hidden == offloaded) && !m.object })
			}},
		},
		Witnesses: []model.Predicate[state]{
			{Name: "the first leader and one other have offloaded", Holds: func(s *state) bool {
				return s.members[0].phase == offloaded && s.members[1].phase == offloaded
			}},
		},
	}
}

// step lists what can happen in one state.
type step struct {
	Rules
	from  state
	steps *model.Steps[state]
}

func (x step) all() {
	if s := x.from; s.left.Emptyings > 0 {
		s.left.Emptyings--
		s.emptied, s.members[0].object, s.members[1].object, s.members[2].object = true, false, false, false
		x.steps.Add(&s, "the bucket is emptied")
	}
	for i := range uint8(len(x.from.members)) {
		offer := func(possible bool, what string, change func(*state, *member)) {
			if s := x.from; possible {
				if change(&s, &s.members[i]); s != x.from {
					x.steps.Add(&s, "%d %s", i, what)
				}
			}
		}
		x.roles(i, offer)
		x.files(i, offer)
		x.faults(i, offer)
		x.moves(i, offer)
	}
}

type offerer func(possible bool, what string, change func(*state, *member))

func (x step) roles(i uint8, offer offerer) {
	from, own, leader := x.from, x.from.members[i], x.from.members[x.from.leader]
	whole := leader.phase < leaving || leader.phase == leaving && !x.CountLeaving
	offer(own.phase != empty, "leads", func(s *state, m *member) { s.leader, m.may, m.word = i, false, false })
	offer(i != from.leader && (whole || !x.WholeLeader), "is sent word", func(_ *state, m *member) { m.word = true })
	offer(own.word, "may offload", func(_ *state, m *member) { m.may, m.word = true, false })
	offer(own.may, "may no longer", func(_ *state, m *member) { m.may = false })
}

func (x step) files(i uint8, offer offerer) {
	own := x.from.members[i]
	offer(own.phase == local && own.may, "uploads", func(_ *state, m *member) { m.phase, m.object = uploaded, true })
	offer(own.phase == uploaded && (own.may || !x.Recheck), "decides", func(_ *state, m *member) { m.phase = leaving })
	offer(own.phase == leaving, "deletes its file", func(_ *state, m *member) { m.phase = offloaded })
	offer(own.onDisk(), "restarts", func(_ *state, m *member) { m.phase, m.may = local, false })
	offer(own.phase == offloaded && own.object, "fetches", func(_ *state, m *member) { m.phase = local })
	unnamed := own.phase == local || own.phase == uploaded && !x.SpareUploads || own.phase == empty && !x.ReadyToSweep
	offer(unnamed, "sweeps", func(_ *state, m *member) { m.object = false })
	// A folder that another has replaced never counts again.
	offer(!own.readable() && x.from.members[x.from.leader].readable(), "is rebuilt", func(_ *state, m *member) { m.phase, m.hidden = local, empty })
}

func (x step) moves(i uint8, offer offerer) {
	newcomer, own, leads := x.from.newcomer, x.from.members[i], i == x.from.leader
	offer(leads && newcomer == empty && own.readable(), "copies to a newcomer", func(s *state, _ *member) { s.newcomer = local })
	offer(leads && newcomer == local && own.phase < leaving && !x.NewcomerKeeps, "lets the newcomer offload", func(s *state, _ *member) { s.newcomer = offloaded })
	offer(!leads && newcomer != empty, "is replaced by the newcomer", func(s *state, m *member) {
		*m, s.newcomer = member{phase: newcomer, hidden: empty, object: newcomer == offloaded}, empty
	})
}

func (x step) faults(i uint8, offer offerer) {
	left, own := x.from.left, x.from.members[i]
	offer(left.Wipes > 0, "loses its disk", func(s *state, m *member) {
		s.left.Wipes--
		s.lost, m.phase, m.may = true, empty, false
	})
	offer(left.Unmounts > 0 && own.phase == offloaded, "starts without its volume", func(s *state, m *member) {
		s.left.Unmounts--
		m.phase, m.hidden, m.may = empty, offloaded, false
	})
	offer(own.hidden != empty, "gets its volume back", func(_ *state, m *member) { m.phase, m.hidden = m.hidden, empty })
}
