package directory

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A move stalls if its new member has no room for the replica, or does not answer the cell's leader. Only those
// two can tell that from a long copy, so either of them withdraws the move: it puts the old member back in the
// record. Every process sees the record change, and avoids that node for a while. No message is needed, so the
// new member may run an older release.
//
// A node that is avoided gets only the replicas that must move and have nowhere else to go. Such a move holds up no
// other. It goes on as soon as the node can take it, and is redirected as soon as another node can.

// avoidTime is how long a node is avoided, before it is tried again.
const avoidTime = time.Minute

// moves is what a process remembers of its region's moves.
type moves struct {
	beganAt     []time.Duration // by shard
	withdrawnAt map[topology.NodeID]time.Duration
}

func newMoves(shards int, now time.Duration) moves {
	return moves{slices.Repeat([]time.Duration{now}, shards), map[topology.NodeID]time.Duration{}}
}

// newcomer returns the node that the cell is moving to, or zero.
func (p *Placement) newcomer() topology.NodeID { return firstOutside(p.Wanted, p.Settled.Voters) }

func firstOutside(list, of []topology.NodeID) topology.NodeID {
	if i := slices.IndexFunc(list, func(id topology.NodeID) bool { return !slices.Contains(of, id) }); i >= 0 {
		return list[i]
	}
	return 0
}

// Stalled says that a node cannot join a cell. It may be repeated at every tick.
func (d *Directory) Stalled(shard topology.Shard, node topology.NodeID) {
	if len(d.amendments) > 0 || d.local().Cell(shard).newcomer() != node || d.avoids(node) {
		return
	}
	d.Logger.Warn("withdrawing a move, as the new member has no room or does not answer", "shard", shard, "member", d.local().node(node).Name)
	d.Amend(func(r *Record) error {
		r.withdraw(shard, node)
		return nil
	}, d.complain)
}

func (r *Record) withdraw(shard topology.Shard, node topology.NodeID) {
	p := r.Cell(shard)
	if former := firstOutside(p.Settled.Voters, p.Wanted); p.newcomer() == node && r.node(former) != nil {
		p.replace(node, former)
	}
}

// Silent says that a member which was to stay does not answer its cell's leader, as when its disk hangs. It may be repeated at every tick.
func (d *Directory) Silent(shard topology.Shard, member topology.NodeID) {
	if n := d.local().node(member); len(d.amendments) == 0 && n != nil && !n.Active && d.local().Cells[shard].keeps(member) {
		d.Amend(func(r *Record) error {
			r.Cells[shard].letGoFirst(member)
			return nil
		}, d.complain)
	}
}

// keeps reports whether the cell is replacing another member than this one.
func (p *Placement) keeps(member topology.NodeID) bool {
	return p.Moving() && p.Settled.Has(member) && slices.Contains(p.Wanted, member)
}

// letGoFirst has a move replace another member than it was to. No move ends until
// all who stay have recorded it, and no other begins until then.
func (p *Placement) letGoFirst(member topology.NodeID) {
	if p.keeps(member) {
		p.replace(member, firstOutside(p.Settled.Voters, p.Wanted))
	}
}

func (p *Placement) replace(from, to topology.NodeID) {
	p.Wanted = slices.Clone(p.Wanted)
	p.Wanted[slices.Index(p.Wanted, from)] = to
}

// noteMoves compares the region's record with the one before.
func (d *Directory) noteMoves(old, next *Record) {
	m, now := &d.moves, d.Env.Now()
	for shard := range next.Cells {
		was, is := old.Cell(topology.Shard(shard)).newcomer(), next.Cells[shard].newcomer()
		if was == is {
			continue
		}
		m.beganAt[shard] = now
		// The planner itself takes moves only from nodes that are drained, lost or already avoided.
		if n := next.node(was); n != nil && n.Active && !next.Cells[shard].Settled.Has(was) && !d.absent(was) && !d.avoids(was) {
			m.withdrawnAt[was] = now
		}
	}
}

func (d *Directory) avoids(node topology.NodeID) bool {
	at, withdrawn := d.moves.withdrawnAt[node]
	return withdrawn && d.Env.Now()-at < avoidTime
}
