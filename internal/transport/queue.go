package transport

import (
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/base/pool"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// Limits on the frames that wait to be sent.
const (
	maxQueuedBytes = MaxFrameBytes + 16<<20 // for one peer and class
	maxClassBytes  = 256 << 20              // for all peers together, in one class
	// assuredBytes may wait for any peer, so that slow ones cannot silence the rest.
	assuredBytes = 2 << 20
	// frameOverheadBytes is charged for each frame, so that empty ones count too.
	frameOverheadBytes = 64
)

// An outgoing frame is one that Send has been given.
type outgoing struct {
	frameHeader
	frame []byte
	kept  bool          // frame is a copy, which may outlive Send
	since time.Duration // when it was queued
}

func (f *outgoing) keep() {
	if !f.kept {
		f.frame, f.kept = pool.Clone(f.frame), true
	}
}

// A queue holds frames for one peer, oldest first. Its owner guards it.
type queue struct {
	frames     []outgoing
	bytes      int
	classBytes *atomic.Int64 // in all queues of the class
}

// hasRoom reports whether a frame fits. Queues that ask at the same instant may
// together pass maxClassBytes, by a frame each.
func (q *queue) hasRoom(frameBytes int) bool {
	total := q.bytes + frameBytes
	return total <= assuredBytes || total <= maxQueuedBytes && int(q.classBytes.Load())+frameBytes <= maxClassBytes
}

// waitedOver reports whether the oldest frame has waited for longer than d.
func (q *queue) waitedOver(d time.Duration) bool {
	return len(q.frames) > 0 && poll.Now()-q.frames[0].since > d
}

func (q *queue) push(f outgoing) {
	f.keep()
	f.since = poll.Now()
	q.frames = append(q.frames, f)
	q.charge(len(f.frame) + frameOverheadBytes)
}

func (q *queue) pop() outgoing {
	f := q.frames[0]
	q.frames[0] = outgoing{}
	q.frames = q.frames[1:]
	q.charge(-len(f.frame) - frameOverheadBytes)
	return f
}

func (q *queue) charge(bytes int) {
	q.bytes += bytes
	q.classBytes.Add(int64(bytes))
}
