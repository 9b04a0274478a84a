package sequencer

import "github.com/homestead-db/homestead/internal/base/ring"

// A call's sender paces the bytes of its request. It cannot know how many the call adds to the
// lane: a write's effects, or the reply to a logged read, which is kept until the lane reaches it.

const (
	// backlogBytes bounds a lane's entries that are ordered and not yet applied. Calls that add
	// bulkyBytes or more wait for room under it. The others have as much again to themselves.
	backlogBytes = 16 << 20
	bulkyBytes   = 4 << 10
	// A bulky call is swollen if it adds over swelling times its own size, as a COPY does. One
	// partition's wait while they have swollenBytes in the backlog.
	swelling     = 4
	swollenBytes = 2 << 20

	backlogFull = "overloaded: writes are arriving faster than the regions can store them"
)

// backlog counts a lane's entries that are ordered and not yet applied.
type backlog struct {
	bytes, bulkyBytes int
	entries           ring.Queue[share]
	swollen           map[uint64]int // bytes by partition, the next entry's included
}

// A share is one entry's part of the backlog.
type share struct {
	bytes, bulkyBytes int
	swollen           []swollenCall
}

type swollenCall struct {
	hash  uint64
	bytes int
}

func (b *backlog) hasRoom(t *task) bool {
	return t.bytes < bulkyBytes || b.bytes <= backlogBytes && (b.swollen[t.hash] < swollenBytes || !t.swollen())
}

func (t *task) swollen() bool { return t.bytes > swelling*t.Request.Program.Size() }

// add counts a task in the next entry's share.
func (b *backlog) add(t *task, e *share) {
	if t.bytes < bulkyBytes {
		return
	}
	if e.bulkyBytes += t.bytes; t.swollen() {
		e.swollen = append(e.swollen, swollenCall{t.hash, t.bytes})
		b.swollen[t.hash] += t.bytes
	}
}

func (b *backlog) appended(e share) {
	b.entries.Push(e)
	b.bytes, b.bulkyBytes = b.bytes+e.bytes, b.bulkyBytes+e.bulkyBytes
}

func (b *backlog) applied() {
	if b.entries.Len() == 0 {
		return
	}
	e := b.entries.Pop()
	b.bytes, b.bulkyBytes = b.bytes-e.bytes, b.bulkyBytes-e.bulkyBytes
	for _, c := range e.swollen {
		if b.swollen[c.hash] -= c.bytes; b.swollen[c.hash] == 0 {
			delete(b.swollen, c.hash)
		}
	}
}

// admit decides whether to run a call, and gives the cause if not.
func (s *Sequencer) admit(t *task) (cause string) {
	switch {
	case !t.Logged():
	case s.backlog.bytes-s.backlog.bulkyBytes > backlogBytes:
		return backlogFull
	case s.Log.Full():
		return "the log is full of writes that two regions have yet to receive"
	}
	return ""
}
