package command

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/redis/event"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// This file keeps what is left of a feed's stream once it has been dropped, or left out of a restore.

// maxLostGroups are remembered, the latest first.
const maxLostGroups = 10_000

// closeFor deletes a feed's stream, and keeps any call that is still on its way from opening it again.
func (s *stream) closeFor(id event.FeedID) {
	note := s.r.dropped()
	var lost []uint64
	if note.Version = uint64(id); s.fed {
		s.each(s.rowsOf(groupRows).first(maxLostGroups), func(e entry) { lost = append(lost, KeyHash(e.name)) })
		s.remove()
		s.purge()
	}
	s.r.noteDropped(note, lost)
}

func (r *Runner) dropped() *event.Dropped {
	note := new(event.Dropped)
	r.loadOwn(catalogPrefix, note)
	return note
}

func (r *Runner) noteDropped(note *event.Dropped, lostGroups []uint64) {
	if r.env.Format >= event.GroupsSince {
		note.Groups = append(lostGroups, note.Groups...)
		note.Groups = note.Groups[:min(len(note.Groups), maxLostGroups)]
	}
	r.put(store.Members, r.ownKey(catalogPrefix), event.Encode(note))
}

// succeeds reports whether a new group may be the first to take the name of one that was lost with an earlier feed,
// and after which ID it resumes. It gets a gap unless the stream has all since then.
func (s *stream) succeeds(g *group) (after streamID, _ bool) {
	note, own := s.r.dropped(), KeyHash(groupRows.named(g.name))
	if !note.MayHave(own) {
		return after, false
	}
	note.Groups = slices.DeleteFunc(note.Groups, func(lost uint64) bool { return lost == own })
	s.r.noteDropped(note, nil)
	return streamID{note.Millis, note.Sequence}, true
}

// lostFeed returns the partition of a backup's write, if that is of a feed's stream or of its note. The cluster's own partitions have catalogs under that key.
func lostFeed(w store.Write) (name []byte, _ bool) {
	if key, ok := UserKey(w.Space, w.Key); ok {
		return partition.Of(key), isFeedRecord(key, w.Value)
	}
	name, noted := bytes.CutPrefix(w.Key, []byte(catalogPrefix))
	return name, noted && w.Space == store.Members && !outsideFence(name)
}

// loadDropped notes that a whole restore has left the partition's feed out.
func (r *Runner) loadDropped() {
	note := r.dropped()
	note.Restored = true
	r.noteDropped(note, nil)
}
