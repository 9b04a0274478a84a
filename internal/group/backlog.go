package group

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A backlog reads old entries for a member that is far behind. Raft is told that
// they are gone, and is prompted again once they have been read back.
type backlog struct {
	*Group
	reading bool
	entries []*raftpb.Entry // only while Raft is being prompted
}

// serves reports whether a read from an index is the backlog's to do.
func (b *backlog) serves(from Index) bool { return from <= b.applied.Index && !b.log.cached(from) }

func (b *backlog) take(from, end Index) ([]*raftpb.Entry, error) {
	if len(b.entries) > 0 && Index(b.entries[0].GetIndex()) == from {
		return b.entries[:min(len(b.entries), int(end-from))], nil
	}
	if !b.reading {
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
		b.entries = entries
		for _, p := range b.leader.peers {
			if p.ticket != 0 && !p.rebuild {
				b.prompt(p.id)
			}
		}
		b.entries = nil
	})
}
