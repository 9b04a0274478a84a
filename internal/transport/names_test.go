package transport

import (
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A claimant is a node that has a claim to its name.
type claimant struct {
	*testNode
	evicted chan error
	holders atomic.Value // as last saved
}

// claim starts a node, and lists its address.
func (n *testNetwork) claim(id topology.NodeID, instance Instance, adjust ...func(*Options)) *claimant {
	c := &claimant{evicted: make(chan error, 1)}
	c.testNode = n.start(id, func(o *Options) {
		o.Claim = Identity{instance, o.Listener.Addr().String()}
		o.Evicted = func(why error) { c.evicted <- why }
		o.SaveHolders = func(data []byte) { c.holders.Store(data) }
		for _, f := range adjust {
			f(o)
		}
	})
	return c
}

func (n *testNetwork) list(c *claimant) { n.addresses.Store(c.options.Self, c.address()) }

func (c *claimant) address() string { return c.options.Listener.Addr().String() }

func (c *claimant) expectHeard(t *testing.T, by *claimant) {
	t.Helper()
	c.Send(by.options.Self, Control, []byte(c.address()))
	if got := by.next(t); string(got.frame) != c.address() {
		t.Fatalf("the frame was %q", got.frame)
	}
}

func (c *claimant) expectEvicted(t *testing.T, by *claimant, want Eviction) error {
	t.Helper()
	c.Send(by.options.Self, Calls, []byte("from the evicted"))
	select {
	case why := <-c.evicted:
		if !errors.Is(why, want) {
			t.Fatal("it was evicted since", why)
		}
		return why
	case got := <-by.frames:
		t.Fatalf("the peer took %q", got.frame)
	case <-time.After(testTimeout):
		t.Fatal("it was not evicted")
	}
	return nil
}

func TestATwinIsRefused(t *testing.T) {
	for name, c := range map[string]struct{ met, listed bool }{
		"by a peer that knows the node":            {true, true},
		"by a peer that has yet to meet it":        {false, true},
		"by a peer whose file has the twin's host": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := &testNetwork{t: t, tls: mutualTLS()}
			peer, node := n.claim(1, 10), n.claim(2, 20)
			if c.met {
				node.expectHeard(t, peer)
			}
			twin := n.claim(2, 21)
			if c.listed {
				n.list(node)
			}
			if why := twin.expectEvicted(t, peer, Twin); !strings.HasSuffix(why.Error(), "as this node, at "+node.address()) {
				t.Error("the twin was told:", why)
			}
			node.expectHeard(t, peer)
			peer.expectHeard(t, node)
		})
	}
}

func TestATwinThatCameFirstGivesWay(t *testing.T) {
	n := &testNetwork{t: t}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	address := listener.Addr().String()
	peer, twin := n.claim(1, 10), n.claim(2, 21, func(o *Options) { o.Claim.Address = address })
	n.addresses.Store(topology.NodeID(2), address)
	twin.expectHeard(t, peer) // once the address has been silent for long enough

	node := n.claim(2, 20, func(o *Options) {
		_ = o.Listener.Close()
		o.Listener, o.Claim.Address = listener, address
	})
	n.list(node)
	node.expectHeard(t, peer)
	await(t, "the twin to be cut off", func() bool { return twin.Stats().Connections == 0 })
	_ = twin.expectEvicted(t, peer, Superseded)
}

func TestAFormerHolderIsNeverTakenBack(t *testing.T) {
	n := &testNetwork{t: t}
	peer := n.claim(1, 10)
	for _, instance := range []Instance{20, 20, 21} { // a start, a restart and a move
		node := n.claim(2, instance)
		node.expectHeard(t, peer)
		_ = node.Close()
	}
	_ = n.claim(2, 20).expectEvicted(t, peer, Superseded)

	_ = peer.Close()
	peer = n.claim(1, 10, func(o *Options) { o.SavedHolders = peer.holders.Load().([]byte) })
	old := n.claim(2, 20)
	peer.Send(2, Control, []byte("to the evicted"))
	await(t, "the peer to refuse what it dialled", func() bool { return peer.log.contains(Superseded.Error()) })
	_ = old.expectEvicted(t, peer, Superseded)
	n.claim(2, 22).expectHeard(t, peer)
}

func TestNoFormerHolderIsForgotten(t *testing.T) {
	n := &testNetwork{t: t}
	peer := n.claim(1, 10)
	var node *claimant
	for instance := range Instance(40) {
		if node != nil {
			_ = node.Close()
		}
		node = n.claim(2, 20+instance)
		node.expectHeard(t, peer)
	}
	first := n.claim(2, 20)
	_ = first.expectEvicted(t, peer, Superseded)
	_ = first.Close()

	_ = peer.Close()
	peer = n.claim(1, 11)
	node.Send(1, Calls, []byte("to a peer that lost its disk"))
	peer.next(t)
	_ = node.Close()
	_ = n.claim(2, 20).expectEvicted(t, peer, Superseded)
}

func TestAHolderLearnsOfItsPredecessorFromAPeerThatDialsIt(t *testing.T) {
	n := &testNetwork{t: t}
	peer, first := n.claim(1, 10), n.claim(2, 20)
	first.expectHeard(t, peer)
	_ = first.Close()
	second := n.claim(2, 21)
	peer.Send(2, Calls, []byte("to the second"))
	second.next(t)
	if former := second.registry.holder(2).Former; !slices.Equal(former, []Instance{20}) {
		t.Fatal("it knows of", former)
	}
}

func TestAPeerThatLostItsDiskLearnsOfFormerHolders(t *testing.T) {
	n := &testNetwork{t: t}
	peer := n.claim(1, 10)
	first := n.claim(2, 20)
	first.expectHeard(t, peer)
	_ = first.Close()
	second := n.claim(2, 21)
	second.expectHeard(t, peer)

	_ = peer.Close()
	peer = n.claim(1, 11)
	peer.expectHeard(t, second)
	_ = second.Close()
	_ = n.claim(2, 20).expectEvicted(t, peer, Superseded)
}
