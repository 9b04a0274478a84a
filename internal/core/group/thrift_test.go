package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A former leader that applied ahead of the present one could confirm a write that
// the region's next read would miss.
func TestFollowersAreNotToldToApplyAheadOfTheLeader(t *testing.T) {
	r := newReplica(t)
	p := &peer{id: 2, ticket: 1}
	r.leader, r.applied, r.sent = &leader{peers: []*peer{p}}, Point{Term: 1, Index: 5}, nil
	r.sendAppend(p, &raftMessage{Type: raftpb.MsgApp, Index: uint64(9), Commit: uint64(9)})
	if len(r.sent) != 1 || r.sent[0].(*Raft).Commit != 5 {
		t.Fatalf("a leader that has applied 5 entries sent %+v", r.sent)
	}
}
