package group

import (
	"time"

	"github.com/homestead-db/homestead/internal/topology"
)

const (
	helloInterval = 30 * time.Millisecond
	// rejoinPatience is how long a replica waits for a silent member before it
	// re-forms the group with the others.
	rejoinPatience = 3 * time.Second
)

// rejoin is a replica's attempt to learn what it may have forgotten.
//
// Whatever it acknowledged or voted for, some other member knows: the leader
// has the entry, and the candidate has the term. So once all have answered it
// takes their highest term, counts its vote in that term as spent, and takes
// their best log as its floor.
//
// That reasoning fails if another member is unsure too, or stays silent. The
// replica then starts a new generation, which tells the machine that committed
// entries may be gone.
type rejoin struct {
	nonce    uint64
	deadline time.Duration
	askAt    time.Duration
	answers  map[topology.NodeID]*Welcome
}

func (g *Group) startRejoin() {
	g.rejoin = &rejoin{
		nonce:    g.nonce(),
		deadline: g.env.Now() + rejoinPatience,
		answers:  make(map[topology.NodeID]*Welcome),
	}
}

func (g *Group) tickRejoin(now time.Duration) {
	r := g.rejoin
	if now >= r.askAt {
		r.askAt = now + helloInterval
		for _, id := range g.members.Voters {
			if id != g.self && r.answers[id] == nil {
				g.env.Send(id, &Hello{Nonce: r.nonce, Members: g.members})
			}
		}
	}
	g.concludeRejoin(now)
}

func (g *Group) onHello(from topology.NodeID, m *Hello) {
	g.learn(m.Members)
	g.env.Send(from, &Welcome{
		Nonce: m.Nonce, Term: g.term, Last: g.log.last(), Members: g.members,
		Sure: g.sure(), Intact: g.intact,
		Current: g.env.Now() < g.LeaseEnd() && !g.leader.changing,
	})
}

func (g *Group) onWelcome(from topology.NodeID, m *Welcome) {
	g.learn(m.Members)
	r := g.rejoin
	if r == nil || m.Nonce != r.nonce {
		return
	}
	r.answers[from] = m
	if m.Current && m.Members.Learner == g.self && g.members.Learner == g.self {
		// It may have been a voter before, and still is to a member that missed its
		// leaving. The leader's log covers all that it promised then.
		g.finishRejoin(m.Term, m.Last)
	} else {
		g.concludeRejoin(g.env.Now())
	}
}

func (g *Group) concludeRejoin(now time.Duration) {
	r := g.rejoin
	term, best := g.term, g.log.last()
	present, sure, intact := 0, true, g.intact
	for _, id := range g.members.Voters {
		if id == g.self {
			present++
		} else if m := r.answers[id]; m != nil {
			present, sure, intact = present+1, sure && m.Sure, intact && m.Intact
			term = max(term, m.Term)
			if best.Before(m.Last) {
				best = m.Last
			}
		}
	}
	all := present == len(g.members.Voters)
	switch {
	case !g.members.votes(g.self): // only a leader can say what it is now
		clear(r.answers)
	case all && sure:
		g.finishRejoin(term, best)
	case all || now >= r.deadline && present >= g.members.quorum():
		term = term.Generation().successor(all && intact, g.env.Random())
		g.logger.Info("re-forming the cell, which may have forgotten", "members_heard", present, "term", term)
		g.finishRejoin(term, best)
	}
}

func (g *Group) finishRejoin(term Term, floor Point) {
	g.rejoin, g.term, g.floor = nil, max(g.term, term), floor
	g.startRaft()
}

// Reform makes a leader start a generation above the given one.
func (g *Group) Reform(above Generation) {
	g.raiseTerm(max(above, g.term.Generation()).successor(false, g.env.Random()))
	g.scheduleCampaign(g.env.Now())
}
