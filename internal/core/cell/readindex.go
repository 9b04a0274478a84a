package cell

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/sequencer"
)

// readIndexTimeout is how long a ReadIndex goes unanswered before it is repeated.
const readIndexTimeout = 10 * time.Millisecond

// A ReadIndex asks a member whether it still follows the sender. One that does sends it back.
type ReadIndex struct {
	Term   group.Term
	Number sequencer.ReadIndex
	Answer bool
}

// Code implements wire.Value.
func (m *ReadIndex) Code(c *wire.Codec) {
	wire.Int(c, &m.Term)
	wire.Int(c, &m.Number)
	c.Bool(&m.Answer)
}

// readIndexes show, without a clock, that a replica still led its cell after a strong
// read had arrived. One round is under way at a time, and the reads that arrive
// meanwhile share the next. They are numbered from a random start.
//
// A heartbeat would do, but its answer also makes the leader probe the member's log.
type readIndexes struct {
	answered, asked, wanted sequencer.ReadIndex

	present  []topology.NodeID // at the one that was asked last
	repeatAt time.Duration
}

func newReadIndexes(random uint64) readIndexes {
	start := sequencer.ReadIndex(random >> 1)
	return readIndexes{answered: start, asked: start}
}

// next returns the round that a read arriving now must wait for.
func (r *readIndexes) next() sequencer.ReadIndex { return r.asked + 1 }

// passed reports whether a quorum has answered a round, or else asks for it.
func (r *readIndexes) passed(n sequencer.ReadIndex) bool {
	r.wanted = max(r.wanted, n)
	return r.answered >= n
}

// askReadIndex starts a round that is wanted, or repeats one that seems lost.
func (l *leader) askReadIndex() {
	r := &l.readIndex
	if r.answered >= r.wanted {
		return
	}
	now := l.env.Now()
	if r.answered == r.asked {
		r.asked, r.present = r.asked+1, r.present[:0]
	} else if now < r.repeatAt {
		return
	}
	r.repeatAt = now + readIndexTimeout
	for _, id := range l.group.Members().Voters {
		if id != l.self.ID {
			l.env.Send(id, &ReadIndex{Term: l.servingTerm.Term, Number: r.asked})
		}
	}
}

func (c *Cell) onReadIndex(from topology.NodeID, m *ReadIndex) {
	switch l := c.leader; {
	case m.Term != c.group.Term():
	case !m.Answer && c.group.Leader() == from:
		c.env.Send(from, &ReadIndex{Term: m.Term, Number: m.Number, Answer: true})
	case m.Answer && l != nil && m.Number == l.readIndex.asked && l.readIndex.answered < m.Number:
		l.notePresent(from)
	}
}

func (l *leader) notePresent(member topology.NodeID) {
	r, voters := &l.readIndex, l.group.Members().Voters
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
		r.answered = r.asked
		for s := range l.owned {
			s.Proved()
		}
	}
}
