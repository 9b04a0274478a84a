package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/lab/knownbug"
)

func TestOnlyAMachineThatWasGivenAnAddressDialsIt(t *testing.T) {
	for _, restored := range []bool{true, false} {
		c := newCrowd(t, 3)
		c.cluster.Nodes[4].PeerAddr = "old:1"
		m := c.members[0]
		config := m.Config
		config.Save = func(saved []byte) { config.Saved = saved }
		New(config).Tick()

		if c.cluster.Nodes[4].PeerAddr = "new:1"; !restored {
			config.FormerAddresses = []string{"old:1"}
		}
		m.Directory = New(config)
		if m.MayDial("old:1") == restored || m.MayDial("later:1") {
			t.Errorf("restored: %t; at its start it may dial the old address: %t, and a later one: %t", restored, m.MayDial("old:1"), m.MayDial("later:1"))
		}
		c.run(3 * time.Second)
		if m.Announced(5) != "old:1" || m.MayDial("old:1") == restored || m.MayDial("later:1") == restored {
			t.Errorf("restored: %t; it may dial %s: %t, and a later one: %t", restored, m.Announced(5), m.MayDial("old:1"), m.MayDial("later:1"))
		}
	}
}

func TestANodeOfABackupMustBeListed(t *testing.T) {
	c := newCrowd(t, 3)
	for i := range c.cluster.Nodes {
		c.cluster.Nodes[i].PeerAddr = "spare:1"
	}
	record := *foundingRecord(c.cluster, 0)
	record.Nodes = append(record.Nodes, Node{Node: topology.Node{ID: 8, Name: "added"}, Active: true}, Node{Node: topology.Node{ID: 9, Name: "drained"}})
	record.Nodes[1].Active = false // but it still has replicas
	c.cluster.Nodes[1].PeerAddr = ""
	if names, err := Unlisted(pack(wire.Newest, &record), c.cluster); err != nil || !slices.Equal(names, []string{"2", "added"}) {
		t.Errorf("it misses %q: %v", names, err)
	}
}

// Only a new founding or token key then keeps it out of the real cluster, and a copy that is put back by hand may have neither.
func TestAGatewayDialsNoAddressOfABackupsThatItHearsOfLate(t *testing.T) {
	c := newCrowd(t, 3)
	gateway := c.start(topology.Node{ID: 7, Name: "gateway"}, true)
	c.run(3 * time.Second)
	restored := *gateway.local()
	restored.Version, restored.Nodes = 1, slices.Clone(restored.Nodes)
	restored.Nodes[1].PeerAddr = "original:1"
	if gateway.adopt(&restored); gateway.Announced(2) != "original:1" {
		t.Fatal("it has not taken the record")
	}
	knownbug.Expect(t, "restored-copy-joins-its-original", func(t testing.TB) {
		if gateway.MayDial("original:1") {
			t.Error("it may dial the original")
		}
	})
}
