package feeds

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// LacksFeedOf reports whether an ID is from a feed that this key no longer has.
func (s *Stream) LacksFeedOf(id layout.StreamID) bool {
	if !s.LastID.Zero() || id.Zero() || !bytes.HasPrefix(s.Key, []byte(event.KeyPrefix)) {
		return false
	}
	_, dropped := s.Tx.Load(store.Members, s.Tx.OwnKey(layout.CatalogPrefix))
	return dropped || id.Sequence/firstFeedSequence == 1
}

// ErrGap returns the error, if any, for a reader that has had the entries up to an ID.
func (s *Stream) ErrGap(after layout.StreamID, remedy string) error {
	if s.LacksFeedOf(after) {
		return engine.Error("GAP the feed of '" + engine.Quote(s.Key) + "' has been dropped or lost; create it again, and read from 0")
	} else if !after.Before(s.Lost) {
		return nil
	}
	return engine.Error("GAP the feed has lost entries up to " + string(s.Lost.AppendText(nil)) + " of '" + engine.Quote(s.Key) + "'; " + remedy)
}

// RefuseLostDelivery refuses the program, which has met a pending entry that the feed no longer has.
func (s *Stream) RefuseLostDelivery(id layout.StreamID) {
	s.Tx.Refuse(s.ErrGap(id.Previous(), "some were pending, and XGROUP SETID to 0 goes on without them"))
}

// Start returns the ID after which a reader begins if it asks for all that there is.
func (s *Stream) Start() layout.StreamID {
	if s.Fed && s.Length > 0 && s.FirstID().Before(s.Lost) {
		return layout.StreamID{}
	}
	return s.Lost
}

// WithinReply shortens a run of a feed's entries to what a reply is sure to hold.
func (s *Stream) WithinReply(w engine.Rows) engine.Rows {
	if w = w.First(TendedEntries); w.Count() == 0 {
		return w
	}
	n, size := 0, 0
	s.Walk(w.From, layout.Ascending, func(e layout.Entry) bool {
		n, size = n+1, size+len(e.Value)
		return n < w.Count() && size < FeedReplyBytes && (n < RedeliveredEntries || !layout.IDOf(e.Name).Before(s.Erased))
	})
	return w.First(n)
}
