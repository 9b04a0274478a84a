// Package published takes pub/sub's messages from a shard's entries to the processes that have subscribers.
//
// A message is an event in a lane's entry. Every replica keeps those that it has lately applied in a Backlog, and a
// Reader asks its region's leader for those after its cursor that pass its Filter. All replicas apply the same entries, and
// a partition's in the same order. So a reader goes on at the next leader, and none knows of it between two requests.
package published

import (
	"sort"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/ring"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/event"
)

const (
	// Patience is how long a reader may go without an answer. It outlasts the loss of a region's cell.
	Patience = 8 * time.Second
	// keptTime is longer by what a reader's last answer may have waited.
	keptTime = Patience + 2*time.Second
	// answerBytes bounds an answer, but for its last entry.
	answerBytes = 256 << 10
	// A reader gets its next cursor once so many messages have been passed over, or answerBytes of them. That bounds the
	// work of answering a lingering request anew, and keeps others' messages from pushing its cursor out of the backlog.
	maxPassedOver = 1000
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
	lane     lane.ID
	events   []byte
	messages []message
	at       time.Duration
	// upTo has each lane's last entry with messages, up to this one.
	upTo lane.Vector
}

// A message has its partition's hash, and where it ends among its entry's events.
type message struct {
	partition uint64
	end       int
}

func (e *entry) bytes() int {
	const entryBytes, messageBytes = 152, 16
	return entryBytes + cap(e.events) + messageBytes*cap(e.messages)
}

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
	for one := range event.All(events) {
		if one.Kind == event.Published {
			var m event.Message
			_ = wire.Decode(one.Body, &m) // a reader that gets it fails
			e.events = one.AppendTo(e.events)
			e.messages = append(e.messages, message{partition.Hash(partition.Of(m.Channel)), len(e.events)})
		}
	}
	if e.events == nil {
		return false
	} else if b.entries.Len() > 0 {
		e.upTo = b.entries.Back().upTo
	}
	e.upTo[id], e.at = position, now()
	b.entries.Push(e)
	for b.bytes += e.bytes(); b.bytes-b.entries.Front().bytes() > b.MaxBytes; {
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
	b.floor[e.lane], b.bytes = e.upTo[e.lane], b.bytes-e.bytes()
}

// Answer appends the reply to a Reader's request, given what the replica has applied.
func (b *Backlog) Answer(reply []byte, words [][]byte, applied lane.Vector) []byte {
	if applied != b.applied {
		b.Reset(applied)
	}
	cursor, filter, prompt, begun := parseRequest(words)
	if !begun {
		return appendAnswer(reply, news, &applied)
	} else if !cursor.Covers(&b.floor) {
		return appendAnswer(reply, gap, &cursor)
	}
	first, end := b.entries.First(), b.entries.End()
	next := first + uint64(sort.Search(b.entries.Len(), func(i int) bool { return !cursor.Covers(&b.entries.At(first + uint64(i)).upTo) }))
	var events []byte
	var passedOver, passedBytes int
	for ; next < end && len(events) < answerBytes; next++ {
		e, start := b.entries.At(next), 0
		if e.upTo[e.lane] <= cursor[e.lane] {
			continue
		}
		for _, m := range e.messages {
			if filter.Passes(m.partition) {
				events = append(events, e.events[start:m.end]...)
			}
			start = m.end
		}
		cursor[e.lane], passedOver, passedBytes = e.upTo[e.lane], passedOver+len(e.messages), passedBytes+e.bytes()
	}
	if next == end {
		cursor.Merge(&applied)
	}
	if len(events) == 0 && !prompt && passedOver < maxPassedOver && passedBytes < min(answerBytes, b.MaxBytes/4) {
		return appendAnswer(reply, quiet, &cursor)
	}
	return append(appendAnswer(reply, news, &cursor), events...)
}
