package layout

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A FeedSummary follows the rest of a StreamSummary, unless its feed is zero.
type FeedSummary struct {
	Feed event.FeedID
	// Founding is the cluster's, as of the last gap or the opening.
	Founding uint64
	// Lost is the last ID that a reader can no longer have. Unless RETAIN was the cause, older entries may be left.
	Lost StreamID
	// Erased is the latest of the erasure rows. A scrub has been through the entries up to scrubbed, and stops at ScrubEnd.
	Erased, Scrubbed, ScrubEnd StreamID
}

// IsFeed reports whether it is a feed's stream.
func (c *Record) IsFeed() bool { return c.Kind == StreamKind && ParseSummary(c.Summary).Feed != 0 }

// IsFeedRecord is IsFeed for what is stored under a user's key.
func IsFeedRecord(key, stored []byte) bool {
	var c Record
	return bytes.HasPrefix(key, []byte(event.KeyPrefix)) && !store.Unfit(stored) && c.Parse(stored) && c.IsFeed()
}

// A StreamSummary is the part of a stream that is in its record.
type StreamSummary struct {
	Length int
	// Added counts all entries ever, and numbered the groups and consumers.
	Added, Numbered    int64
	LastID, MaxDeleted StreamID
	FeedSummary
}

// ParseSummary decodes the Summary of a stream's record.
func ParseSummary(n Numbers) (s StreamSummary) {
	s.Length, s.Added, s.Numbered, s.LastID, s.MaxDeleted = int(n.Take()), n.Take(), n.Take(), n.TakeID(), n.TakeID()
	if len(n) > 0 {
		s.FeedSummary = FeedSummary{event.FeedID(n.Take()), uint64(n.Take()), n.TakeID(), n.TakeID(), n.TakeID(), n.TakeID()}
	}
	return s
}

// Numbers is a row of varints.
type Numbers []byte

// Add appends some.
func (n Numbers) Add(values ...int64) Numbers {
	for _, v := range values {
		n = binary.AppendVarint(n, v)
	}
	return n
}

// AddID appends the two of an ID.
func (n Numbers) AddID(id StreamID) Numbers { return n.Add(int64(id.Millis), int64(id.Sequence)) }

// Take returns zero if there is none.
func (n *Numbers) Take() int64 {
	v, size := binary.Varint(*n)
	*n = (*n)[max(size, 0):]
	return v
}

// TakeID undoes AddID.
func (n *Numbers) TakeID() StreamID { return StreamID{uint64(n.Take()), uint64(n.Take())} }
