package group

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
)

// The leader used to go on probing from before its log's first entry, which it
// could not send, while the follower had too much to be told to rebuild.
func TestFollowerWhoseAcknowledgementWasLostOutlivesCompaction(t *testing.T) {
	r := newReplica(t)
	hear := func(from topology.NodeID, m wire.Value) {
		r.Receive(from, m)
		r.Advance()
		r.sync()
		r.Advance()
	}
	r.welcome(1, 5, Point{})
	r.welcome(2, 5, Point{})
	r.now += time.Second
	r.Tick()
	hear(0, nil)
	hear(1, &Raft{Type: raftpb.MsgPreVoteResp, Term: 6})
	hear(1, &Raft{Type: raftpb.MsgVoteResp, Term: 6})
	hear(1, &HeartbeatResponse{Term: 6, SentAt: r.now, Ticket: 1})
	hear(2, &HeartbeatResponse{Term: 6, SentAt: r.now, Ticket: 2})
	r.Propose([]byte("first"))
	hear(0, nil)
	hear(1, &Raft{Ticket: 1, Type: raftpb.MsgAppResp, Term: 6, Index: 2})
	if r.log.Compact(2, r.applied.Index); r.log.First() != 3 {
		t.Fatalf("the log starts at %d", r.log.First())
	}

	r.sent = nil
	r.Propose([]byte("second"))
	hear(2, &HeartbeatResponse{Term: 6, SentAt: r.now, Ticket: 2, Committed: Point{Term: 6, Index: 2}})
	r.Tick()
	if !slices.ContainsFunc(r.sent, func(v wire.Value) bool {
		m, ok := v.(*Raft)
		return ok && m.Ticket == 2 && len(m.Entries) > 0
	}) {
		t.Fatal("the follower gets no more entries")
	}
}
