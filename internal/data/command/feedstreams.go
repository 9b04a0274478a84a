package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/homestead-db/homestead/internal/base/lanepos"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/storage/headroom"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A feed's stream is an ordinary one to its readers, but only relays add and remove entries. It has more in
// its summary, and two more sections:
//
//	'E', partition    the ID before which the partition's entries are erased, until they have been scrubbed;
//	                  after a gap also the erasure's time, as the stream may have later writes
//	'S', shard        the cursor up to which the shard's changes have been appended
const (
	erasureTag = 'E'
	sourceTag  = 'S'

	// feedLeafBytes is leafBytes for a feed, whose entries come and go in batches.
	feedLeafBytes = 8 << 10
	// One Tend goes through so many entries, and at most tendedBytes of them.
	tendedEntries = 10_000
	tendedBytes   = 4 << 20
	// maxRedactions bounds the rows that it rewrites.
	maxRedactions = 200
	// After one that was too large for its link, the next does one part in littleShare.
	littleShare = 50
	// scrubMillis is the time from an erasure to the end of the scrub that it begins.
	scrubMillis = 60 * 60 * 1000
	// feedReplyBytes is the size at which XREAD and XREADGROUP stop, whatever their COUNT.
	feedReplyBytes = 1 << 20
	// They stop after redeliveredEntries too if each takes a lookup, as one that is pending or may be erased does.
	redeliveredEntries = 1000
	// graceMillis lets a group that is placed at 0 make its first read, though the oldest entries are always about to go.
	graceMillis = 60 * 1000
	// firstFeedSequence is that of a feed's first ID in each millisecond. After a restore to before its creation, nothing else shows that an ID was its.
	firstFeedSequence = 1_000_000_000
)

var erasureRows = section{erasureTag}

const (
	errEarlyBatch    replyError = EarlyCode + " an earlier batch has yet to arrive"
	errFeedStream    replyError = "ERR the key is a feed's stream, which can only be read; HS.FEED DROP deletes it"
	errFeedUnderOnce replyError = "ERR a feed cannot be read under a ONCE id, as the stored reply would outlast an erasure; " +
		"read without one, and after an error read the pending entries"
)

// A feedSummary follows the rest of a streamSummary, unless its feed is zero.
type feedSummary struct {
	feed event.FeedID
	// founding is the cluster's, as of the last gap or the opening.
	founding uint64
	// lost is the last ID that a reader can no longer have. Unless RETAIN was the cause, older entries may be left.
	lost streamID
	// erased is the latest of the erasure rows. A scrub has been through the entries up to scrubbed, and stops at scrubEnd.
	erased, scrubbed, scrubEnd streamID
}

func (c *record) isFeed() bool { return c.kind == streamKind && parseSummary(c.summary).feed != 0 }

func isFeedRecord(key, stored []byte) bool {
	var c record
	return bytes.HasPrefix(key, []byte(event.KeyPrefix)) && !store.Unfit(stored) && c.parse(stored) && c.isFeed()
}

// firstSection returns the size of the rows that have the first one's tag. A feed's large leaves have no
// others, or every change of a cursor or a group would copy one.
func (p page) firstSection() int {
	first, rest := p.next()
	for len(rest) > 0 {
		e, next := rest.next()
		if e.name[0] != first.name[0] {
			break
		}
		rest = next
	}
	return len(p) - len(rest)
}

// compressed returns a feed's leaf as it is stored: a zero, which no row begins with, and then an S2 block. Its
// entries repeat each other, and twelve replicas handle each byte. It is valid until the next use of r.value.
func (r *Runner) compressed(p page) []byte {
	r.value = slices.Grow(append(r.value[:0], 0), s2.MaxEncodedLen(len(p)))
	return append(r.value, s2.Encode(r.value[1:cap(r.value)], p)...)
}

func (o *object) decompressed(number uint64, stored page) page {
	if len(stored) == 0 || stored[0] != 0 {
		return stored
	} else if p, found := o.plainPages[number]; found {
		return p
	} else if o.plainPages == nil {
		o.plainPages = map[uint64]page{}
	}
	p, err := s2.Decode(nil, stored[1:])
	if o.r.touch(p); err != nil {
		o.r.refuse(errDamaged)
	}
	o.plainPages[number] = p
	return p
}

// mayUseFeed reports whether the running command may open a feed's stream.
func (r *Runner) mayUseFeed() bool {
	others := []string{"xreadgroup", "xack", "xgroup", "xclaim", "xautoclaim", "hs.erase", "hs.load"} // the last two pass it over
	return r.command == nil || r.command.Flags&Write == 0 || slices.Contains(others, r.command.Name)
}

func (r *Runner) runOnFeed(op event.Op, key, feed, batch []byte) (result []byte, err error) {
	var f event.Feed
	if event.Decode(feed, &f) != nil {
		return nil, errMalformed
	}
	s := r.open(key).asStream()
	// Readers may have had changes that a restore of folders has undone. They get a gap before any new one.
	restored := s.feed == f.ID && s.founding != r.env.Founding
	if restored && op != event.Untended {
		s.founding, s.lost = r.env.Founding, s.takeID()
		s.saveSummary()
	}
	dropped := s.feed > f.ID || s.feed < f.ID && r.lastDropped() >= f.ID
	unopened := s.feed < f.ID && !dropped
	if unopened && op != event.Remove && op != event.Untended {
		err = s.openFor(&f)
	}
	switch {
	case dropped && op == event.Open:
		err = replyError(LoadExistsCode + " the feed has been dropped meanwhile; create it again")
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
		oldest := streamID{millis: uint64(max(r.earliest()-1000*f.RetainSeconds, 0))}
		due := restored || !s.erased.zero()
		if op == event.Tend {
			share := 1
			if len(batch) > 0 {
				share = littleShare
			}
			s.expire(oldest, tendedEntries/share)
			due = s.scrub(maxRedactions / share)
		}
		if due || s.length > 0 && s.firstID().before(oldest) {
			result = []byte("more")
		}
	default:
		err = errMalformed
	}
	if err == nil {
		r.closeObjects()
	}
	return result, err
}

// openFor keeps the groups of a stream that has never had an entry, as consumers may have started first, with MKSTREAM.
// A reader that comes with an ID of some earlier feed gets an error.
func (s *stream) openFor(f *event.Feed) error {
	if !s.exists || s.fed {
		s.become(streamKind)
		s.streamSummary = streamSummary{}
	} else if s.kind != streamKind || s.added > 0 || !s.lastID.zero() {
		return replyError(LoadExistsCode + " the key '" + quote(s.key) + "' exists, and the feed needs it")
	}
	s.fed, s.deadline, s.feedSummary = true, 0, feedSummary{feed: f.ID, founding: s.r.env.Founding, lost: s.takeID()}
	for _, g := range s.groups() {
		g.lastDelivered = s.lost
		s.store(g.row())
	}
	s.saveSummary()
	return nil
}

// takeBatch decodes one, with the name of its shard's row and what is there.
func (s *stream) takeBatch(encoded []byte) (b event.Batch, name section, source event.Source, _ error) {
	if event.Decode(encoded, &b) != nil {
		return b, name, source, errMalformed
	}
	name = numberedSection(sourceTag, int64(b.Shard))
	if stored, _, found := s.row(name); found && event.Decode(stored, &source) != nil {
		return b, name, source, errDamaged
	}
	return b, name, source, nil
}

// interrupt also forgets a cursor that is beyond the batch's end, which covers all that the shard has kept. Epochs
// can fall when data is given up, so the new history might never pass it.
func (s *stream) interrupt(encoded []byte) error {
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
	s.setRow(name, event.Encode(&source))
	s.lost = s.takeID()
	s.saveSummary()
	return nil
}

func (s *stream) appendBatch(encoded []byte) error {
	b, row, source, err := s.takeBatch(encoded)
	if err != nil {
		return err
	} else if s.r.env.Shortage >= headroom.Overdrawn { // not sooner, as a full disk keeps little log for changes to wait in
		return s.r.errFull()
	}
	if b.Rollback > source.Rollback { // the stream has gone back to before that interruption, and so to a cursor that may have been given up
		source = event.Source{Rollback: b.Rollback}
	}
	had := source
	if source.Cursor.Raise(&b.After) {
		return errEarlyBatch
	} else if source.Cursor.Raise(&b.End) && b.Gap {
		s.lost = s.takeID()
	}
	add, added := make(page, 0, 3*len(encoded)/2), s.added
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
		s.erased = s.takeID()
		s.setRow(erasureRows.named(e.Name), numbers{}.addID(s.erased).add(e.AtMillis))
	}
	if source != had || len(b.Erasures) > 0 {
		s.setRow(row, event.Encode(&source))
		s.edit(rows{s.count, s.count}, add)
		s.length += int(s.added - added)
		s.saveSummary()
	}
	return nil
}

// appendChanges appends the rows for an entry's changes, after the number that the stream has taken. It returns the new number.
func (s *stream) appendChanges(add page, e *event.Entry, taken int) (page, int) {
	n, name := e.Skipped, make([]byte, 0, 1+streamIDBytes)
	for change := range event.All(e.Events) {
		if n >= taken && change.Kind == event.Erased {
			s.erased = s.takeID()
			s.setRow(erasureRows.named(change.Body), numbers{}.addID(s.erased))
		} else if n >= taken {
			s.added++
			s.r.fields = page(append(s.r.fields[:0], change.Body...)).withInt("version", s.added)
			add = add.append(entry{s.takeID().appendTo(append(name, entryTag)), s.r.fields})
		}
		if !Continues(change) {
			n++
		}
	}
	s.r.fields = recycle(s.r.fields)
	return add, max(n, taken)
}

func (s *stream) takeID() streamID {
	s.lastID, _ = s.nextID(newID{anyMillis: true})
	s.lastID.sequence = max(s.lastID.sequence, firstFeedSequence)
	return s.lastID
}

// expire removes some of the entries before an ID.
func (s *stream) expire(oldest streamID, most int) {
	if old := s.between(entryRows, streamID{}, oldest.previous()).first(most); old.count() > 0 && !oldest.zero() {
		last := s.idAt(old.to - 1)
		for _, g := range s.groups() {
			switch {
			case !g.lastDelivered.before(last) || g.spared.zero():
				continue
			case int64(last.millis) <= g.placedAt && s.r.earliest() < g.placedAt+graceMillis && (g.spared == s.lost || !g.lastDelivered.before(s.lost)):
				g.lastDelivered = last
			default:
				g.spared, g.placedAt = streamID{}, 0
			}
			s.store(g.row())
		}
		if s.lost.before(last) {
			s.lost = last
		}
		s.trim(trim{byLength: true, length: s.length - old.count()})
	}
}

// lacksFeedOf reports whether an ID is from a feed that this key no longer has.
func (s *stream) lacksFeedOf(id streamID) bool {
	if !s.lastID.zero() || id.zero() || !bytes.HasPrefix(s.key, []byte(event.KeyPrefix)) {
		return false
	}
	_, dropped := s.r.load(store.Members, s.r.ownKey(catalogPrefix))
	return dropped || id.sequence/firstFeedSequence == 1
}

// errGap returns the error, if any, for a reader that has had the entries up to an ID.
func (s *stream) errGap(after streamID, remedy string) error {
	if s.lacksFeedOf(after) {
		return replyError("GAP the feed of '" + quote(s.key) + "' has been dropped or lost; create it again, and read from 0")
	} else if !after.before(s.lost) {
		return nil
	}
	return replyError("GAP the feed has lost entries up to " + string(s.lost.appendText(nil)) + " of '" + quote(s.key) + "'; " + remedy)
}

func (s *stream) refuseLostDelivery(id streamID) {
	s.r.refuse(s.errGap(id.previous(), "some were pending, and XGROUP SETID to 0 goes on without them"))
}

// start returns the ID after which a reader begins if it asks for all that there is.
func (s *stream) start() streamID {
	if s.fed && s.length > 0 && s.firstID().before(s.lost) {
		return streamID{}
	}
	return s.lost
}

// withinReply shortens a run of a feed's entries to what a reply is sure to hold.
func (s *stream) withinReply(w rows) rows {
	if w = w.first(tendedEntries); w.count() == 0 {
		return w
	}
	n, size := 0, 0
	s.walk(w.from, ascending, func(e entry) bool {
		n, size = n+1, size+len(e.value)
		return n < w.count() && size < feedReplyBytes && (n < redeliveredEntries || !idOf(e.name).before(s.erased))
	})
	return w.first(n)
}

// An erasure cannot find a partition's entries without reading the whole stream. So it leaves a row, by which
// readers are given them without their values, until a scrub has rewritten them so. One scrub serves for many erasures.

// redacted returns an entry's fields as they are to be seen, and whether that is not as they are stored.
func (s *stream) redacted(e entry) (_ page, changed bool) {
	id := idOf(e.name)
	if !id.before(s.erased) {
		return e.value, false
	}
	key, _ := page(e.value).next()
	stored, _, _ := s.row(erasureRows.named(partition.Of(key.value)))
	n := numbers(stored)
	if !id.before(n.takeID()) {
		return e.value, false
	}
	at, _, _ := page(e.value).find([]byte("time"))
	if written, _ := parseInt(at); len(n) > 0 && written > n.take() {
		return e.value, false
	}
	version, _, _ := page(e.value).find([]byte("version"))
	fields := page(nil).append(key).with("op", []byte("del")).with("type", []byte(kindNames[noKind])).with("time", at).withInt("erased", 1).with("version", version)
	return fields, !bytes.Equal(fields, e.value)
}

// scrub takes one step, which rewrites up to so many entries. It reports whether the next cannot wait for the usual second.
func (s *stream) scrub(most int) (hurry bool) {
	if s.erased.zero() {
		return false
	} else if s.scrubEnd.zero() {
		s.scrubbed, s.scrubEnd = streamID{}, s.erased
	}
	defer s.saveSummary()
	var redactions []entry
	if left := s.between(entryRows, s.scrubbed.next(), s.scrubEnd); left.count() > 0 {
		n, size := 0, 0
		s.walk(left.from, ascending, func(e entry) bool {
			if fields, changed := s.redacted(e); changed {
				redactions = append(redactions, entry{bytes.Clone(e.name), fields})
			}
			s.scrubbed, n, size = idOf(e.name), n+1, size+len(e.value)
			return n < min(left.count(), tendedEntries) && size < tendedBytes && len(redactions) < most && (s.r.env.Brevity.bounds() || s.r.stepsLeft > MaxHomeSteps/2)
		})
		for _, e := range redactions {
			s.store(e)
		}
		if n < left.count() {
			return int64(left.count()/max(n, 1))*1000 >= int64(s.scrubEnd.millis)+scrubMillis-s.r.earliest()
		}
	}
	var served [][]byte
	s.each(s.rowsOf(erasureRows), func(e entry) {
		if n := numbers(e.value); !s.scrubEnd.before(n.takeID()) && len(served) < maxRedactions {
			served = append(served, bytes.Clone(e.name))
		}
	})
	for _, name := range served {
		s.deleteRow(name)
	}
	if len(served) < maxRedactions {
		if s.erased == s.scrubEnd {
			s.erased = streamID{}
		}
		s.scrubEnd = streamID{}
		s.purge()
	}
	return len(served) == maxRedactions
}

// purge has every replica rid its files of what the stream no longer has. The tombstone
// is named after the key, and so is no partition's.
func (s *stream) purge() {
	s.r.put(store.Members, appendTombstoneKey(nil, s.key), binary.AppendUvarint(nil, uint64(s.r.latest())))
}
