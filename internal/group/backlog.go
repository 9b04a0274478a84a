package group

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/topology"
)

// While a group is applying entries, a member catches up at catchUpFactor times that
// rate, plus catchUpTickBytes at each tick. So it needs at most half as long as it was
// away, and leaves the leader's processor and the disks to the writes that are waiting.
const (
	catchUpFactor    = 3
	catchUpTickBytes = 32 << 10
)

// A backlog reads old entries for a member that is far behind. Raft is told that
// they are gone, and is prompted again once they have been read back.
type backlog struct {
	*Group
	reading bool
	entries []*raftpb.Entry // only while Raft is being prompted

	owedBytes    int // read, and not yet paid for by ticks
	appliedBytes int // since the last tick
}

// tick pays for what has been read. A group that applies nothing is idle, or else needs
// that member for a quorum, and so has no reason to go slowly.
func (b *backlog) tick() {
	paid := catchUpFactor*b.appliedBytes + catchUpTickBytes
	if b.appliedBytes == 0 {
		paid = b.owedBytes
	}
	if b.appliedBytes = 0; b.owedBytes > 0 {
		if b.owedBytes -= paid; b.owedBytes <= 0 {
			b.promptAll()
		}
	}
}

func (b *backlog) promptAll() {
	for _, p := range b.leader.peers {
		if p.ticket != 0 && !p.rebuild {
			b.prompt(p.id)
		}
	}
}

// serves reports whether a read from an index is the backlog's to do.
func (b *backlog) serves(from Index) bool { return from <= b.applied.Index && !b.log.cached(from) }

func (b *backlog) take(from, end Index) ([]*raftpb.Entry, error) {
	if len(b.entries) > 0 && Index(b.entries[0].GetIndex()) == from {
		return b.entries[:min(len(b.entries), int(end-from))], nil
	}
	if !b.reading && b.owedBytes <= 0 {
		b.read(from)
	}
	return nil, raft.ErrCompacted
}

// read fetches one message's worth of applied entries.
func (b *backlog) read(from Index) {
	node := b.raft
	b.reading = true
	b.readBack(b.log.coldRun(from, b.applied.Index), b.batchBytes, func(entries []*raftpb.Entry) {
		if b.reading = false; b.raft != node || b.leader == nil {
			return
		}
		for _, e := range entries {
			b.owedBytes += weigh(e)
		}
		b.entries = entries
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
