package transport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

type file = map[topology.NodeID]string

func withFile(f file) func(*Options) { return func(o *Options) { o.Filed = f } }

// call shakes hands with a node at an address.
func (t *Transport) call(id topology.NodeID, address string) error {
	raw, err := t.connect(address)
	if err != nil {
		return err
	}
	return t.introduce(raw, t.channel(channelKey{id, Calls}), address)
}

// Nothing differs here but the files, as between a machine and its clone.
func TestACopyIsRefusedAtItsOriginalsAddresses(t *testing.T) {
	for name, spare := range map[string]file{
		"with a spare for the node": {1: "spare:1", 2: "spare:2", 9: ""},
		"that leaves the node out":  {1: "spare:1", 2: "", 9: ""},
		"from before the node":      {1: "spare:1"},
		"that reuses an address":    {1: "real:3"},
	} {
		t.Run(name, func(t *testing.T) {
			n := &testNetwork{t: t}
			original := n.claim(2, 20, withFile(file{1: "real:1", 2: "real:2", 3: "real:3", 9: ""}))
			node := n.claim(1, 10, withFile(spare))
			gateway := n.start(FirstGatewayID, withFile(spare))
			for _, err := range []error{node.call(2, original.address()), gateway.call(2, original.address())} {
				if err == nil || !strings.Contains(err.Error(), errStranger.Error()) {
					t.Errorf("the handshake ended with %v", err)
				}
			}
			if holder := original.registry.holder(1); holder.Instance != 0 {
				t.Errorf("the copy has taken its name, as %v", holder)
			}
			if rival, _ := node.probe(2, original.address()); rival.Instance != 0 {
				t.Errorf("the original counts as a rival, %v", rival.Identity)
			}
		})
	}
}

func TestAProcessFollowsItsClusterUntilNoAddressOfItsFileIsLeft(t *testing.T) {
	n := &testNetwork{t: t}
	gateway := n.start(FirstGatewayID, withFile(file{1: "old:1", 2: "old:2"}))
	first := n.claim(1, 10, withFile(file{2: "old:2"}))
	second := n.claim(2, 20, withFile(file{1: first.address()}))
	if err := gateway.call(1, first.address()); err != nil {
		t.Errorf("after the first round: %v", err)
	}
	if err := gateway.call(2, second.address()); err != nil {
		t.Errorf("after the second: %v", err)
	}
}

func TestAnAddedNodeIsStillCalledOnceItHasANewTokenKey(t *testing.T) {
	with := func(key string) func(*Options) {
		return func(o *Options) {
			o.Filed, o.Kinship, o.Founding = file{1: "old:1"}, Setting{"the token key", key}, func() uint64 { return 1 }
		}
	}
	n := &testNetwork{t: t}
	gateway, added := n.start(FirstGatewayID, with("old")), n.claim(2, 20, with("new"))
	if gateway.call(2, added.address()) == nil {
		t.Error("a first call is taken")
	}
	gateway.landmarks.add(2, added.address()) // as a call did while their keys were the same
	if err := gateway.call(2, added.address()); err != nil {
		t.Error(err)
	}
}

func TestAFileOfAnySizeFitsInAHello(t *testing.T) {
	n, large := &testNetwork{t: t}, file{}
	for id := range topology.NodeID(4 * maxLandmarks) {
		large[id+3] = fmt.Sprint("host:", id)
	}
	if err := n.claim(1, 10, withFile(large)).call(2, n.claim(2, 20, withFile(large)).address()); err != nil {
		t.Error(err)
	}
}
