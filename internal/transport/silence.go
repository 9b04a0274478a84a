package transport

// The kernel ends a connection whose data stays unacknowledged. But a proxy acknowledges all that
// it is given, even if its own connection onward is dead. So each end also listens for the other:
//
//  1. If it has sent frames and hears nothing, it sends a ping, which asks for an answer.
//  2. If that stays unanswered, it probes the peer over a new connection, and keeps the old one.
//  3. A paused peer stalls the probe too, and is left alone. Otherwise the old connection is
//     closed, unless it has spoken up meanwhile, and dialled again.
//
// A ping can wait for long behind large frames. So an end that receives, and has nothing to
// send, says that it is there without being asked.
//
// Time is counted in ticks of the connection's own loop, so a process that was paused or busy
// does not blame its peer.

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

const (
	ticksPerHoldTime = 4
	// pingTicks of silence come before a ping, so that a request that is being answered needs none.
	pingTicks = 2
	// graceTicks follow a probe, as a peer that has just resumed answers both in any order.
	graceTicks = 2
	// maxSilences bounds how often the wait for an answer is doubled.
	maxSilences = 4
)

var errSilent = errors.New("the peer has not answered on it")

func tickInterval() time.Duration { return holdTime / ticksPerHoldTime }

// A silenceWatch is the part of a connection that notices when nothing comes back.
type silenceWatch struct {
	// These say what has happened since the last tick. Only the first is for other goroutines.
	sent     atomic.Bool // a frame, or else there is another reason to expect a word
	heard    bool        // any byte
	received bool        // a frame other than padding

	*silence // nil unless a word is expected
}

// A watchedSocket lies under TLS, whose records can take seconds to cross a slow link.
type watchedSocket struct {
	*poll.Socket
	watch *silenceWatch
}

func (s watchedSocket) Read(b []byte) (int, error) {
	n, err := s.Socket.Read(b)
	s.watch.heard = s.watch.heard || n > 0
	return n, err
}

// A silence is one wait for a word from the peer. Its counts are of ticks.
type silence struct {
	lasted int
	// pingAt is how much the kernel had taken before the ping, once that has been sent.
	pingAt     int64
	pinged     bool
	unanswered int // since the ping left this machine

	probing, confirmed atomic.Bool
	graced             int
}

// tick watches over each of the loop's connections.
func (l *loop) tick() {
	for c := range l.connections {
		c.tick()
	}
}

func (c *connection) tick() {
	w := &c.watch
	sent, heard, received := w.sent.Swap(false), w.heard, w.received || c.reader.headerBytes > 0
	w.heard, w.received = false, false
	switch {
	case heard:
		w.silence = nil
		c.channel.silences = 0
		if received && !sent {
			c.signal(0)
		}
	case w.silence != nil:
		c.endure(w.silence)
	case sent:
		w.silence = &silence{lasted: 1}
	}
}

// endure takes a silence one tick further.
func (c *connection) endure(s *silence) {
	ch := c.channel
	switch s.lasted++; {
	case s.lasted < pingTicks:
	case !s.pinged:
		// While frames are queued the kernel is pushing back, and it knows whether they move.
		if c.writer.isIdle() {
			s.pingAt, s.pinged = c.socket.Delivered()+int64(c.socket.Undelivered()), true
			c.signal(wantsReturn)
		}
	case s.confirmed.Load():
		if s.graced++; s.graced >= graceTicks {
			c.abandon()
		}
	case c.socket.Delivered() > s.pingAt:
		if s.unanswered++; s.unanswered == 1 && ch.class == Control {
			ch.transport.doubtPeer(ch.peer)
		}
		// A peer whose loop is stuck still answers probes. Each new connection gives it longer.
		if s.unanswered >= int(ch.class.patience()/tickInterval())<<ch.silences && !s.probing.Swap(true) {
			ch.transport.confirm(ch.peer, s)
		}
	}
}

// signal sends the least padding. Format 5's releases answer a ping with a full packet.
func (c *connection) signal(first byte) {
	c.channel.mu.Lock()
	defer c.channel.mu.Unlock()
	c.enqueuePadding([]byte{first})
}

// confirm finds out in the background whether a new connection would do better. A peer gets one
// probe at a time, however many of its connections are silent.
func (t *Transport) confirm(peer topology.NodeID, s *silence) {
	node, ok := t.options.Lookup(peer)
	if !ok { // a gateway, which does this from its end
		return
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.channels == nil {
		return
	}
	t.workers.Go(func() {
		_, err, _ := t.probes.Do(fmt.Sprint(peer), func() (any, error) { return t.probe(peer, node.PeerAddr) })
		if errors.Is(err, errStalled) {
			s.probing.Store(false)
		} else {
			s.confirmed.Store(true)
		}
	})
}

// abandon replaces a silent connection. It dials at once, as that is all that will tell the peer.
func (c *connection) abandon() {
	ch, t := c.channel, c.channel.transport
	t.complain("closing a connection that has gone silent", "peer", ch.peer, "class", ch.class)
	ch.silences = min(ch.silences+1, maxSilences)
	c.readErr = errSilent
	t.doubtPeer(ch.peer)
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.disconnect(); !ch.closed {
		ch.startDialling()
	}
}

// doubtPeer expects a word on each connection to a peer. They tend to die together, and one
// that is idle should not be found dead only when a write needs it.
func (t *Transport) doubtPeer(peer topology.NodeID) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for class := range classCount {
		if ch := t.channels[channelKey{peer, class}]; ch != nil {
			ch.mu.Lock()
			for _, c := range ch.connections {
				c.watch.sent.Store(true)
			}
			ch.mu.Unlock()
		}
	}
}
