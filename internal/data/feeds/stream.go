package feeds

import (
	"bytes"
	"encoding/binary"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A Stream is an open key of that kind, which may be a feed's.
type Stream struct{ engine.Stream }

// A feed's stream is an ordinary one to its readers, but only relays add and remove entries. It has more in
// its summary, and two more sections:
//
//	'E', partition    the ID before which the partition's entries are erased, until they have been scrubbed;
//	                  after a gap also the erasure's time, as the stream may have later writes
//	'S', shard        the cursor up to which the shard's changes have been appended
const (
	erasureTag = 'E'
	sourceTag  = 'S'

	// One Tend goes through so many entries, and at most tendedBytes of them.
	TendedEntries = 10_000
	tendedBytes   = 4 << 20
	// MaxRedactions bounds the rows that it rewrites.
	MaxRedactions = 200
	// After one that was too large for its link, the next does one part in littleShare.
	littleShare = 50
	// scrubMillis is the time from an erasure to the end of the scrub that it begins.
	scrubMillis = 60 * 60 * 1000
	// FeedReplyBytes is the size at which XREAD and XREADGROUP stop, whatever their COUNT.
	FeedReplyBytes = 1 << 20
	// They stop after RedeliveredEntries too if each takes a lookup, as one that is pending or may be erased does.
	RedeliveredEntries = 1000
	// graceMillis lets a group that is placed at 0 make its first read, though the oldest entries are always about to go.
	graceMillis = 60 * 1000
	// firstFeedSequence is that of a feed's first ID in each millisecond. After a restore to before its creation, nothing else shows that an ID was its.
	firstFeedSequence = 1_000_000_000
)

var erasureRows = engine.Section{erasureTag}

const (
	errEarlyBatch engine.Error = engine.EarlyCode + " an earlier batch has yet to arrive"
)

// RunOnStream carries out the operations that take a stream's key and its feed.
func RunOnStream(tx *engine.Tx, op event.Op, key, feed, batch []byte) (result []byte, err error) {
	var f event.Feed
	if event.Decode(feed, &f) != nil {
		return nil, engine.ErrMalformed
	}
	s := &Stream{tx.Open(key).AsStream()}
	// Readers may have had changes that a restore of folders has undone. They get a gap before any new one.
	restored := s.Feed == f.ID && s.Founding != tx.Env.Founding
	if restored && op != event.Untended {
		s.Founding, s.Lost = tx.Env.Founding, s.takeID()
		s.SaveSummary()
	}
	dropped := s.Feed > f.ID || s.Feed < f.ID && LastDropped(tx) >= f.ID
	unopened := s.Feed < f.ID && !dropped
	if unopened && op != event.Remove && op != event.Untended {
		err = s.openFor(&f)
	}
	switch {
	case dropped && op == event.Open:
		err = engine.Error(engine.ExistsCode + " the feed has been dropped meanwhile; create it again")
	case unopened && op == event.Interrupt: // if a client has taken the key, there is no reader to tell
		err = nil
	case dropped || err != nil || op == event.Open:
	case op == event.Remove:
		s.closeFor(f.ID)
	case unopened && op == event.Untended:
		result = []byte(event.Unopened)
	case op == event.Interrupt:
		err = s.interrupt(batch)
	case op == event.Append:
		err = s.appendBatch(batch)
	case op == event.Tend || op == event.Untended:
		oldest := layout.StreamID{Millis: uint64(max(tx.Earliest()-1000*f.RetainSeconds, 0))}
		due := restored || !s.Erased.Zero()
		if op == event.Tend {
			share := 1
			if len(batch) > 0 {
				share = littleShare
			}
			s.expire(oldest, TendedEntries/share)
			due = s.scrub(MaxRedactions / share)
		}
		if due || s.Length > 0 && s.FirstID().Before(oldest) {
			result = []byte("more")
		}
	default:
		err = engine.ErrMalformed
	}
	if err == nil {
		tx.CloseObjects()
	}
	return result, err
}

// openFor keeps the groups of a stream that has never had an entry, as consumers may have started first, with MKSTREAM.
// A reader that comes with an ID of some earlier feed gets an error.
func (s *Stream) openFor(f *event.Feed) error {
	if !s.Exists || s.Fed {
		s.Become(layout.StreamKind)
		s.StreamSummary = layout.StreamSummary{}
	} else if s.Kind != layout.StreamKind || s.Added > 0 || !s.LastID.Zero() {
		return engine.Error(engine.ExistsCode + " the key '" + engine.Quote(s.Key) + "' exists, and the feed needs it")
	}
	s.Fed, s.Deadline, s.FeedSummary = true, 0, layout.FeedSummary{Feed: f.ID, Founding: s.Tx.Env.Founding, Lost: s.takeID()}
	for _, g := range s.Groups() {
		g.LastDelivered = s.Lost
		s.Store(g.Row())
	}
	s.SaveSummary()
	return nil
}

// takeBatch decodes one, with the name of its shard's row and what is there.
func (s *Stream) takeBatch(encoded []byte) (b event.Batch, name engine.Section, source event.Source, _ error) {
	if event.Decode(encoded, &b) != nil {
		return b, name, source, engine.ErrMalformed
	}
	name = engine.NumberedSection(sourceTag, int64(b.Shard))
	if stored, _, found := s.Row(name); found && event.Decode(stored, &source) != nil {
		return b, name, source, engine.ErrDamaged
	}
	return b, name, source, nil
}

// interrupt also forgets a cursor that is beyond the batch's end, which covers all that the shard has kept. Epochs
// can fall when data is given up, so the new history might never pass it.
func (s *Stream) interrupt(encoded []byte) error {
	b, name, source, err := s.takeBatch(encoded)
	if err != nil {
		return err
	}
	for id := range source.Cursor {
		if b.End[id].Before(source.Cursor[id]) {
			source.Cursor[id] = lanepos.Point{}
		}
		if b.End[id].Before(source.Partial[id]) {
			source.Partial[id], source.Changes[id] = lanepos.Point{}, 0
		}
	}
	source.Rollback = max(source.Rollback, b.Rollback)
	s.SetRow(name, event.Encode(&source))
	s.Lost = s.takeID()
	s.SaveSummary()
	return nil
}

func (s *Stream) appendBatch(encoded []byte) error {
	b, row, source, err := s.takeBatch(encoded)
	if err != nil {
		return err
	} else if s.Tx.Env.Shortage >= headroom.Overdrawn { // not sooner, as a full disk keeps little log for changes to wait in
		return s.Tx.ErrFull()
	}
	if b.Rollback > source.Rollback { // the stream has gone back to before that interruption, and so to a cursor that may have been given up
		source = event.Source{Rollback: b.Rollback}
	}
	had := source
	if source.Cursor.Raise(&b.After) {
		return errEarlyBatch
	} else if source.Cursor.Raise(&b.End) && b.Gap {
		s.Lost = s.takeID()
	}
	add, added := make(layout.Page, 0, 3*len(encoded)/2), s.Added
	for _, e := range b.Entries {
		taken := 0
		if had.Partial[e.Lane] == e.Point {
			taken = had.Changes[e.Lane]
		}
		if !had.Cursor[e.Lane].Before(e.Point) {
			continue
		} else if taken < e.Skipped && b.After != (event.Cursor{}) {
			return errEarlyBatch
		}
		add, taken = s.appendChanges(add, &e, taken)
		if source.Partial[e.Lane], source.Changes[e.Lane] = (lanepos.Point{}), 0; source.Cursor[e.Lane].Before(e.Point) {
			source.Partial[e.Lane], source.Changes[e.Lane] = e.Point, taken
		}
	}
	for _, e := range b.Erasures {
		s.Erased = s.takeID()
		s.SetRow(erasureRows.Named(e.Name), layout.Numbers{}.AddID(s.Erased).Add(e.AtMillis))
	}
	if source != had || len(b.Erasures) > 0 {
		s.SetRow(row, event.Encode(&source))
		s.Edit(engine.Rows{From: s.Count, To: s.Count}, add)
		s.Length += int(s.Added - added)
		s.SaveSummary()
	}
	return nil
}

// appendChanges appends the rows for an entry's changes, after the number that the stream has taken. It returns the new number.
func (s *Stream) appendChanges(add layout.Page, e *event.Entry, taken int) (layout.Page, int) {
	n, name := e.Skipped, make([]byte, 0, 1+layout.StreamIDBytes)
	for change := range event.All(e.Events) {
		if n >= taken && change.Kind == event.Erased {
			s.Erased = s.takeID()
			s.SetRow(erasureRows.Named(change.Body), layout.Numbers{}.AddID(s.Erased))
		} else if n >= taken {
			s.Added++
			s.Tx.FieldsBuffer = layout.Page(append(s.Tx.FieldsBuffer[:0], change.Body...)).WithInt("version", s.Added)
			add = add.Append(layout.Entry{Name: s.takeID().AppendTo(append(name, engine.EntryTag)), Value: s.Tx.FieldsBuffer})
		}
		if !Continues(change) {
			n++
		}
	}
	s.Tx.FieldsBuffer = engine.Recycle(s.Tx.FieldsBuffer)
	return add, max(n, taken)
}

func (s *Stream) takeID() layout.StreamID {
	s.LastID, _ = s.NextID(engine.NewID{AnyMillis: true})
	s.LastID.Sequence = max(s.LastID.Sequence, firstFeedSequence)
	return s.LastID
}

// expire removes some of the entries before an ID.
func (s *Stream) expire(oldest layout.StreamID, most int) {
	if old := s.Between(engine.EntryRows, layout.StreamID{}, oldest.Previous()).First(most); old.Count() > 0 && !oldest.Zero() {
		last := s.IDAt(old.To - 1)
		for _, g := range s.Groups() {
			switch {
			case !g.LastDelivered.Before(last) || g.Spared.Zero():
				continue
			case int64(last.Millis) <= g.PlacedAt && s.Tx.Earliest() < g.PlacedAt+graceMillis && (g.Spared == s.Lost || !g.LastDelivered.Before(s.Lost)):
				g.LastDelivered = last
			default:
				g.Spared, g.PlacedAt = layout.StreamID{}, 0
			}
			s.Store(g.Row())
		}
		if s.Lost.Before(last) {
			s.Lost = last
		}
		s.Trim(engine.Trim{ByLength: true, Length: s.Length - old.Count()})
	}
}

// An erasure cannot find a partition's entries without reading the whole stream. So it leaves a row, by which
// readers are given them without their values, until a scrub has rewritten them so. One scrub serves for many erasures.

// Redacted returns an entry's fields as they are to be seen, and whether that is not as they are stored.
func (s *Stream) Redacted(e layout.Entry) (_ layout.Page, changed bool) {
	id := layout.IDOf(e.Name)
	if !id.Before(s.Erased) {
		return e.Value, false
	}
	key, _ := layout.Page(e.Value).Next()
	stored, _, _ := s.Row(erasureRows.Named(partition.Of(key.Value)))
	n := layout.Numbers(stored)
	if !id.Before(n.TakeID()) {
		return e.Value, false
	}
	at, _, _ := layout.Page(e.Value).Find([]byte("time"))
	if written, _ := engine.ParseInt(at); len(n) > 0 && written > n.Take() {
		return e.Value, false
	}
	version, _, _ := layout.Page(e.Value).Find([]byte("version"))
	fields := layout.Page(nil).Append(key).With("op", []byte("del")).With("type", []byte(layout.KindNames[layout.NoKind])).With("time", at).WithInt("erased", 1).With("version", version)
	return fields, !bytes.Equal(fields, e.Value)
}

// scrub takes one step, which rewrites up to so many entries, while the stream's readers wait. It reports whether the next cannot wait for the usual second.
func (s *Stream) scrub(most int) (hurry bool) {
	if s.Erased.Zero() {
		return false
	} else if s.ScrubEnd.Zero() {
		s.Scrubbed, s.ScrubEnd = layout.StreamID{}, s.Erased
	}
	defer s.SaveSummary()
	var redactions []layout.Entry
	if left := s.Between(engine.EntryRows, s.Scrubbed.Next(), s.ScrubEnd); left.Count() > 0 {
		n, size := 0, 0
		s.Walk(left.From, layout.Ascending, func(e layout.Entry) bool {
			if fields, changed := s.Redacted(e); changed {
				redactions = append(redactions, layout.Entry{Name: bytes.Clone(e.Name), Value: fields})
			}
			s.Scrubbed, n, size = layout.IDOf(e.Name), n+1, size+len(e.Value)
			return n < min(left.Count(), TendedEntries) && size < tendedBytes && len(redactions) < most && !s.Tx.Slow() &&
				(s.Tx.Env.Brevity.Bounds() || s.Tx.StepsLeft > engine.MaxHomeSteps/2)
		})
		for _, e := range redactions {
			s.Store(e)
		}
		if n < left.Count() {
			return int64(left.Count()/max(n, 1))*1000 >= int64(s.ScrubEnd.Millis)+scrubMillis-s.Tx.Earliest()
		}
	}
	var served [][]byte
	s.Each(s.RowsOf(erasureRows), func(e layout.Entry) {
		if n := layout.Numbers(e.Value); !s.ScrubEnd.Before(n.TakeID()) && len(served) < MaxRedactions {
			served = append(served, bytes.Clone(e.Name))
		}
	})
	for _, name := range served {
		s.DeleteRow(name)
	}
	if len(served) < MaxRedactions {
		if s.Erased == s.ScrubEnd {
			s.Erased = layout.StreamID{}
		}
		s.ScrubEnd = layout.StreamID{}
		s.purge()
	}
	return len(served) == MaxRedactions
}

// purge has every replica rid its files of what the stream no longer has. The tombstone
// is named after the key, and so is no partition's.
func (s *Stream) purge() {
	s.Tx.Put(store.Members, layout.AppendTombstoneKey(nil, s.Key), binary.AppendUvarint(nil, uint64(s.Tx.Latest())))
}
