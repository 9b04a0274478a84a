package once

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/homestead-db/homestead/internal/storage/history"
)

// redactedBytes of outcomes are written again in one update, which checkpoints have to wait for.
const redactedBytes = 4 << 20

// A Redaction takes erased replies out of a set's files. It adds all of such a file's outcomes again, a piece at a
// time, and then drops the file. Meanwhile, or after a crash, an id is there twice, which changes no answer.
type Redaction struct {
	// Hold returns the latest set, and Change makes the next from that, durably.
	Hold   func() *Set
	Change func(func(*Update) error) error
	Pacer  history.Pacer
	// PrefixBytes of a key come before its partition.
	PrefixBytes int
	// All has every file written again, whatever it holds.
	All bool

	markers Markers
}

// Run does the work.
func (r *Redaction) Run(ctx context.Context) error {
	set := r.Hold()
	files := set.files
	set.Release()
	var err error
	for i := 0; i < len(files) && err == nil; i++ {
		err = r.each(ctx, files[i].Number, func(key, stored []byte) bool {
			r.markers.Note(key[r.PrefixBytes:], stored)
			return true
		})
	}
	for i := 0; i < len(files) && err == nil && (r.All || len(r.markers.latest) > 0); i++ {
		due := r.All
		err = r.each(ctx, files[i].Number, func(key, stored []byte) bool {
			due = due || r.erased(key, stored)
			return !due
		})
		if due && err == nil {
			err = r.rewrite(ctx, files[i].Number)
		}
	}
	return err
}

// each visits a file's outcomes, unless it has gone meanwhile.
func (r *Redaction) each(ctx context.Context, n history.Number, visit func(key, stored []byte) bool) error {
	set := r.Hold()
	defer set.Release()
	if set.damage != nil || set.Find(n) == nil {
		return set.damage
	}
	sweep := history.Sweep{Pacer: r.Pacer}
	err := sweep.VisitAll(set.Find(n), 0, func(_ history.Pointer, key, stored []byte) bool { return visit(key, stored) && ctx.Err() == nil })
	return cmp.Or(err, ctx.Err())
}

// erased reports an outcome that still has a reply which it should not.
func (r *Redaction) erased(key, stored []byte) bool {
	upTo, marked := r.markers.latest[string(markerOf(key[r.PrefixBytes:]))]
	if !marked || IsMarker(key[r.PrefixBytes:]) {
		return false
	}
	o, ok := Parse(stored)
	return ok && o.Erased(upTo) && !o.Erased(0)
}

func (r *Redaction) rewrite(ctx context.Context, n history.Number) error {
	// Once the file has gone, by its date or with its bank, what was read from it is no longer wanted.
	change := func(edit func(*Update) error) error {
		return r.Change(func(u *Update) error {
			if !slices.ContainsFunc(u.next.files, func(f File) bool { return f.Number == n && f.sealed }) {
				return nil
			}
			return edit(u)
		})
	}
	var piece [][2][]byte
	var size int
	flush := func(u *Update) (err error) {
		for i := 0; i < len(piece) && err == nil; i++ {
			err = u.Add(piece[i][0], piece[i][1])
		}
		return err
	}
	unwritten := r.Change(func(u *Update) error {
		u.Seal(func(other history.Number) bool { return other == n || r.All })
		return nil
	})
	unread := r.each(ctx, n, func(key, stored []byte) bool {
		if !r.markers.Note(key[r.PrefixBytes:], stored) {
			return true
		} else if r.erased(key, stored) {
			stored = Redacted(stored)
		}
		piece, size = append(piece, [2][]byte{bytes.Clone(key), bytes.Clone(stored)}), size+len(key)+len(stored)
		if size >= redactedBytes && unwritten == nil {
			unwritten = change(flush)
			piece, size = piece[:0], 0
		}
		return unwritten == nil
	})
	if err := cmp.Or(unwritten, unread); err != nil {
		return err
	} else if err := change(flush); err != nil {
		return err
	}
	// In an update of its own, so that whoever holds the set before it has every copy too.
	return change(func(u *Update) error {
		u.next.files = slices.DeleteFunc(u.next.files, func(f File) bool { return f.Number == n })
		u.dropped = true
		return nil
	})
}

// Seal keeps this update and later ones from appending to some files, until the set is opened again.
func (u *Update) Seal(which func(history.Number) bool) {
	for i := range u.next.files {
		f := &u.next.files[i]
		f.sealed = f.sealed || which(f.Number)
	}
}
