package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
)

// rollTimeout is how long a roll call goes unanswered before it is repeated.
const rollTimeout = 10 * time.Millisecond

// A Roll asks a member whether it still follows the sender. One that does sends it back.
type Roll struct {
	Term   group.Term
	Number rollNumber
	Answer bool
}

// Code implements wire.Value.
func (m *Roll) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.Number)
	c.Bool(&m.Answer)
}

// A rollNumber counts a leader's roll calls, from a random start.
type rollNumber uint64

// A rollCall shows, without a clock, that a replica still led its cell after a strong
// read had arrived. It is Raft's ReadIndex. One is under way at a time, and the reads
// that arrive meanwhile share the next.
//
// A heartbeat would do, but its answer also makes the leader probe the member's log.
type rollCall struct {
	answered, called, wanted rollNumber

	present  []topology.NodeID // at the one that was called last
	repeatAt time.Duration
}

func newRollCall(random uint64) rollCall {
	start := rollNumber(random >> 1)
	return rollCall{answered: start, called: start}
}

// next returns the roll call that a read arriving now must wait for.
func (r *rollCall) next() rollNumber { return r.called + 1 }

// passed reports whether a quorum has answered a roll call, or else asks for it.
func (r *rollCall) passed(n rollNumber) bool {
	r.wanted = max(r.wanted, n)
	return r.answered >= n
}

// callRoll starts a roll call that is wanted, or repeats one that seems lost.
func (l *leader) callRoll() {
	r := &l.roll
	if r.answered >= r.wanted {
		return
	}
	now := l.env.Now()
	if r.answered == r.called {
		r.called, r.present = r.called+1, r.present[:0]
	} else if now < r.repeatAt {
		return
	}
	r.repeatAt = now + rollTimeout
	for _, id := range l.group.Members().Voters {
		if id != l.self.ID {
			l.env.Send(id, &Roll{Term: l.servingTerm.Term, Number: r.called})
		}
	}
}

func (c *Cell) onRoll(from topology.NodeID, m *Roll) {
	switch l := c.leader; {
	case m.Term != c.group.Term():
	case !m.Answer && c.group.Leader() == from:
		c.env.Send(from, &Roll{Term: m.Term, Number: m.Number, Answer: true})
	case m.Answer && l != nil && m.Number == l.roll.called && l.roll.answered < m.Number:
		l.notePresent(from)
	}
}

func (l *leader) notePresent(member topology.NodeID) {
	r, voters := &l.roll, l.group.Members().Voters
	if !slices.Contains(r.present, member) {
		r.present = append(r.present, member)
	}
	votes := 0
	for _, id := range voters {
		if id == l.self.ID || slices.Contains(r.present, id) {
			votes++
		}
	}
	if votes > len(voters)/2 {
		r.answered, l.tickets.retryAt = r.called, 0
		l.retryStalled()
	}
}
