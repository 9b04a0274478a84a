package group

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// The leader has inherited a promise, at 3, of a recovery that has not ended in its log.
func TestACopyWaitsForProvisionalEntriesThatTheMemberMayHave(t *testing.T) {
	const former Term = 5
	first := Generation(0).Successor(0)
	for name, p := range map[string]*peer{
		"it has ended the recovery": {standing: LogRank{RecoveryGeneration: first.Generation(), Point: Point{Term: first, Index: 4}}, kept: Point{Term: first, Index: 4}},
		"it is still in doubt":      {standing: LogRank{Point: Point{Term: former, Index: 1}}, kept: Point{Term: first, Index: 3}},
	} {
		r := startReplica(t, memoryMarks{}, former)
		r.log.append([]raftpb.Entry{
			newEntry(Point{Term: first, Index: 2}, raftpb.EntryNormal, nil), newEntry(Point{Term: first, Index: 3}, raftpb.EntryNormal, []byte("promise")),
		}, former.Generation())
		if owed := r.owedTo(p, r.lastKept().Index); owed != 3 {
			t.Errorf("%s, and is given a copy from entry %d", name, owed)
		}
	}
}
