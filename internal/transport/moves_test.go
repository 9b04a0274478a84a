package transport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestAnotherRegionRefusesANodesOldHost(t *testing.T) {
	n := &testNetwork{t: t}
	far := func(o *Options) { o.Region = 1 }
	peer, old, node := n.claim(1, 10), n.claim(2, 20, far), n.claim(2, 21, far)
	_ = old.expectEvicted(t, peer, Twin)
	node.expectHeard(t, peer)
}

func TestANodeIsFoundAtTheAddressThatItAnnounced(t *testing.T) {
	n := &testNetwork{t: t}
	node := n.claim(2, 20)
	peer := n.claim(1, 10, func(o *Options) { o.Announced = func(topology.NodeID) string { return node.address() } })
	n.addresses.Store(topology.NodeID(2), peer.address()) // which is not its own
	peer.Send(2, Control, []byte("first"))
	await(t, "a connection", func() bool {
		peer.Send(2, Control, []byte("again"))
		return node.Stats().FramesReceived > 0
	})
}

// residences has node 2 at an address as of version 7, if any.
type residences struct {
	own     uint64
	address string
}

func (r residences) Residence() uint64 { return r.own }

func (r residences) HasLeft(id topology.NodeID, address string, residence uint64) bool {
	return id == 2 && r.address != "" && address != r.address && 0 < residence && residence < 7
}

func resident(own uint64, address string) func(*Options) {
	return func(o *Options) {
		o.Residences, o.Announced = residences{own, address}, func(topology.NodeID) string { return address }
	}
}

func TestAnOldHostIsRefusedWhileItsNodeIsDown(t *testing.T) {
	for region := range topology.Region(2) {
		n := &testNetwork{t: t}
		in := func(o *Options) { o.Region = region }
		old, node := n.claim(2, 20, in, resident(5, "")), n.claim(2, 21, in, resident(7, ""))
		peer := n.claim(1, 10, resident(7, node.address()))
		node.expectHeard(t, peer)
		_ = node.Close()
		_ = old.expectEvicted(t, peer, Moved)
		n.claim(2, 21, in).expectHeard(t, peer)
	}
}

func TestAnOldHostThatIsListedWaitsOnlyForItsNodeToStop(t *testing.T) {
	n := &testNetwork{t: t}
	far := func(o *Options) { o.Region = 1 }
	node := n.claim(2, 21, far, resident(7, ""))
	peer := n.claim(1, 10, resident(7, node.address()))
	_ = n.claim(2, 20, far, resident(5, "")).expectEvicted(t, peer, Twin)
	_ = node.Close()
	n.claim(2, 20, far, resident(5, "")).expectHeard(t, peer)
}

func TestAPeerThatMissedAMovePrefersTheNewHost(t *testing.T) {
	n := &testNetwork{t: t}
	peer, old := n.claim(1, 10, resident(5, "")), n.claim(2, 20, resident(5, ""))
	old.expectHeard(t, peer)
	n.claim(2, 21, resident(7, "")).expectHeard(t, peer)
	await(t, "the old host to be cut off", func() bool { return old.Stats().Connections == 0 })
}

// A backup has the addresses of the cluster that it was made of.
func TestARestoredNodeIsRefusedAtTheAddressesInItsBackup(t *testing.T) {
	for setting, of := range map[string]func(cluster uint64) func(*Options){
		"the founding": func(cluster uint64) func(*Options) {
			return func(o *Options) { o.Founding = func() uint64 { return cluster } }
		},
		"the key": func(cluster uint64) func(*Options) {
			return func(o *Options) { o.Kinship = Setting{"the key", fmt.Sprint(cluster)} }
		},
	} {
		t.Run(setting, func(t *testing.T) { expectKeptApart(t, setting, of(1), of(2)) })
	}
}

func expectKeptApart(t *testing.T, setting string, ofOriginal, ofRestored func(*Options)) {
	n := &testNetwork{t: t}
	original := n.claim(2, 20, ofOriginal)
	restored := n.claim(1, 10, ofRestored)
	dial := func() error { return restored.call(2, original.address()) }

	// Lookup has the address, as it does that of a node which only the backup's records list.
	if err := dial(); err == nil || !strings.Contains(err.Error(), "disagree on "+setting) {
		t.Errorf("at an address that is not listed, the handshake ended with %v", err)
	}
	if holder := original.registry.holder(1); holder.Instance != 0 {
		t.Errorf("the restored node has taken its name, as %v", holder)
	}
	if rival, _ := restored.probe(2, original.address()); rival.Instance != 0 {
		t.Errorf("the original counts as a rival, %v", rival.Identity)
	}

	filed := func(o *Options) { o.Filed = map[topology.NodeID]string{2: original.address()} }
	restored = n.claim(3, 30, ofRestored, filed) // as while a key is being replaced
	if err := dial(); err != nil {
		t.Errorf("at the listed address, the handshake ended with %v", err)
	}
}
