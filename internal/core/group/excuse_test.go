package group

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/storage/provenance"
)

func TestAFolderIsExcusedOnlyIfItHasJustMissedARecovery(t *testing.T) {
	const former, missed Generation = 1, 2
	for name, c := range map[string]struct {
		sighted        provenance.FolderEpoch
		stops, excused bool
	}{
		"it has":                         {excused: true},
		"another folder served":          {sighted: provenance.FolderEpoch{Generation: missed}},
		"it stops amid its folder epoch": {stops: true},
	} {
		r := startReplica(t, memoryMarks{}, 5)
		r.log.memory = provenance.FolderState{FolderEpoch: provenance.FolderEpoch{Generation: former}}
		tell := func(seen provenance.FolderEpoch, from ...topology.NodeID) {
			for _, id := range from {
				r.Receive(id, &RejoinResponse{
					Nonce: r.nonce(), Term: 6, Last: Point{Term: 6, Index: 9}, Standing: LogRank{RecoveryGeneration: missed, Point: Point{Term: 6, Index: 9}}, Members: founders,
					Life: 1, Joined: true, Sure: true, Led: true, Memory: provenance.FolderState{Sightings: []provenance.Sighting{{ID: r.self, FolderEpoch: seen}}},
				})
			}
		}
		tell(c.sighted, 1, 2)
		m := &r.log.memory
		if tell(m.FolderEpoch, 1); !m.Forgot {
			t.Errorf("%s: it is excused before both others have recorded its folder epoch", name)
		}
		if c.stops {
			r.Group = New(Config{
				Account: r.account, Self: r.self, Checkpoint: Checkpoint{Members: founders}, Log: r.log, Marks: r.marks,
				Env: r, Machine: idleMachine{}, Logger: r.logger,
			})
		}
		if tell(m.FolderEpoch, 1, 2); r.raft == nil || m.Forgot == c.excused || c.excused && m.Since() != former {
			t.Errorf("%s: it has joined: %t, with %+v", name, r.raft != nil, *m)
		}
	}
}
