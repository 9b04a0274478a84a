package rejoining

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/model"
)

const size, quorum = 3, 2

type id uint8

func (i id) String() string { return string('A' + rune(i)) }

var everyone = [size]id{0, 1, 2}

// others returns the two members beside one.
func (i id) others() [size - 1]id { return [...]id{(i + 1) % size, (i + 2) % size} }

type trust uint8

const (
	broken trust = iota
	rebooted
	unbroken
)

func (t trust) String() string { return [...]string{"broken", "rebooted", "unbroken"}[t] }

type role uint8

const (
	asking role = iota // out of Raft
	follower
	candidate
	elected // a leader that has yet to append
	leader
	serving // a leader that has committed an entry of its own
	silent  // for good: only in a prospect
)

func (r role) String() string {
	return [...]string{"asking", "follower", "candidate", "elected", "leader", "serving", "silent"}[r]
}

type member struct {
	role  role
	log   log
	trust trust
	term  term
	floor log
	// outranked says that its log ends in entries that its generation has given up.
	outranked bool
	// applied is its checkpoint, which nothing but a copy can undo.
	applied log
	damaged bool
	copy    dataCopy
	// founding is what it knows of its generation's bootstrap, until that is established.
	founding founding
	// above is a generation that its next bootstrap must get past.
	above generation

	// invitations are the bootstraps on their way to it that it could still accept.
	invitations [2]bootstrap
	// It asks with a ticket if some answers are slow, and has given the answers in
	// said to the holders of those tickets. So no member names another.
	ticket uint8
	said   [2]answer

	// The rest is known only to the model.
	named  bool // a dismissal is of this member
	past   logs // every log that its disk has had
	forgot bool // its disk has lost something since it was last found unbroken
	proven bool // no reboot or loss has cost it its mark since then
	// discarded are the held writes that it has let go of by itself, since a fault last hit its disk.
	discarded facts
}

// An answer is a member's description of itself.
type answer struct {
	given    bool
	outlived bool // the member has begun another life since
	term     term
	log      log
	trust    trust
	joined   bool // it is in Raft
	sure     bool
	humble   bool // its log is no floor
	current  bool // it leads, and has a lease
	forgot   bool // known only to the model
}

type bootstrap struct {
	generation generation
	floor      log
	founding
}

// founding counts a generation's founders.
type founding struct {
	all, unbroken uint8
	// honest ones are unbroken, or else rebooted with a disk that has lost nothing.
	honest uint8
}

func (f founding) with(t trust, forgot bool) founding {
	f.all++
	if t == unbroken {
		f.unbroken++
	}
	if t == unbroken || t == rebooted && !forgot {
		f.honest++
	}
	return f
}

type state struct {
	members [size]member
	tree    tree
	// Some other region has recorded the root known, and all have recorded fence.
	known, fence generation
	// In a prospect no message is slow or lost, but a region may be silent for good.
	calm, dark bool
	left       Budget

	// The rest is known only to the model.
	committed log  // the latest
	testifies bool // the cell told other regions that this log is all that its disks have
	confirmed facts
	held      facts // confirmed by a cell not in doubt, and on some disk ever since
	forked    bool
	lowered   bool // a rebuild has cost a disk a held write
	ordered   bool // a dismissal is in force: no recovery has been committed since
}

// rename passes every reference to a log through a function.
func (s *state) rename(to func(log) log) {
	s.committed = to(s.committed)
	for i := range s.members {
		m := &s.members[i]
		m.log, m.floor, m.applied, m.copy.point = to(m.log), to(m.floor), to(m.applied), to(m.copy.point)
		for j := range m.said {
			m.said[j].log, m.invitations[j].floor = to(m.said[j].log), to(m.invitations[j].floor)
		}
		var past logs
		for l := log(1); m.past>>l != 0; l++ {
			if m.past.has(l) {
				past |= 1 << to(l)
			}
		}
		m.past = past
	}
}

// tidy forgets what can no longer matter, so that more runs meet in one state.
func (s *state) tidy() {
	for i := range s.members {
		m := &s.members[i]
		if m.past |= s.tree.prefixes(m.log); s.left.OldDisks == 0 {
			m.past = 0
		}
		m.discarded &= s.held &^ s.readable(m)
		if m.role == asking {
			m.floor, m.outranked = 0, false
		}
		if m.role == asking || s.sure(m) && s.established(m) {
			m.founding = founding{}
		}
	}
	var used logs
	s.rename(func(l log) log {
		used |= s.tree.prefixes(l)
		return l
	})
	renamed := s.tree.prune(used)
	s.rename(func(l log) log { return renamed[l] })
}

func canonical(s state) state {
	model.Sort(s.members[:])
	return s
}

func (s state) String() string {
	var parts []string
	for i, m := range s.members {
		part := fmt.Sprintf("%v %v %v %v %s", id(i), m.role, m.trust, m.term, s.tree.format(m.log))
		if m.applied != 0 {
			part += fmt.Sprintf(" applied %d", s.tree[m.applied].index)
		}
		if m.damaged {
			part += " damaged"
		}
		parts = append(parts, part)
	}
	return strings.Join(parts, " | ")
}
