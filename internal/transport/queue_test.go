package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// stallOn makes a process stop reading a class after its first frame, until release
// is closed.
func stallOn(stalled Class, release <-chan struct{}) func(*Options) {
	return func(o *Options) {
		receive := o.Receive
		o.Receive = func(from topology.NodeID, class Class, frame []byte) {
			receive(from, class, frame)
			if class == stalled {
				<-release
			}
		}
	}
}

func TestStalledReceiverCostsBoundedMemoryAndOnlyItsClass(t *testing.T) {
	for class, sender := range map[Class]topology.NodeID{Calls: FirstGatewayID, Bulk: 1, Large: 1} {
		withAndWithoutTLS(t, func(t *testing.T, n *testNetwork) {
			release := make(chan struct{})
			defer close(release)
			a, b := n.start(sender), n.start(2, stallOn(class, release))
			frame := make([]byte, directBytes) // which the caller would write, if it could
			a.Send(2, class, frame)
			b.next(t)
			for range 2 * maxQueuedBytes / len(frame) {
				a.Send(2, class, frame)
			}
			if queued := a.queuedBytes[class].Load(); a.Stats().FramesDropped == 0 || queued > maxQueuedBytes+frameOverheadBytes {
				t.Errorf("%d bytes are queued, and %d frames were dropped", queued, a.Stats().FramesDropped)
			}
			a.Send(2, Control, nil)
			if r := b.next(t); r.class != Control {
				t.Errorf("got a frame of class %d", r.class)
			}
		})
	}
}

func TestStalledGatewaysShareOneLimitAndSpareTheOthers(t *testing.T) {
	const gateways = maxClassBytes/maxQueuedBytes + 2
	n := &testNetwork{t: t}
	node, release := n.start(1), make(chan struct{})
	defer close(release)
	connect := func(id topology.NodeID, adjust ...func(*Options)) *testNode {
		gateway := n.start(id, adjust...)
		gateway.Send(1, Calls, nil)
		node.next(t)
		return gateway
	}
	reply := make([]byte, 1<<20)
	for i := range topology.NodeID(gateways) {
		connect(FirstGatewayID+i, stallOn(Calls, release))
		for range maxQueuedBytes / len(reply) {
			node.Send(FirstGatewayID+i, Calls, reply)
		}
	}
	if queued := node.queuedBytes[Calls].Load(); queued > maxClassBytes+gateways*assuredBytes {
		t.Errorf("%d bytes are queued", queued)
	}
	healthy := connect(FirstGatewayID + gateways)
	node.Send(FirstGatewayID+gateways, Calls, reply)
	healthy.next(t)

	_ = node.Close()
	await(t, "the queues to be freed", func() bool { return node.queuedBytes[Calls].Load() == 0 })
}

func TestFramesThatWaitedTooLongAreDropped(t *testing.T) {
	n := &testNetwork{t: t}
	a := n.start(1)
	ch := a.channel(channelKey{2, Control})
	ch.held.push(outgoing{frame: numbered(1, 0)})
	ch.held.frames[0].since -= 2 * holdTime
	b := n.start(2)
	a.Send(2, Control, numbered(2, 0))
	if got := numberOf(t, b.next(t).frame); got != 2 {
		t.Errorf("got frame %d", got)
	}

	stuck := connection{writer: writer{queue: queue{classBytes: new(atomic.Int64)}}}
	stuck.writer.queue.push(outgoing{})
	stuck.writer.queue.frames[0].since -= Control.patience() + time.Second
	if accepted, _ := stuck.enqueue(new(outgoing)); accepted {
		t.Error("a frame was queued behind one that is overdue")
	}
}
