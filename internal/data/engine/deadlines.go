package engine

import (
	"encoding/binary"
	"math"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file keeps the deadlines of a hash's fields.
//
// The record's summary has the soonest, and leads to the rest: see deadlineGroups. So whatever moves a record
// carries them, a hash without any is stored as ever, and one read shows whether a field is overdue.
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

// LoadDeadlines finds those of some fields, for DeadlineOf. It must precede any change.
func (o *Object) LoadDeadlines(names [][]byte) {
	if !o.HasDeadlines() {
		return
	}
	for _, name := range names {
		o.SetDeadline(name, 0)
	}
	groups := o.deadlineGroups()
	for group := range groups.split(o.retiming.names) {
		for e := range groups.page(group).All {
			if _, named := o.retiming.deadlines[string(e.Name)]; named {
				o.retiming.deadlines[string(e.Name)] = deadlineIn(e)
			}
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

// Deadlines yields those that are stored.
func (o *Object) Deadlines(yield func(name []byte, deadline int64) bool) {
	if o.HasDeadlines() {
		groups := o.deadlineGroups()
		groups.upTo(math.MaxInt64, yield)
	}
}

// saveDeadlines rewrites the groups of the fields that the command has named.
func (o *Object) saveDeadlines() {
	groups := o.deadlineGroups()
	for group, names := range groups.split(o.retiming.names) {
		old := groups.page(group)
		groups.setPage(group, old, o.retimed(old, names))
	}
	if o.retiming = nil; groups.fields > MaxExpiringFields || groups.nameBytes > MaxExpiringBytes {
		o.Tx.Refuse(errTooManyDeadlines)
	} else {
		groups.save()
	}
}

// retimed returns a group's page with the new deadlines of some of its fields. Each keeps its place, so that the patch is small.
func (o *Object) retimed(old layout.Page, names []string) layout.Page {
	changes, logged, p := o.retiming.deadlines, o.logsEdits(), make(layout.Page, 0, len(old)+64)
	keep := func(name []byte, before, deadline int64) {
		if logged && deadline != before && deadline != fieldGone {
			o.noteDeadline(name, deadline)
		}
		if deadline > 0 {
			p = p.Append(layout.Entry{Name: name, Value: binary.AppendUvarint(o.Tx.Digits[:0], uint64(deadline))})
		}
	}
	for e := range old.All {
		if deadline, changed := changes[string(e.Name)]; changed {
			delete(changes, string(e.Name))
			keep(e.Name, deadlineIn(e), deadline)
		} else {
			p = p.Append(e)
		}
	}
	for _, name := range names {
		keep([]byte(name), 0, changes[name])
	}
	return p
}

// deleteOverdueFields saves the hash without them, and reports whether it is left. That is not cut short by a limit
// but a brief run's, which voids all: an error may reveal that they are gone, and so must not undo half of it.
func (o *Object) deleteOverdueFields() (left bool) {
	tx := o.Tx
	var overdue [][]byte
	groups := o.deadlineGroups()
	groups.upTo(tx.Earliest()-1, func(name []byte, _ int64) bool {
		overdue = append(overdue, name)
		return true
	})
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
	if o.save(); o.Due(tx.Earliest()) { // the summary is not that of its pages
		tx.Refuse(ErrDamaged)
	}
	tx.ValueBuffer, tx.PutBytes = value, putBytes // which a full disk must not refuse
	return true
}
