// Package event defines what feeds and sends are made of: the notes that a write leaves in its
// lane's entry, and the records and requests by which package outbox acts on them.
package event

import (
	"iter"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// Since is the format that brought feeds and sends.
const Since wire.Version = 6

// PartsSince is the format from which a batch may have part of an entry, and a shard's progress be for part of the streams.
const PartsSince wire.Version = 7

// A Kind says what an event's Body is. The numbers are stored.
type Kind uint8

// The kinds of event.
const (
	// Changed has the fields of a feed's entry.
	Changed Kind = iota
	// Erased has the name of a partition, whose values must leave the feeds.
	Erased
	// Sent has a Send that its sender has stored. Since format 8 that lacks its Command, which the effects have.
	Sent
	// Restored has nothing. A restore has stored some sends.
	Restored
	// Installed has the lane's new Catalog.
	Installed
	// Progressed has the shard's new Progress.
	Progressed
	// Fenced and Unfenced have the name of a partition that a restore writes in steps.
	Fenced
	Unfenced
	// Split has the lane's new split.Record, since format 8.
	Split Kind = 100
	// Published has a Message, since format 8.
	Published Kind = 112
)

// An Event is something that a write has done, beside its effects.
type Event struct {
	Kind Kind
	// Feeds are those that it is for, and Hash picks one stream of each. It is the partition's.
	Feeds []FeedID
	Hash  uint16
	Body  []byte
}

// Code implements wire.Value.
func (e *Event) Code(c *wire.Codec) {
	wire.Int(c, &e.Kind)
	feeds := len(e.Feeds) // wire.Refill would move the codec to the heap
	if wire.Int(c, &feeds); c.Decoding() {
		c.Require(feeds >= 0 && feeds <= MaxFeeds)
		e.Feeds = append(e.Feeds[:0], make([]FeedID, min(max(feeds, 0), MaxFeeds))...)
	}
	for i := range e.Feeds {
		wire.Int(c, &e.Feeds[i])
	}
	wire.Int(c, &e.Hash)
	c.Bytes(&e.Body)
}

// ForFeeds reports whether the event is to be appended to streams.
func (e *Event) ForFeeds() bool { return e.Kind <= Erased }

// AnyForFeeds reports whether one of some events is.
func AnyForFeeds(events []byte) bool {
	for e := range All(events) {
		if e.ForFeeds() {
			return true
		}
	}
	return false
}

// Encode returns any of this package's values as it is stored and sent, in the earliest format that can hold it.
func Encode(v wire.Value) []byte {
	format := Since
	if later, ok := v.(interface{ needsFormat7() bool }); ok && later.needsFormat7() {
		format = 7
	} else if other, ok := v.(interface{ Since() wire.Version }); ok {
		format = other.Since()
	}
	return format.Append(make([]byte, 0, 128), stamped{v})
}

// Decode undoes Encode. Byte slices in v alias the input.
func Decode(encoded []byte, v wire.Value) error { return wire.Decode(encoded, stamped{v}) }

type stamped struct{ wire.Value }

func (s stamped) Code(c *wire.Codec) {
	c.Stamp()
	s.Value.Code(c)
}

// AppendTo adds the event to a run of them.
func (e *Event) AppendTo(events []byte) []byte {
	c := Since.Encoder(events)
	e.Code(&c)
	return c.Buffer()
}

// All yields a run of encoded events. Each is valid until the next, but for its Body.
func All(events []byte) iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		var e Event
		for c := Since.Decoder(events); c.More(); {
			if e.Code(&c); c.Err() != nil || !yield(&e) {
				return
			}
		}
	}
}

// Backlogged has the Receivers that are far behind with the shard's sends. It is from format 8.
const Backlogged Kind = 88

// An Op is the first word of a program in mode command.Relay. Each may be repeated without harm.
type Op string

// The operations, with the words that follow each. All run in the partition that they are about.
const (
	// Deliver takes a Parcel for one receiver, runs as many of its sends as it can, and replies with a Receipt.
	Deliver Op = "deliver"
	// Abandon is Deliver for sends that cannot be delivered. In place of its command, each has the record of its failure.
	Abandon Op = "abandon"
	// Settle takes a Parcel from one sender, and deletes its sends there.
	Settle Op = "settle"

	// Define takes a Feed, and adds it to the master catalog. Retire takes a feed's name, and marks it
	// as dropped, unless a Feed follows that has another ID. Forget takes a Feed, and removes it. Each replies with the Catalog.
	Define Op = "define"
	Retire Op = "retire"
	Forget Op = "forget"
	// Raise and Lift set the master's Fence, and reply with the Catalog. Given a version in decimal, they fail unless it has that.
	Raise Op = "raise"
	Lift  Op = "lift"
	// Adopt takes a Catalog, and makes it the master if that is older.
	Adopt Op = "adopt"
	// Install takes a Catalog, and makes it a lane's.
	Install Op = "install"
	// Advance takes a Progress, and merges it into a shard's. Given Receivers too, it logs them as Backlogged.
	Advance Op = "advance"
	// ReadCatalog and ReadProgress reply with those.
	ReadCatalog  Op = "catalog"
	ReadProgress Op = "progress"
	// Announce takes a Feed and some keys, and logs their values for it as if they had just been set.
	// It replies with the number that it has got through, in decimal.
	Announce Op = "announce"
	// Mention is Announce with the values omitted.
	Mention Op = "mention"

	// The rest take a stream's key and its Feed. Append also takes a Batch. Tend removes
	// what is too old or erased, and it and Untended reply with a word if there is such work left.
	// Given any further word, Tend does only a little. Each that writes opens the stream if it has to, unless Remove has come first.
	Open     Op = "open"
	Remove   Op = "remove"
	Append   Op = "append"
	Tend     Op = "tend"
	Untended Op = "untended"
	// Interrupt takes an empty Batch of a shard that may have given up data. It gives the stream a gap.
	Interrupt Op = "interrupt"
)

// Unopened is the reply of Untended for a stream that has yet to be opened.
const Unopened = "unopened"
