package feeds

import (
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file keeps what is left of a feed's stream once it has been dropped, or left out of a restore.

// closeFor deletes a feed's stream, and keeps any call that is still on its way from opening it again.
func (s *Stream) closeFor(id event.FeedID) {
	if s.Fed {
		s.Remove()
		s.purge()
	}
	NoteDropped(s.Tx, id)
}

// LastDropped returns zero if no feed has been dropped here.
func LastDropped(tx *engine.Tx) event.FeedID {
	var note event.Dropped
	tx.LoadOwn(layout.CatalogPrefix, &note)
	return note.Feed
}

// NoteDropped stores the last feed to have been dropped here.
func NoteDropped(tx *engine.Tx, id event.FeedID) {
	tx.Put(store.Members, tx.OwnKey(layout.CatalogPrefix), event.Encode(&event.Dropped{Feed: id}))
}
