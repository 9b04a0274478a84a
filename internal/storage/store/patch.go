package store

import (
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/delta"
)

// A put that changes part of a value is logged as a patch, whose value is a delta. Applying one
// makes the whole value again, from the old one in memory, and nothing else need know.
//
// If the old value is not in memory, applying reads nothing. The memtable keeps the patch, composed
// with any before it, and a checkpoint hands it to the base. Whoever reads the name gets the base's value
// too. The base may or may not have the frozen memtable yet, so a patch on top of one in there repeats that
// delta ahead of its own. Either way the newest record of a name, and the base, are all that it takes.

// minSavedBytes makes a patch worth each replica's lookup.
const minSavedBytes = 32

var errMisfit = fmt.Errorf("%w: %w", ErrDamaged, delta.ErrMismatch)

func patchable(space Space) bool { return space == Records || space == Members }

// appendEffect appends a write of the open transaction, as a patch if that is worth it.
func (p *Pending) appendEffect(effects []byte, tx *Tx, w *pendingWrite) []byte {
	value, put := w.record.stored()
	if !put || len(value) <= minSavedBytes || len(value) > delta.MaxBytes || !patchable(w.record.space()) {
		return append(effects, w.record...)
	}
	space, key := w.record.space(), w.record.key()
	before := p.committedBefore(w)
	if before == nil {
		before = tx.slot.get(space, key, false)
	}
	if old, ok := before.stored(); ok && len(old) <= delta.MaxBytes {
		if p.delta = delta.Append(p.delta[:0], old, value); len(p.delta)+minSavedBytes <= len(value) {
			return appendRecord(effects, opPatch, space, key, p.delta)
		}
	}
	return append(effects, w.record...)
}

// committedBefore returns the pending write of an earlier transaction that w replaces, if any.
func (p *Pending) committedBefore(w *pendingWrite) record {
	for number := w.former; ; {
		switch old := p.writes.At(number); {
		case old == nil:
			return nil
		case old.hash != w.hash || old.slot != w.slot || !old.record.is(w.record.space(), w.record.key()):
			number = old.next
		case number >= p.committed:
			number = old.former
		default:
			return old.record
		}
	}
}

// deltas returns those of a patch, of which there are one or two.
func (r record) deltas() (all []delta.Delta) {
	for rest := r.value(); len(rest) > 0; {
		var d delta.Delta
		d, rest, _ = delta.Cut(rest)
		all = append(all, d)
	}
	return all
}

// ownDelta returns what a patch's memtable changes.
func (r record) ownDelta() delta.Delta {
	all := r.deltas()
	return all[len(all)-1]
}

func (r record) isPatch() bool { return r != nil && r.operation() == opPatch }

// over returns what a name comes to, given its newest record in memory, if any, and the base's.
func (r record) over(base record) (record, error) {
	if r == nil {
		return base, nil
	} else if !r.isPatch() {
		return r, nil
	}
	old, ok := base.stored()
	value, err := delta.Resolve(old, r.deltas()...)
	if !ok || err != nil {
		return nil, errMisfit
	}
	return newRecord(opPut, r.space(), r.key(), value), nil
}

// over is record.over for a transaction. A misfit is damage.
func (tx *Tx) over(newest, base record) record {
	r, err := newest.over(base)
	tx.fail(tx.shard.note(err))
	return r
}

// patch applies one from some effects. If that does not fit it is kept as it is, so that reads fail too.
func (s *slot) patch(r record) (err error) {
	space, key, d := r.space(), r.key(), delta.Delta(r.value())
	switch newest := s.get(space, key, false); {
	case newest == nil:
	case !newest.isPatch():
		old, ok := newest.stored()
		size := headBytes(key, d.Size()) + d.Size()
		if whole, err := d.Apply(appendHead(s.active.room(size), opPut, space, key, d.Size()), old); ok && err == nil {
			s.active.tail = whole
			return nil
		}
		err = errMisfit
	case slices.Contains(s.active.chunkIDs, s.cache.probe(hashName(space, key), space, key).chunk()):
		own := newest.ownDelta()
		if both, misfit := own.Then(d); misfit != nil {
			err = errMisfit
		} else {
			frozen := newest.value()[:len(newest.value())-len(own)]
			r = newRecord(opPatch, space, key, slices.Concat(frozen, both))
		}
	default:
		r = newRecord(opPatch, space, key, slices.Concat(newest.ownDelta(), d))
	}
	s.active.append(r)
	return err
}

// heal replaces a patch with the whole value, now that the base has been read, so that it need not be again.
// Only the loop may begin a memtable, but if there is none, a checkpoint is about to take the patch away.
func (s *slot) heal(patch, base record) {
	if whole, err := patch.over(base); err == nil && !s.active.empty() {
		before := s.active.capacityBytes
		s.active.append(whole)
		s.budget.dirtyBytes.Add(int64(s.active.capacityBytes - before))
		s.index()
	}
}
