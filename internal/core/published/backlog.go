// Package published takes pub/sub's messages from a shard's entries to the processes that have subscribers.
//
// A message is an event in a lane's entry. Every replica keeps those that it has lately applied in a Backlog, and a
// Reader asks its region's leader for those after its cursor. All replicas apply the same entries, and a partition's in
// the same order. So a reader goes on at the next leader, and none knows of it between two requests.
package published

import (
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/redis/event"
)

const (
	// Patience is how long a reader may go without an answer. It outlasts the loss of a region's cell.
	Patience = 8 * time.Second
	// keptTime is longer by what a reader's last answer may have waited.
	keptTime = Patience + 2*time.Second
	// answerBytes bounds an answer, but for its last entry.
	answerBytes = 256 << 10
)

// A Backlog is a replica's. It is a state machine.
type Backlog struct {
	// MaxBytes may be kept, beside the oldest entry.
	MaxBytes int

	entries ring.Queue[entry]
	bytes   int
	// It has all the messages after floor, up to applied.
	floor, applied lane.Vector
}

// An entry has the messages of one in a lane.
type entry struct {
	lane   lane.ID
	events []byte
	at     time.Duration
	// upTo has each lane's last entry with messages, up to this one.
	upTo lane.Vector
}

// entryBytes is what one takes beside its messages.
const entryBytes = 128

// Reset says that the replica has data that does not continue from what it had.
func (b *Backlog) Reset(applied lane.Vector) {
	*b = Backlog{MaxBytes: b.MaxBytes, floor: applied, applied: applied}
}

// Applied follows each entry, and reports whether that has any message.
func (b *Backlog) Applied(id lane.ID, position lane.Position, events []byte, now func() time.Duration) bool {
	if b.applied[id]+1 != position {
		b.applied[id] = position - 1
		b.Reset(b.applied)
	}
	if b.applied[id] = position; len(events) == 0 {
		return false
	}
	e := entry{lane: id}
	for message := range event.All(events) {
		if message.Kind == event.Published {
			e.events = message.AppendTo(e.events)
		}
	}
	if e.events == nil {
		return false
	} else if b.entries.Len() > 0 {
		e.upTo = b.entries.Back().upTo
	}
	e.upTo[id], e.at = position, now()
	b.entries.Push(e)
	for b.bytes += entryBytes + cap(e.events); b.bytes-entryBytes-cap(b.entries.Front().events) > b.MaxBytes; {
		b.drop()
	}
	return true
}

// Tick lets go of what no reader can still ask for.
func (b *Backlog) Tick(now time.Duration) {
	for b.entries.Len() > 0 && now-b.entries.Front().at > keptTime {
		b.drop()
	}
}

func (b *Backlog) drop() {
	e := b.entries.Pop()
	b.floor[e.lane], b.bytes = e.upTo[e.lane], b.bytes-entryBytes-cap(e.events)
}

// Answer appends the reply to a Reader's request, given what the replica has applied.
func (b *Backlog) Answer(reply []byte, words [][]byte, applied lane.Vector) []byte {
	if applied != b.applied {
		b.Reset(applied)
	}
	cursor, begun := parseCursor(words)
	if !begun {
		return appendAnswer(reply, news, &applied)
	} else if !cursor.Covers(&b.floor) {
		return appendAnswer(reply, gap, &cursor)
	}
	first, end := b.entries.First(), b.entries.End()
	next := first + uint64(sort.Search(b.entries.Len(), func(i int) bool { return !cursor.Covers(&b.entries.At(first + uint64(i)).upTo) }))
	var events []byte
	for ; next < end && len(events) < answerBytes; next++ {
		if e := b.entries.At(next); e.upTo[e.lane] > cursor[e.lane] {
			events, cursor[e.lane] = append(events, e.events...), e.upTo[e.lane]
		}
	}
	if next == end {
		cursor.Merge(&applied)
	}
	if len(events) == 0 {
		return appendAnswer(reply, quiet, &cursor)
	}
	return append(appendAnswer(reply, news, &cursor), events...)
}
