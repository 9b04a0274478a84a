package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/timing"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/balance"
	"github.com/homestead-db/homestead/internal/core/health"
)

// moveTo describes a handover to a member. Starvation that came with the lead will not pass, as under a quota.
func (g *Group) moveTo(p *peer, own health.Fitness, now time.Duration) balance.Move {
	own.Processors.Passing = own.Processors.Passing && now-g.leader.since > health.ProvingTime/2
	move := g.account.MoveTo(p.load, own.Processors, now)
	move.Idle = now-g.leader.usedAt > timing.Steady
	return move
}

// noteUse counts the writes of other regions too, which wait for the cell to confirm them.
func (g *Group) noteUse(now time.Duration) {
	if l := g.leader; g.account.InUse() || l.usedUpTo != g.applied.Index {
		l.usedAt, l.usedUpTo = now, g.applied.Index
	}
}

// makeRoom hands the lead to the member that roomier has chosen, and keeps it from coming straight back.
func (g *Group) makeRoom(p *peer, own health.Fitness, now time.Duration) {
	move, led := g.moveTo(p, own, now), now-g.leader.since
	from, to := move.From, move.To
	g.logger.Info("another member has more room for the lead", "usage_percent", int(from.Usage), "its_usage_percent", int(to.Usage),
		"withheld_percent", int(from.Withheld), "saturated", from.Saturated, "trouble_percent", int(from.Trouble), "its_trouble_percent", int(to.Trouble),
		"stalled_percent", int(from.Stalled), "its_stalled_percent", int(to.PeakStalled))
	if g.respiteAbove = 0; move.Offloads() {
		g.respiteAbove = from.Taken / 2
	}
	g.gaveWay = !move.Spreads()
	switch {
	case !g.gaveWay:
	case from.Withheld >= balance.Starved: // which shows without the lead too
		g.respite.Begin(now, led, 0)
		g.account.NoteFlight()
	default:
		g.respite.BeginLong(now, led)
	}
	g.handOver(p.id, now)
}

// roomier returns the least loaded member that package balance would move the lead to, if any.
func (g *Group) roomier(own health.Fitness, successors []*peer, now time.Duration) (best *peer) {
	for _, p := range successors {
		move := g.moveTo(p, own, now)
		helps := move.Spreads() || (move.Relieves() || move.Offloads() || move.Escapes() || move.Quiets()) && p.settledFor(timing.Steady, now)
		if !helps || p.reluctant || p.fitness.Busy || p.fitness.Reachable < own.Reached || !g.asSound(p, own) || !slices.Contains(g.wanted(), p.id) || g.spares(p.id) {
			continue
		}
		if best == nil {
			best = p
			continue
		}
		// A dead node's two neighbours give in the same instant. The first has only this one's next member to give to.
		tie := 0
		if move.Spreads() && p.complete {
			tie = slices.Index(g.wanted(), best.id) - slices.Index(g.wanted(), p.id)
		}
		if cmp.Or(p.load.Surplus-best.load.Surplus, cmp.Compare(p.load.Usage, best.load.Usage), tie) < 0 {
			best = p
		}
	}
	return best
}

// successors returns the members that could take the lead, the readiest first.
func (g *Group) successors(now time.Duration) (peers []*peer) {
	for id := range topology.Either(g.wanted(), g.members.Voters) {
		if p := g.leader.peer(id); p.settledFor(0, now) && g.members.votes(id) {
			peers = append(peers, p)
		}
	}
	drawbacks := func(p *peer) (n int) {
		for _, has := range [...]bool{p.damaged, p.reluctant, !p.complete, g.trails(p), !g.inLine(p)} {
			if n *= 2; has {
				n++
			}
		}
		return n
	}
	slices.SortStableFunc(peers, func(p, q *peer) int { return drawbacks(p) - drawbacks(q) })
	return peers
}

// indispensable reports that even the readiest successor lacks entries, and has lately
// given the lead up. It would hand it straight back.
func (g *Group) indispensable(now time.Duration) bool {
	peers := g.successors(now)
	return len(peers) > 0 && peers[0].reluctant && !peers[0].complete && g.machine.Complete()
}

// Withdraw prepares for a shutdown: the replica hands the lead over, and does not
// offer to take it again.
func (g *Group) Withdraw() {
	g.withdrawn = true
	g.tickWithdrawal()
}

// tickWithdrawal waits for a bid to end, as a successor would find the lane without an owner.
func (g *Group) tickWithdrawal() {
	if g.withdrawn && g.leader != nil && !g.env.Fitness().Bidding {
		g.Resign()
	}
}

// Resign hands the lead, if this replica has it, to any member that is fit.
func (g *Group) Resign() {
	now := g.env.Now()
	if peers := g.successors(now); len(peers) > 0 && !g.leader.resigned {
		g.handOver(peers[0].id, now)
	}
}

// Handovers counts the times that the replica has handed the lead over.
func (g *Group) Handovers() uint64 { return g.handovers }

func (g *Group) handOver(to topology.NodeID, now time.Duration) {
	g.logger.Info("handing over the lead of the cell", "to", to)
	l, p := g.leader, g.leader.peer(to)
	if l.serving {
		g.machine.HandOver(&Successor{to, Succession{g.term, p.ticket, p.clock}, p.clockAt})
	}
	if g.leader != l { // Raft has refused the machine's last proposal
		return
	}
	g.handovers++
	g.transfer(to, now)
}

func (g *Group) transfer(to topology.NodeID, now time.Duration) {
	g.leader.resigned, g.leader.resignEnd = true, now+timing.Election
	g.noteLead(now)
	g.stopServing()
	g.sendAllHeld()
	if g.touch().TransferLeader(uint64(to)); g.env.Fitness().Delay > timing.Heartbeat {
		g.leader.summoned = g.leader.peer(to)
	}
}

// A Succession names one handover, and a reading of the successor's clock from before it.
type Succession struct {
	Term   Term
	Ticket uint64
	Clock  time.Duration
}

// Code implements wire.Value.
func (s *Succession) Code(c *wire.Codec) {
	wire.Int(c, &s.Term)
	wire.Int(c, &s.Ticket)
	wire.Int(c, &s.Clock)
}

// A Successor is a member that a leader is handing over to.
type Successor struct {
	ID topology.NodeID
	Succession
	readAt time.Duration // when the leader got that reading
}

// Translate returns a time on the leader's clock as one on the successor's, erring early. Zero stays long ago.
func (s *Successor) Translate(at time.Duration) time.Duration {
	if at <= 0 {
		return 0
	}
	span := at - s.readAt
	return max(0, s.Clock+span-(span-timing.Shorten(span)).Abs())
}

// Awaits reports that a handover is to this very process, whose clock has missed no time since its
// reading, and that the replica has yet to campaign.
func (g *Group) Awaits(s Succession) bool { return g.term == s.Term && g.readClock(s) }

// Succeeds reports that the replica leads by a handover, with no other leader between.
func (g *Group) Succeeds(s Succession) bool { return g.term == s.Term+1 && g.readClock(s) }

func (g *Group) readClock(s Succession) bool {
	return s.Ticket == g.follower.ticket && s.Clock > g.follower.voidedAt
}

// noteLead keeps the replica's account.
func (g *Group) noteLead(now time.Duration) {
	leads, planned := g.leader != nil && !g.leader.resigned, g.Preferred() == g.self
	g.account.Note(leads, planned, now)
	g.account.NoteBorrowed(leads && !planned && g.borrowed(g.leader.peer(g.Preferred()), now))
}

// borrowed reports that the planned member is up, and lacks the lead only for now: it is starved or noisy, or it
// seems well and is about to have it back.
func (g *Group) borrowed(p *peer, now time.Duration) bool {
	if !p.settledFor(0, now) {
		return false
	}
	own := g.env.Fitness()
	move := g.moveTo(p, own, now)
	overdue := p.fitness.Busy && p.settledFor(timing.InTurn(int(g.log.shard))+timing.Steady, now)
	return !move.Fed() || move.To.Resting || !overdue && !p.reluctant && g.asSound(p, own) && move.Restores()
}
