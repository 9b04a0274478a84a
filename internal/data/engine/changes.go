package engine

import (
	"math"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/glob"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file logs the changes of the keys that feeds match. Effects would not do for that, as they are
// patches and pages. Each change is the fields of a feed's entry, but for the version, which its stream adds.

const (
	// PieceBytes is the size at which a collection's members go on in another entry.
	PieceBytes = 64 << 10
	// maxLoggedBytes bounds the values that one program logs. A change that would pass it says that its value is omitted.
	maxLoggedBytes = layout.MaxValueBytes + 1<<20
	// MaxLoggedMembers does the same for those of one key.
	MaxLoggedMembers = 250_000
)

// logged reports whether some feed matches the key.
func (o *Object) logged() bool { return o.Tx.Env.Log != nil && o.matchFeeds() != 0 }

// matchFeeds returns a bit for each of the log's feeds.
func (o *Object) matchFeeds() uint16 {
	if name := o.Tx.Env.Partition; !o.matched && !o.Fed && len(partition.Of(name)) == len(name) {
		for i := range o.Tx.Env.Log.Feeds {
			for _, pattern := range o.Tx.Env.Log.Feeds[i].Patterns {
				if glob.Match(pattern, o.Key) {
					o.feeds |= 1 << i
				}
			}
		}
	}
	o.matched = true
	return o.feeds
}

func (tx *Tx) emitFor(feeds uint16, kind event.Kind, body []byte) {
	for i := range tx.Env.Log.Feeds {
		if feeds&(1<<i) != 0 {
			tx.event.Feeds = append(tx.event.Feeds, tx.Env.Log.Feeds[i].ID)
		}
	}
	tx.event.Hash = FeedHash(tx.Env.Partition)
	tx.Emit(kind, body)
}

// FeedHash picks a partition's stream.
func FeedHash(name []byte) uint16 { return uint16(partition.Hash(name) >> 48) }

// LogErasure is for every feed, as one may have values of keys that were deleted earlier.
func (tx *Tx) LogErasure() {
	if tx.Env.Log != nil && len(tx.Env.Log.Feeds) > 0 {
		tx.emitFor(math.MaxUint16, event.Erased, tx.Env.Partition)
	}
}

// change returns the fields that every entry begins with. They are valid until its next call.
func (o *Object) change(op string, k layout.Kind) layout.Page {
	tx := o.Tx
	fields := layout.Page(tx.FieldsBuffer[:0]).With("key", o.Key).With("op", []byte(op)).With("type", []byte(layout.KindNames[k])).WithInt("time", tx.ChangeTime())
	if k != layout.NoKind && o.Deadline != 0 {
		fields = fields.WithInt("expires", o.Deadline)
	}
	return fields
}

// ChangeTime is later than the partition's last erasure, whatever the clock of the home that made that. A stream that is told of the
// erasure again hides all up to its date, and no send from up to then is recorded if it fails.
// The marker lasts a day beyond that date, and unlike the tombstone is missed without the disk.
func (tx *Tx) ChangeTime() int64 {
	if tx.ErasedUpTo() == 0 {
		return tx.Earliest()
	}
	return max(tx.Earliest(), tx.ErasedAt()+1)
}

func (o *Object) log(fields layout.Page) {
	o.Tx.emitFor(o.feeds, event.Changed, fields)
	o.Tx.FieldsBuffer = Recycle(fields)
}

// logRemoval precedes the deletion of a key that exists.
func (o *Object) logRemoval(op string) {
	if !o.logged() {
		return
	}
	fields := o.change(op, layout.NoKind)
	if o.Tx.Writer == "hs.erase" {
		fields = fields.WithInt("erased", 1)
	}
	o.log(fields)
}

// logsEdits reports whether the key's next change is to be logged as what was done to it, and not as its value.
func (o *Object) logsEdits() bool {
	return o.Tx.Env.Log != nil && o.Exists && !o.Replaced && (o.wasSpread || o.Kind == layout.StreamKind) && o.logged()
}

// LogValue precedes the saving of a key.
func (o *Object) LogValue() {
	if !o.logged() {
		return
	}
	tx, start, fits := o.Tx, len(o.Tx.Emitted), true
	switch {
	case o.logsEdits():
		if len(o.edits) == 0 && (o.Deadline != o.indexed || o.HasDeadlines()) {
			o.edits = append(o.edits, nil)
		}
		o.logPieces("update")
	case o.Kind != layout.StringKind:
		if fits = o.gatherPieces(); fits {
			o.logPieces("set")
		}
	default:
		o.log(o.change("set", o.Kind).With("value", o.Text()))
	}
	if !fits || len(tx.Emitted) > maxLoggedBytes {
		tx.Emitted = tx.Emitted[:start]
		o.LogOmitted()
	}
}

// LogOmitted logs a change of the key without its value.
func (o *Object) LogOmitted() {
	if o.logged() {
		o.log(Omitted(o.change("set", o.Kind)))
	}
}

// Omitted returns the entry that stands for a change without its value.
func Omitted(change layout.Page) (fields layout.Page) {
	for e := range change.All {
		switch string(e.Name) {
		case "op":
			fields = fields.With("op", []byte("set"))
		case "key", "type", "time", "expires":
			fields = fields.Append(e)
		}
	}
	return fields.WithInt("omitted", 1)
}

// gatherPieces puts all of a collection in its edits, unless it is too large. That takes none of a long run's steps.
func (o *Object) gatherPieces() (fits bool) {
	if o.Count > MaxLoggedMembers {
		return false
	} else if tx := o.Tx; !tx.Env.Brevity.Bounds() {
		defer func(steps int) { tx.StepsLeft = steps }(tx.StepsLeft)
		tx.StepsLeft = MaxReadSteps
	}
	o.edits = []layout.Page{make(layout.Page, 0, len(o.Payload)+len(o.Payload)/2)}
	rank, bytes := 0, 0
	for e := range o.All {
		if bytes += len(e.Name) + len(e.Value); bytes > maxLoggedBytes {
			return false
		}
		o.noteMember(rank, e)
		rank++
	}
	for name, deadline := range o.Deadlines {
		o.noteDeadline(name, deadline)
	}
	return true
}

func (o *Object) logPieces(op string) {
	for i, piece := range o.edits {
		fields := o.change(op, o.Kind)
		if op = "update"; i+1 < len(o.edits) {
			fields = fields.WithInt("more", 1)
		}
		o.log(append(fields, piece...))
	}
}

// piece returns the edit that the next member goes in. That has some rank, if the key is a list.
func (o *Object) piece(rank int) *layout.Page {
	if n := len(o.edits); n == 0 || len(o.edits[n-1]) >= PieceBytes {
		if o.edits = append(o.edits, nil); o.Kind == layout.ListKind {
			o.edits[n] = layout.Page(nil).WithInt("at", int64(rank)).WithInt("cut", 0)
		}
	}
	return &o.edits[len(o.edits)-1]
}

func (o *Object) noteMember(rank int, e layout.Entry) {
	if o.Kind == layout.StreamKind && e.Name[0] != EntryTag {
		return
	}
	p, name := o.piece(rank), append(make([]byte, 0, 64), '+')
	switch o.Kind {
	case layout.ListKind:
		*p = p.Append(layout.Entry{Name: strconv.AppendInt(name, int64(rank), 10), Value: e.Name})
	case layout.ZsetKind:
		*p = p.Append(layout.Entry{Name: append(name, e.Name...), Value: AppendDouble(nil, e.Score())})
	case layout.StreamKind:
		name = append(layout.IDOf(e.Name).AppendText(name), ' ')
		for field := range layout.Page(e.Value).All {
			*p = p.Append(layout.Entry{Name: append(name, field.Name...), Value: field.Value})
		}
	default:
		*p = p.Append(layout.Entry{Name: append(name, e.Name...), Value: e.Value})
	}
}

// noteDeadline takes zero for none.
func (o *Object) noteDeadline(name []byte, deadline int64) {
	p := o.piece(0)
	*p = p.WithInt("@"+string(name), deadline)
}

func (o *Object) noteRemoved(name []byte) {
	p := o.piece(0)
	*p = p.Append(layout.Entry{Name: append([]byte{'-'}, name...), Value: nil})
}

// noteEdit precedes editBucket's change, noteSplice that of splice, and noteOverwrite that of overwrite.
func (o *Object) noteEdit(name []byte, replacement []layout.Entry) {
	if len(replacement) == 0 {
		o.noteRemoved(name)
	} else {
		o.noteMember(0, replacement[0])
	}
}

func (o *Object) noteSplice(rank, cut int, add layout.Page) {
	if o.Kind == layout.ListKind {
		o.edits = append(o.edits, layout.Page(nil).WithInt("at", int64(rank)).WithInt("cut", int64(cut)))
	} else {
		steps := o.Tx.StepsLeft
		o.Visit(rank, cut, layout.Ascending, func(e layout.Entry) {
			if e.Name[0] == EntryTag {
				o.noteRemoved(layout.IDOf(e.Name).AppendText(nil))
			}
		})
		o.Tx.StepsLeft = steps
	}
	for e := range add.All {
		o.noteMember(rank, e)
		rank++
	}
}

func (o *Object) noteOverwrite(offset int64, value []byte) {
	o.edits = append(o.edits, layout.Page(nil).WithInt("at", offset).With("value", value))
}
