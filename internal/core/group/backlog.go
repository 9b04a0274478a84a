package group

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// While a group is applying entries, a member catches up at catchUpFactor times that rate, and
// so needs at most half as long as it was away. If the leader's node is busy, it gains only a
// quarter. That always ends, and leaves the processor and the disks to the writes that are waiting.
const (
	catchUpFactor = 3
	// catchUpBytes are read at a time, and are free in each tick in which the group applies nothing.
	catchUpBytes = 128 << 10
)

// A backlog reads old entries for a member that is far behind. Raft is told that
// they are gone, and is prompted again once they have been read back.
type backlog struct {
	*Group
	reading bool
	entries []raftpb.Entry // only while Raft is being prompted
	more    bool           // Raft's last append stopped short of their end

	owedBytes    int           // read, and not yet paid for by ticks
	appliedBytes int           // since the last tick
	appliedAt    time.Duration // the last tick with any
}

// tick pays for what has been read. A group that has long applied nothing is idle, or else needs
// that member for a quorum, and so has no reason to go slowly.
func (b *backlog) tick(now time.Duration) {
	if b.appliedBytes > 0 {
		b.appliedAt = now
	}
	paid := cmp.Or(catchUpFactor*b.appliedBytes, catchUpBytes)
	if b.hurries(now) {
		paid = b.owedBytes
	} else if b.owedBytes > 0 && b.env.Fitness().Busy {
		paid = b.appliedBytes + b.appliedBytes/4
	}
	if b.appliedBytes = 0; b.owedBytes > 0 {
		if b.owedBytes -= paid; b.owedBytes <= 0 {
			b.promptAll()
		}
	}
}

func (b *backlog) hurries(now time.Duration) bool { return now-b.appliedAt > holdTime }

func (b *backlog) promptAll() {
	for _, p := range b.leader.peers {
		if p.ticket != 0 && !p.stale && (p.flowing || b.env.Now() >= p.crossingUntil) {
			b.feed(p)
		}
	}
}

// feed prompts Raft until a member has been sent all that was read. Each prompt yields one append.
func (b *backlog) feed(p *peer) {
	for range max(len(b.entries), 1) {
		b.more = false
		if b.prompt(p.id); !b.more || !p.flowing {
			return
		}
	}
}

// followHint asks a member that has refused an append to acknowledge what it does share with
// the leader. Raft would go back to its last acknowledgement, which after a restart is its checkpoint.
func (g *Group) followHint(p *peer, m *Raft) {
	if hint := (Point{Term: Term(m.LogTerm), Index: Index(m.RejectHint)}); m.Reject && hint.Index > p.match && g.log.holds(hint) {
		g.env.Send(p.id, &Raft{Ticket: p.ticket, Type: raftpb.MsgApp, Term: m.Term, LogTerm: m.LogTerm, Index: m.RejectHint})
	}
}

// take returns one message's worth of what has been read, or else starts a read.
func (b *backlog) take(from, end Index) ([]raftpb.Entry, error) {
	if i := slices.IndexFunc(b.entries, func(e raftpb.Entry) bool { return Index(e.Index) == from }); i >= 0 {
		rest, n := b.entries[i:min(len(b.entries), i+int(end-from))], 0
		for bytes := 0; n < len(rest) && bytes < b.batchBytes; n++ {
			bytes += weigh(rest[n])
		}
		b.more = n < len(rest)
		return rest[:n:n], nil
	}
	if !b.reading && b.owedBytes <= 0 {
		b.read(from)
	}
	return nil, raft.ErrCompacted
}

// read fetches little enough that sending it holds up no write, unless none is waiting.
func (b *backlog) read(from Index) {
	bytes := catchUpBytes
	if b.hurries(b.env.Now()) {
		bytes = max(bytes, b.batchBytes)
	}
	node := b.raft
	b.reading = true
	b.readBack(b.log.coldRun(from, b.log.last().Index), bytes, func(entries []raftpb.Entry) {
		if b.reading = false; b.raft != node || b.leader == nil {
			return
		}
		for _, e := range entries {
			b.owedBytes += weigh(e)
		}
		// It may have followed another leader meanwhile.
		b.entries = slices.DeleteFunc(entries, func(e raftpb.Entry) bool { return !b.log.holds(pointOf(e)) })
		b.promptAll()
		b.entries = nil
	})
}

// Matched returns how much of the log a member is known to have. Only a leader knows of any.
func (g *Group) Matched(id topology.NodeID) Index {
	if p := g.leader.peer(id); p != nil {
		return p.match
	}
	return 0
}
