package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/transport/resolver"
)

// A testProxy stands before a node, and acknowledges all that it is sent.
type testProxy struct {
	dials, hellos atomic.Int64 // a dial that loses the race with another says nothing
	// dead is how many of the first connections pass nothing on, and paused holds all of them up.
	dead   atomic.Int64
	paused sync.RWMutex
}

func (n *testNetwork) proxyFor(id topology.NodeID) *testProxy {
	p, listener := &testProxy{}, must(net.Listen("tcp", "127.0.0.1:0"))
	n.t.Cleanup(func() { _ = listener.Close() })
	target, _ := n.addresses.Swap(id, listener.Addr().String())
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			number := p.dials.Add(1)
			if far, err := net.Dial("tcp", target.(string)); err == nil {
				go p.pump(number, near, far, sync.OnceFunc(func() { p.hellos.Add(1) }))
				go p.pump(number, far, near, func() {})
			}
		}
	}()
	return p
}

func (p *testProxy) pump(number int64, from io.Reader, to io.WriteCloser, spoke func()) {
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if n > 0 {
			spoke()
		}
		p.paused.RLock()
		dead := number <= p.dead.Load()
		p.paused.RUnlock()
		if err != nil && dead {
			return
		} else if err != nil {
			_ = to.Close()
			return
		} else if !dead {
			_, _ = to.Write(buffer[:n])
		}
	}
}

func (n *testNode) onLoop(f func()) {
	done := make(chan struct{})
	n.loops.main.Post(func() { f(); close(done) })
	<-done
}

// tick lets time pass for the connections on the main loop.
func (n *testNode) tick() { n.onLoop(n.loops.main.tick) }

// stopTicking leaves all ticks to the test, once there is a connection.
func (n *testNode) stopTicking(t *testing.T) {
	await(t, "a connection to be watched", func() (watched bool) {
		n.onLoop(func() {
			n.loops.main.ticker.Stop()
			watched = len(n.loops.main.connections) > 0
		})
		return watched
	})
}

func (n *testNode) connection(t *testing.T, peer topology.NodeID, class Class) (c *connection) {
	ch := n.channel(channelKey{peer, class})
	await(t, "a connection", func() bool {
		ch.mu.Lock()
		defer ch.mu.Unlock()
		if len(ch.connections) > 0 {
			c = ch.connections[0]
		}
		return c != nil
	})
	return c
}

func TestAConnectionThatAProxyKeepsOpenIsReplaced(t *testing.T) {
	t.Parallel()
	withAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		for i, from := range []topology.NodeID{1, FirstGatewayID} {
			to := topology.NodeID(2 + i)
			a, b, proxy := network.start(from), network.start(to), network.proxyFor(to)
			for _, class := range []Class{Writes, Calls, Control} {
				a.Send(to, class, []byte("before"))
				b.next(t)
			}
			idle, theirs := a.connection(t, to, Calls), b.connection(t, from, Calls)
			proxy.dead.Store(proxy.dials.Load())

			await(t, "a frame to arrive over a new connection, and the idle one to be closed", func() bool {
				a.Send(to, Control, []byte("after"))
				a.tick()
				return len(b.frames) > 0 && idle.isClosed()
			})
			await(t, "the peer, which has noticed nothing, to be given a new one", theirs.isClosed)
		}
	})
}

func TestAPausedPeerKeepsItsConnectionsAndGetsOneProbeAtATime(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	a, b, proxy := network.start(1), network.start(2), network.proxyFor(2)
	classes := []Class{Writes, Calls, Control}
	for _, class := range classes {
		a.Send(2, class, []byte("before"))
		b.next(t)
	}
	began, hellos := time.Now(), proxy.hellos.Load()
	proxy.paused.Lock()
	for _, class := range classes {
		a.Send(2, class, []byte("meanwhile"))
	}
	await(t, "a probe to stall, and another to follow", func() bool {
		a.tick()
		return proxy.hellos.Load() >= hellos+2
	})
	if took := time.Since(began); took < handshakeTimeout {
		t.Errorf("the peer was dialled twice in %v", took)
	}
	proxy.paused.Unlock()
	for range classes {
		b.next(t) // which a new connection would have lost
	}
	if a.log.contains("gone silent") {
		t.Error("a connection was closed")
	}
}

func TestAPeerThatHasNothingToSayAnswersAPing(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	a, b := network.start(1), network.start(2)
	a.Send(2, Calls, []byte("unanswered"))
	b.next(t)
	c := a.connection(t, 2, Calls)
	a.stopTicking(t)
	b.stopTicking(t)
	await(t, "the frame to have left", c.writer.isIdle)
	a.onLoop(func() {
		c.watch.heard = false
		c.watch.sent.Store(true)
		for range pingTicks {
			c.tick()
		}
	})
	await(t, "its answer", func() (heard bool) {
		a.onLoop(func() { heard = c.watch.heard })
		return heard
	})
}

func TestAReceiverSpeaksUpWhileALongFrameArrives(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	a, b := network.start(1), network.start(2)
	a.Send(2, Calls, []byte("first"))
	b.next(t)
	sender, receiver := a.connection(t, 2, Calls), b.connection(t, 1, Calls)
	a.stopTicking(t)
	b.onLoop(func() { receiver.watch.heard, receiver.watch.received = false, false })
	await(t, "the frame to have left", sender.writer.isIdle)
	sender.write(append(frameHeader{length: 1 << 20, sequence: 2}.append(nil), bytes.Repeat([]byte{1}, 100)...))
	sender.socket.Flush()
	await(t, "a word from the receiver", func() (heard bool) {
		b.tick()
		a.onLoop(func() { heard = sender.watch.heard })
		return heard
	})
}

func TestAPeerWhoseLoopIsStuckIsDialledLessAndLessOften(t *testing.T) {
	t.Parallel()
	network, stuck := &testNetwork{t: t}, make(chan struct{})
	a, b := network.start(1), network.start(2)
	defer close(stuck)
	b.loops.main.Post(func() { <-stuck })
	for silences := range 3 {
		a.Send(2, Calls, []byte("anyone there?"))
		c, waited := a.connection(t, 2, Calls), 0
		await(t, "the connection to be closed", func() bool {
			a.onLoop(func() {
				if !c.isClosed() {
					if c.tick(); c.watch.silence != nil {
						waited = c.watch.unanswered
					}
				}
			})
			return c.isClosed()
		})
		if want := ticksPerHoldTime << silences; waited < want {
			t.Errorf("connection %d was given %d ticks, want %d", silences+1, waited, want)
		}
	}
}

func TestAPeerIsDialledAgainWhileTheNameServersFail(t *testing.T) {
	t.Parallel()
	network := &testNetwork{t: t}
	var down atomic.Bool
	var failures atomic.Int64
	names := resolver.New(func(context.Context, string) ([]string, error) {
		if down.Load() {
			failures.Add(1)
			return nil, errors.New("no name server answers")
		}
		return []string{"127.0.0.2", "127.0.0.1"}, nil // of which the first leads nowhere
	})
	a, b := network.start(1, func(o *Options) { o.Resolver = names }), network.start(2)
	_, port, _ := net.SplitHostPort(b.options.Listener.Addr().String())
	network.addresses.Store(topology.NodeID(2), "two.test:"+port)
	a.Send(2, Calls, []byte("before"))
	b.next(t)

	down.Store(true)
	await(t, "a lookup to fail", func() bool {
		_, _ = names.Resolve(t.Context(), "two.test:"+port)
		return failures.Load() > 0
	})
	a.Send(2, Control, []byte("after"))
	b.next(t)
}
