package group

import (
	"go.etcd.io/raft/v3/raftpb"
)

// Raft asks a successor to campaign once that has acknowledged the whole log. A leader that hands over because it is
// slow would take as long again to see that answer, while its lanes' leases run out. So it also asks at once, and
// names the end of its log, which the successor waits for.

func (g *Group) summonEarly() {
	l := g.leader
	if l == nil || l.summoned == nil {
		return
	}
	p, last := l.summoned, g.log.last()
	if l.summoned = nil; p.match < last.Index {
		g.route(&raftMessage{Type: raftpb.MsgTimeoutNow, To: uint64(p.id), Term: uint64(g.term), LogTerm: uint64(last.Term), Index: uint64(last.Index)})
	}
}

// maySucceed reports whether the replica has a summons, and the log that it names.
func (g *Group) maySucceed() bool {
	m := g.follower.summons
	return m != nil && (m.Index == 0 || g.log.holds(Point{Term: Term(m.LogTerm), Index: Index(m.Index)}))
}

// answerSummons campaigns at a leader's request. Raft will not while a change of members is
// committed and unapplied, and the leader does not ask twice, so the request is then kept.
func (g *Group) answerSummons() {
	m := g.follower.summons
	if g.follower.summons = nil; !g.sure() {
		return
	}
	g.follower.followed = 0
	g.reportApplied()
	g.step(*m)
	if status := g.raft.BasicStatus(); status.Term == m.Term && Index(status.Commit) > g.applied.Index {
		g.follower.summons = m
	}
}
