package transport

import (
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
