package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file keeps what is left of a feed's stream once it has been dropped, or left out of a restore.

// closeFor deletes a feed's stream, and keeps any call that is still on its way from opening it again.
func (s *stream) closeFor(id event.FeedID) {
	if s.fed {
		s.remove()
		s.purge()
	}
	s.r.noteDropped(id)
}

// lastDropped returns zero if no feed has been dropped here.
func (r *Runner) lastDropped() event.FeedID {
	var note event.Dropped
	r.loadOwn(catalogPrefix, &note)
	return note.Feed
}

func (r *Runner) noteDropped(id event.FeedID) {
	r.put(store.Members, r.ownKey(catalogPrefix), event.Encode(&event.Dropped{Feed: id}))
}

// lostFeed returns the partition of a backup's write, if that is of a feed's stream or of its note. The cluster's own partitions have catalogs under that key.
func lostFeed(w store.Write) (name []byte, _ bool) {
	if key, ok := UserKey(w.Space, w.Key); ok {
		return partition.Of(key), isFeedRecord(key, w.Value)
	}
	name, noted := bytes.CutPrefix(w.Key, []byte(catalogPrefix))
	return name, noted && w.Space == store.Members && !outsideFence(name)
}
