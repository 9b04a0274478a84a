package command

import (
	"encoding/binary"
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// This file keeps the deadlines of a hash's fields.
//
// They are in the record's summary: the soonest in eight bytes, and then a page of names and deadlines. So whatever
// moves a record carries them, a hash without any is stored as ever, and one read shows whether a field is overdue.
// Only the home deletes such a field, as it does a key. The limits let one write delete them all.
const (
	// MaxExpiringFields is how many of a hash's may have deadlines.
	MaxExpiringFields = 10_000
	// MaxExpiringBytes bounds their names together.
	MaxExpiringBytes = 256 << 10
	// DeadlinesSince is the format that has them.
	DeadlinesSince wire.Version = 8

	soonestBytes = 8
	// fieldGone stands for the deadline of a field that has been deleted.
	fieldGone = -1
)

const errTooManyDeadlines replyError = "ERR hash exceeds the limit of 10000 fields that expire, or of 256 KiB of their names"

// ErrNotUpgraded is the reply to what needs a later format than the cluster's.
const ErrNotUpgraded replyError = "ERR this needs format 8: run homestead finish-upgrade"

func (c *record) hasDeadlines() bool { return len(c.summary) > 0 && c.kind == hashKind }

// nextDeadline returns that of the key or of a field, whichever comes first, or zero.
func (c *record) nextDeadline() int64 {
	if !c.hasDeadlines() {
		return c.deadline
	} else if soonest := int64(binary.BigEndian.Uint64(c.summary)); c.deadline == 0 || soonest < c.deadline {
		return soonest
	}
	return c.deadline
}

// due reports whether the key or any field is overdue.
func (c *record) due(nowMillis int64) bool {
	next := c.nextDeadline()
	return next != 0 && next < nowMillis
}

// deadlines yields those that are stored.
func (c *record) deadlines(yield func(name []byte, deadline int64) bool) {
	if c.hasDeadlines() {
		page(c.summary[soonestBytes:]).all(func(e entry) bool {
			deadline, _ := cutUvarint(e.value)
			return yield(e.name, int64(deadline))
		})
	}
}

// A retiming has the deadlines of the fields that a command names, as it has left them so far.
type retiming struct {
	deadlines map[string]int64 // zero for none
	names     []string         // in the order of their coming
}

// setDeadline takes effect when the hash is saved.
func (o *object) setDeadline(name []byte, deadline int64) {
	if o.retiming == nil {
		if deadline <= 0 && !o.hasDeadlines() {
			return
		}
		o.retiming = &retiming{deadlines: map[string]int64{}}
	}
	if _, known := o.retiming.deadlines[string(name)]; !known {
		o.retiming.names = append(o.retiming.names, string(name))
	}
	o.retiming.deadlines[string(name)] = deadline
}

// loadDeadlines finds those of some fields in one pass, for deadlineOf. It must precede any change.
func (o *object) loadDeadlines(names [][]byte) {
	if !o.hasDeadlines() {
		return
	}
	for _, name := range names {
		o.setDeadline(name, 0)
	}
	o.r.stepsLeft -= len(o.summary) / stepBytes
	for name, deadline := range o.deadlines {
		if _, named := o.retiming.deadlines[string(name)]; named {
			o.retiming.deadlines[string(name)] = deadline
		}
	}
}

func (o *object) deadlineOf(name []byte) int64 {
	if o.retiming == nil {
		return 0
	}
	return max(0, o.retiming.deadlines[string(name)])
}

// saveDeadlines rewrites the summary. A field keeps its place there, so that the record's patch is small.
func (o *object) saveDeadlines() {
	r, changes, logged := o.r, o.retiming.deadlines, o.logsEdits()
	summary := make(page, soonestBytes, len(o.summary)+64)
	soonest, fields, nameBytes := int64(math.MaxInt64), 0, 0
	keep := func(name []byte, before, deadline int64) {
		if logged && deadline != before && deadline != fieldGone {
			o.noteDeadline(name, deadline)
		}
		if deadline > 0 {
			summary = summary.append(entry{name, binary.AppendUvarint(r.digits[:0], uint64(deadline))})
			soonest, fields, nameBytes = min(soonest, deadline), fields+1, nameBytes+len(name)
		}
	}
	for name, before := range o.deadlines {
		deadline, changed := changes[string(name)]
		if !changed {
			deadline = before
		} else {
			delete(changes, string(name))
		}
		keep(name, before, deadline)
	}
	for _, name := range o.retiming.names {
		keep([]byte(name), 0, changes[name])
	}
	binary.BigEndian.PutUint64(summary, uint64(soonest))
	r.stepsLeft -= len(summary) / stepBytes
	if o.summary, o.retiming = summary, nil; fields == 0 {
		o.summary = nil
	} else if fields > MaxExpiringFields || nameBytes > MaxExpiringBytes {
		r.refuse(errTooManyDeadlines)
	}
}

// deleteOverdueFields saves the hash without them, and reports whether it is left. That is not cut short by a limit
// but a brief run's, which voids all: an error may reveal that they are gone, and so must not undo half of it.
func (o *object) deleteOverdueFields() (left bool) {
	r := o.r
	var overdue [][]byte
	for name, deadline := range o.deadlines {
		if deadline < r.earliest() {
			overdue = append(overdue, name)
		}
	}
	if len(overdue) >= o.count {
		o.removeAs("expired")
		return false
	}
	value, putBytes, steps, writes, writeLimit := r.value, r.putBytes, r.stepsLeft, r.writes, r.writeLimit
	if r.value = nil; !r.env.Brevity.bounds() {
		r.stepsLeft, r.writes, r.writeLimit = math.MaxInt, math.MinInt, math.MaxInt
		defer func() {
			r.stepsLeft, r.writes, r.writeLimit = steps-len(overdue), writes+len(overdue), writeLimit
			r.checkWritten()
		}()
	}
	for _, name := range overdue {
		o.delete(name)
	}
	o.save()
	r.value, r.putBytes = value, putBytes // which a full disk must not refuse
	return true
}
