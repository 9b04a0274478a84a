package command

import (
	"slices"

	"github.com/klauspost/compress/s2"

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

// succeeds reports whether a new group is the first to take the name of one that was lost with an earlier feed,
// and after which ID it resumes. It gets a gap unless the stream has all since then.
func (s *stream) succeeds(g *group) (after streamID, _ bool) {
	note, own := s.r.dropped(), KeyHash(groupRows.named(g.name))
	if !slices.Contains(note.Groups, own) {
		return after, false
	}
	note.Groups = slices.DeleteFunc(note.Groups, func(lost uint64) bool { return lost == own })
	s.r.noteDropped(note, nil)
	return streamID{note.Millis, note.Sequence}, true
}

// noteOfFeed returns the note for a stream that a restore leaves out, given its record and all members by their ids.
func noteOfFeed(stored []byte, members map[uint64][]store.Write) []byte {
	var c record
	var note event.Dropped
	look := func(p page) {
		for e := range p.all {
			if len(e.name) > 0 && e.name[0] == groupTag && len(note.Groups) < maxLostGroups {
				note.Groups = append(note.Groups, KeyHash(e.name))
			}
		}
	}
	c.parse(stored)
	look(slices.Concat(c.head, c.payload, c.tail))
	for _, w := range members[c.id] {
		if len(w.Value) > 0 && w.Value[0] == 0 {
			w.Value, _ = s2.Decode(nil, w.Value[1:]) // a damaged page names no group
		}
		look(w.Value)
	}
	return event.Encode(&note)
}

// loadDropped adds such a note to the partition's own.
func (r *Runner) loadDropped(encoded []byte) {
	var loaded event.Dropped
	if event.Decode(encoded, &loaded) != nil {
		r.refuse(errLoadMalformed)
	}
	r.noteDropped(r.dropped(), loaded.Groups)
}
