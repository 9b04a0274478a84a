package lane

// Releases up to format 4 named a handoff by a bare position, and kept an entry without it. So the
// loss of two regions' data may leave an orphan: an entry whose handoff is gone.
//
// A lane's Modern is its first opening by a later release. No entry from there on is a bare handoff, so
// one that has not come by then is lost. The lane that follows it goes on, and notes its first Orphan.
// From there to its own Modern, it may write for partitions that never came. Replicas leave those
// writes out, and keep all others. Each decides alike, as it all depends on final entries.

// modernOpening is the payload of an opening, which had none up to format 4.
var modernOpening = []byte{5}

func (e *Entry) modern() bool { return e.Opens && len(e.Payload) > 0 }

func (s *State) overtaken(h Handoff) bool {
	return h.bare() && s.Logs[h.Lane].Modern.Reaches(h.Position)
}

// lost reports whether a handoff is gone, or may have been left out itself.
func (s *State) lost(h Handoff) bool {
	return s.overtaken(h) || h.bare() && s.Logs[h.Lane].Orphan.Reaches(h.Position)
}

// Orphaned reports whether the entry that a lane has just applied may write for partitions that never came to it.
func (s *State) Orphaned(id ID) bool { return s.Logs[id].Orphan != 0 && s.Logs[id].Modern == 0 }

// Modern reports whether an applied entry was written in format 5 or later.
func (s *State) Modern(id ID, position Position) bool { return s.Logs[id].Modern.Reaches(position) }
