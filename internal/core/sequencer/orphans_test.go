package sequencer

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

func TestAnOrphanWritesOnlyForPartitionsThatCame(t *testing.T) {
	home, replica := newRig(t), newRig(t)
	arrive := func(r *rig, name string, at lane.Position) {
		r.s.begin(partition.Slot([]byte(name)), nil)
		r.s.putHeader([]byte(name), partition.Header{From: 1, At: at})
		r.s.commit([]byte(name), partition.Hash([]byte(name)), new(partition.Header))
		r.s.endedCold()
		r.confirm()
	}
	lanes := lane.NewState(here, 2)
	lanes.Logs[there].Modern = 5
	arrive(home, "there/came", 4)
	arrive(replica, "there/came", 4)
	arrive(home, "there/lost", 6)
	arrive(home, "there/anew", 7)
	arrive(replica, "there/anew", 7) // by another handoff, at the lost one's position
	values := [][2]string{{"here/native", "$1 v"}, {"there/lost", "$-1"}, {"there/came", "$1 v"}, {"there/anew", "$-1"}}
	for _, v := range values {
		home.write("SET {" + v[0] + "} v")
		home.expect("+OK")
	}
	entry := home.confirm()
	if err := entry.DropOrphans(0, lanes, replica.s.Cluster, replica.s.Store); err != nil {
		t.Fatal(err)
	} else if err := replica.s.Store.Apply(entry.Effects); err != nil {
		t.Fatal(err)
	}
	arrive(replica, "there/lost", 8) // so that it can be read
	for _, v := range values {
		replica.run(replica.request(call.StrongRead, "GET {"+v[0]+"}"))
		replica.proven++
		replica.s.Proved()
		replica.expect(v[1])
	}
}
