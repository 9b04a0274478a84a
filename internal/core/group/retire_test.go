package group

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/base/topology"
)

func (idleMachine) SetAside()                    {}
func (idleMachine) Cramped(topology.NodeID) bool { return false }

type collectingMachine struct {
	idleMachine
	applied []byte
}

func (m *collectingMachine) Apply(_ Point, data []byte, _ *pool.Ref) {
	m.applied = append(m.applied, data...)
}

// A record cannot be read from the disk until it is synced.
func TestARetiredReplicaSetsAsideEntriesThatItHasYetToSync(t *testing.T) {
	r, disk := coldReplica(t, 2)
	machine := new(collectingMachine)
	r.machine = machine
	r.log.append([]raftpb.Entry{newEntry(Point{Term: 1, Index: 3}, raftpb.EntryNormal, []byte{3})}, 0)
	if r.setAside(); disk.reads != 2 || !bytes.Equal(machine.applied, []byte{1, 2, 3}) {
		t.Errorf("with two of three entries synced, it read %d and applied %v", disk.reads, machine.applied)
	}
}
