package group

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A backlog reads old entries for a member that is far behind. Each is a read of
// the disk, and thousands of those on the host's goroutine would cost the node
// its leases. So Raft is told that they are gone, and is prompted again once they
// have been read in the background.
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

// read fetches one message's worth of applied entries, which can no longer change.
func (b *backlog) read(from Index) {
	var batch []stored
	for index, bytes := from, 0; b.serves(index) && bytes < b.batchBytes; index++ {
		s := b.log.entries[index-b.log.First()]
		batch, bytes = append(batch, s), bytes+int(s.at.Length)+entryOverheadBytes
	}
	entries, node := make([]*raftpb.Entry, len(batch)), b.raft
	var err error
	b.reading = true
	b.env.Background(func() {
		for i := 0; i < len(batch) && err == nil; i++ {
			entries[i], err = b.log.read(batch[i].at)
		}
	}, func() {
		b.reading = false
		if b.raft != node || b.leader == nil || from < b.log.First() {
			return // then their segment may have been released, which is no failure
		}
		if err != nil {
			b.log.fail(err)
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
