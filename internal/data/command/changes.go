package command

import (
	"math"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/data/event"
)

// This file logs the changes of the keys that feeds match. Effects would not do for that, as they are
// patches and pages. Each change is the fields of a feed's entry, but for the version, which its stream adds.

const (
	// pieceBytes is the size at which a collection's members go on in another entry.
	pieceBytes = 64 << 10
	// maxLoggedBytes bounds the values that one program logs, and maxLoggedMembers those of one
	// key. A change that would pass either says that its value is omitted.
	maxLoggedBytes   = MaxValueBytes + 1<<20
	maxLoggedMembers = 250_000
)

// logged reports whether some feed matches the key.
func (o *object) logged() bool { return o.r.env.Log != nil && o.matchFeeds() != 0 }

// matchFeeds returns a bit for each of the log's feeds.
func (o *object) matchFeeds() uint16 {
	if name := o.r.env.Partition; !o.matched && !o.fed && len(partition.Of(name)) == len(name) {
		for i := range o.r.env.Log.Feeds {
			for _, pattern := range o.r.env.Log.Feeds[i].Patterns {
				if Matches(pattern, o.key) {
					o.feeds |= 1 << i
				}
			}
		}
	}
	o.matched = true
	return o.feeds
}

func (r *Runner) emitFor(feeds uint16, kind event.Kind, body []byte) {
	for i := range r.env.Log.Feeds {
		if feeds&(1<<i) != 0 {
			r.event.Feeds = append(r.event.Feeds, r.env.Log.Feeds[i].ID)
		}
	}
	r.event.Hash = FeedHash(r.env.Partition)
	r.emit(kind, body)
}

// FeedHash picks a partition's stream.
func FeedHash(name []byte) uint16 { return uint16(partition.Hash(name) >> 48) }

// logErasure is for every feed, as one may have values of keys that were deleted earlier.
func (r *Runner) logErasure() {
	if r.env.Log != nil && len(r.env.Log.Feeds) > 0 {
		r.emitFor(math.MaxUint16, event.Erased, r.env.Partition)
	}
}

func (p page) with(name string, value []byte) page { return p.append(entry{[]byte(name), value}) }

func (p page) withInt(name string, n int64) page {
	return p.with(name, strconv.AppendInt(make([]byte, 0, 20), n, 10))
}

// change returns the fields that every entry begins with. They are valid until its next call.
func (o *object) change(op string, k kind) page {
	r := o.r
	fields := page(r.fields[:0]).with("key", o.key).with("op", []byte(op)).with("type", []byte(kindNames[k])).withInt("time", r.changeTime())
	if k != noKind && o.deadline != 0 {
		fields = fields.withInt("expires", o.deadline)
	}
	return fields
}

// changeTime is later than the partition's last erasure, whatever the clock of the home that made that. A stream that is told of the
// erasure again hides all up to its date, and no send from up to then is recorded if it fails.
// The marker lasts a day beyond that date, and unlike the tombstone is missed without the disk.
func (r *Runner) changeTime() int64 {
	if r.erasedUpTo() == 0 {
		return r.earliest()
	}
	return max(r.earliest(), r.erasedAt()+1)
}

func (o *object) log(fields page) {
	o.r.emitFor(o.feeds, event.Changed, fields)
	o.r.fields = recycle(fields)
}

// logRemoval precedes the deletion of a key that exists.
func (o *object) logRemoval(op string) {
	if !o.logged() {
		return
	}
	fields := o.change(op, noKind)
	if c := o.r.command; c != nil && c.Name == "hs.erase" {
		fields = fields.withInt("erased", 1)
	}
	o.log(fields)
}

// logsEdits reports whether the key's next change is to be logged as what was done to it, and not as its value.
func (o *object) logsEdits() bool {
	return o.r.env.Log != nil && o.exists && !o.replaced && (o.wasSpread || o.kind == streamKind) && o.logged()
}

// logValue precedes the saving of a key.
func (o *object) logValue() {
	if !o.logged() {
		return
	}
	r, start, fits := o.r, len(o.r.events), true
	switch {
	case o.logsEdits():
		if len(o.edits) == 0 && (o.deadline != o.indexed || o.hasDeadlines()) {
			o.edits = append(o.edits, nil)
		}
		o.logPieces("update")
	case o.kind != stringKind:
		if fits = o.gatherPieces(); fits {
			o.logPieces("set")
		}
	default:
		o.log(o.change("set", o.kind).with("value", o.text()))
	}
	if !fits || len(r.events) > maxLoggedBytes {
		r.events = r.events[:start]
		o.logOmitted()
	}
}

func (o *object) logOmitted() {
	if o.logged() {
		o.log(omitted(o.change("set", o.kind)))
	}
}

// omitted returns the entry that stands for a change without its value.
func omitted(change page) (fields page) {
	for e := range change.all {
		switch string(e.name) {
		case "op":
			fields = fields.with("op", []byte("set"))
		case "key", "type", "time", "expires":
			fields = fields.append(e)
		}
	}
	return fields.withInt("omitted", 1)
}

// Continues reports whether an event is a piece of a change that goes on in the next.
func Continues(e *event.Event) bool {
	const place = 6 // after the fields that every entry begins with, at the latest
	for rest, i := page(e.Body), 0; e.Kind == event.Changed && len(rest) > 0 && i < place; i++ {
		var field entry
		if field, rest = rest.next(); string(field.name) == "more" {
			return true
		}
	}
	return false
}

// OmitValues returns some events with all but the smallest values omitted.
func OmitValues(events []byte) (lesser []byte) {
	const smallBytes = 1 << 10
	start := 0
	for e := range event.All(events) {
		if lesser = e.AppendTo(lesser); Continues(e) {
			continue
		} else if e.Kind == event.Changed {
			if e.Body = omitted(e.Body); len(lesser)-start > len(e.Body)+smallBytes {
				lesser = e.AppendTo(lesser[:start])
			}
		}
		start = len(lesser)
	}
	return lesser
}

// gatherPieces puts all of a collection in its edits, unless it is too large. That takes none of a long run's steps.
func (o *object) gatherPieces() (fits bool) {
	if o.count > maxLoggedMembers {
		return false
	} else if r := o.r; !r.env.Brevity.bounds() {
		defer func(steps int) { r.stepsLeft = steps }(r.stepsLeft)
		r.stepsLeft = MaxReadSteps
	}
	o.edits = []page{make(page, 0, len(o.payload)+len(o.payload)/2)}
	rank, bytes := 0, 0
	for e := range o.all {
		if bytes += len(e.name) + len(e.value); bytes > maxLoggedBytes {
			return false
		}
		o.noteMember(rank, e)
		rank++
	}
	for name, deadline := range o.deadlines {
		o.noteDeadline(name, deadline)
	}
	return true
}

func (o *object) logPieces(op string) {
	for i, piece := range o.edits {
		fields := o.change(op, o.kind)
		if op = "update"; i+1 < len(o.edits) {
			fields = fields.withInt("more", 1)
		}
		o.log(append(fields, piece...))
	}
}

// piece returns the edit that the next member goes in. That has some rank, if the key is a list.
func (o *object) piece(rank int) *page {
	if n := len(o.edits); n == 0 || len(o.edits[n-1]) >= pieceBytes {
		if o.edits = append(o.edits, nil); o.kind == listKind {
			o.edits[n] = page(nil).withInt("at", int64(rank)).withInt("cut", 0)
		}
	}
	return &o.edits[len(o.edits)-1]
}

func (o *object) noteMember(rank int, e entry) {
	if o.kind == streamKind && e.name[0] != entryTag {
		return
	}
	p, name := o.piece(rank), append(make([]byte, 0, 64), '+')
	switch o.kind {
	case listKind:
		*p = p.append(entry{strconv.AppendInt(name, int64(rank), 10), e.name})
	case zsetKind:
		*p = p.append(entry{append(name, e.name...), appendDouble(nil, e.score())})
	case streamKind:
		name = append(idOf(e.name).appendText(name), ' ')
		for field := range page(e.value).all {
			*p = p.append(entry{append(name, field.name...), field.value})
		}
	default:
		*p = p.append(entry{append(name, e.name...), e.value})
	}
}

// noteDeadline takes zero for none.
func (o *object) noteDeadline(name []byte, deadline int64) {
	p := o.piece(0)
	*p = p.withInt("@"+string(name), deadline)
}

func (o *object) noteRemoved(name []byte) {
	p := o.piece(0)
	*p = p.append(entry{append([]byte{'-'}, name...), nil})
}

// noteEdit precedes editBucket's change, noteSplice that of splice, and noteOverwrite that of overwrite.
func (o *object) noteEdit(name []byte, replacement []entry) {
	if len(replacement) == 0 {
		o.noteRemoved(name)
	} else {
		o.noteMember(0, replacement[0])
	}
}

func (o *object) noteSplice(rank, cut int, add page) {
	if o.kind == listKind {
		o.edits = append(o.edits, page(nil).withInt("at", int64(rank)).withInt("cut", int64(cut)))
	} else {
		steps := o.r.stepsLeft
		o.visit(rank, cut, ascending, func(e entry) {
			if e.name[0] == entryTag {
				o.noteRemoved(idOf(e.name).appendText(nil))
			}
		})
		o.r.stepsLeft = steps
	}
	for e := range add.all {
		o.noteMember(rank, e)
		rank++
	}
}

func (o *object) noteOverwrite(offset int64, value []byte) {
	o.edits = append(o.edits, page(nil).withInt("at", offset).with("value", value))
}
