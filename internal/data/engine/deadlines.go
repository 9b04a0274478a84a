package engine

import (
	"encoding/binary"
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/layout"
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

	// fieldGone stands for the deadline of a field that has been deleted.
	fieldGone = -1
)

const errTooManyDeadlines Error = "ERR hash exceeds the limit of 10000 fields that expire, or of 256 KiB of their names"

// ErrNotUpgraded is the reply to what needs a later format than the cluster's.
const ErrNotUpgraded Error = "ERR this needs format 8: run homestead finish-upgrade"

// A retiming has the deadlines of the fields that a command names, as it has left them so far.
type retiming struct {
	deadlines map[string]int64 // zero for none
	names     []string         // in the order of their coming
}

// SetDeadline takes effect when the hash is saved.
func (o *Object) SetDeadline(name []byte, deadline int64) {
	if o.retiming == nil {
		if deadline <= 0 && !o.HasDeadlines() {
			return
		}
		o.retiming = &retiming{deadlines: map[string]int64{}}
	}
	if _, known := o.retiming.deadlines[string(name)]; !known {
		o.retiming.names = append(o.retiming.names, string(name))
	}
	o.retiming.deadlines[string(name)] = deadline
}

// LoadDeadlines finds those of some fields in one pass, for DeadlineOf. It must precede any change.
func (o *Object) LoadDeadlines(names [][]byte) {
	if !o.HasDeadlines() {
		return
	}
	for _, name := range names {
		o.SetDeadline(name, 0)
	}
	o.Tx.StepsLeft -= len(o.Summary) / stepBytes
	for name, deadline := range o.Deadlines {
		if _, named := o.retiming.deadlines[string(name)]; named {
			o.retiming.deadlines[string(name)] = deadline
		}
	}
}

// DeadlineOf returns a field's, or zero.
func (o *Object) DeadlineOf(name []byte) int64 {
	if o.retiming == nil {
		return 0
	}
	return max(0, o.retiming.deadlines[string(name)])
}

// saveDeadlines rewrites the summary. A field keeps its place there, so that the record's patch is small.
func (o *Object) saveDeadlines() {
	tx, changes, logged := o.Tx, o.retiming.deadlines, o.logsEdits()
	summary := make(layout.Page, layout.SoonestBytes, len(o.Summary)+64)
	soonest, fields, nameBytes := int64(math.MaxInt64), 0, 0
	keep := func(name []byte, before, deadline int64) {
		if logged && deadline != before && deadline != fieldGone {
			o.noteDeadline(name, deadline)
		}
		if deadline > 0 {
			summary = summary.Append(layout.Entry{Name: name, Value: binary.AppendUvarint(tx.Digits[:0], uint64(deadline))})
			soonest, fields, nameBytes = min(soonest, deadline), fields+1, nameBytes+len(name)
		}
	}
	for name, before := range o.Deadlines {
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
	tx.StepsLeft -= len(summary) / stepBytes
	if o.Summary, o.retiming = summary, nil; fields == 0 {
		o.Summary = nil
	} else if fields > MaxExpiringFields || nameBytes > MaxExpiringBytes {
		tx.Refuse(errTooManyDeadlines)
	}
}

// deleteOverdueFields saves the hash without them, and reports whether it is left. That is not cut short by a limit
// but a brief run's, which voids all: an error may reveal that they are gone, and so must not undo half of it.
func (o *Object) deleteOverdueFields() (left bool) {
	tx := o.Tx
	var overdue [][]byte
	for name, deadline := range o.Deadlines {
		if deadline < tx.Earliest() {
			overdue = append(overdue, name)
		}
	}
	if len(overdue) >= o.Count {
		o.removeAs("expired")
		return false
	}
	value, putBytes, steps, writes, writeLimit := tx.ValueBuffer, tx.PutBytes, tx.StepsLeft, tx.writes, tx.WriteLimit
	if tx.ValueBuffer = nil; !tx.Env.Brevity.Bounds() {
		tx.StepsLeft, tx.writes, tx.WriteLimit = math.MaxInt, math.MinInt, math.MaxInt
		defer func() {
			tx.StepsLeft, tx.writes, tx.WriteLimit = steps-len(overdue), writes+len(overdue), writeLimit
			tx.checkWritten()
		}()
	}
	for _, name := range overdue {
		o.Delete(name)
	}
	o.save()
	tx.ValueBuffer, tx.PutBytes = value, putBytes // which a full disk must not refuse
	return true
}
