package command

import (
	"math"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file has the commands that are alike for several kinds of collection.

func length(k layout.Kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.OpenAs(args[1], k)
		if err != nil {
			return err
		}
		return r.count(o.Count)
	}
}

func isMember(k layout.Kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.OpenAs(args[1], k)
		if err != nil {
			return err
		}
		_, ok := o.Lookup(args[2])
		return r.boolean(ok)
	}
}

func removeMembers(k layout.Kind) handler {
	return func(r *Runner, args [][]byte) error {
		o, err := r.OpenAs(args[1], k)
		if err != nil {
			return err
		}
		before := o.Count
		o.ExpectMembers(args[2:], 1)
		for _, name := range args[2:] {
			o.Delete(name)
		}
		return r.count(before - o.Count)
	}
}

// randomMembers is HRANDFIELD, SRANDMEMBER and ZRANDMEMBER.
func randomMembers(k layout.Kind) handler {
	return func(r *Runner, args [][]byte) error {
		n, withValues, err := parseRandomOptions(k, args[2:])
		if err != nil {
			return err
		}
		o, err := r.OpenAs(args[1], k)
		switch {
		case err != nil:
			return err
		case len(args) == 2:
			return r.optional(o.Pick().Name, o.Exists)
		case !o.Exists:
			return r.emptyArray()
		case n < 0:
			r.replyDraws(o, -n, withValues)
			return nil
		}
		sample := o.Sample(n)
		r.members(len(sample), withValues)
		for _, e := range sample {
			r.addMember(k, e, withValues)
		}
		return nil
	}
}

func parseRandomOptions(k layout.Kind, args [][]byte) (n int, withValues bool, err error) {
	if len(args) == 0 {
		return 1, false, nil
	}
	if k == layout.SetKind && len(args) > 1 {
		return 0, false, errSyntax
	}
	n, err = parseSigned(args[0])
	switch {
	case err != nil || len(args) == 1:
		return n, false, err
	case len(args) > 2 || !engine.Is(args[1], withValuesOption[k]):
		return 0, false, errSyntax
	case max(n, -n) > math.MaxInt64/2:
		return 0, false, errOutOfRange
	}
	return n, true, nil
}

// withValuesOption is the word that asks for members' values too.
var withValuesOption = [...]string{layout.HashKind: "withvalues", layout.ZsetKind: "withscores"}

// replyDraws replies with n random members, which may repeat.
func (r *Runner) replyDraws(o *engine.Object, n int, withValues bool) {
	pick := o.Pick
	if o.WorthGathering(n) {
		all := o.Gather()
		pick = func() layout.Entry { return all[r.DrawBelow(len(all))] }
		if len(all) == 0 {
			r.Refuse(engine.ErrDamaged)
		}
	}
	r.members(n, withValues)
	for i := 0; i < n && r.Step(); i++ {
		r.addMember(o.Kind, pick(), withValues)
	}
}

// popFirst is LMPOP and ZMPOP. It takes members from the first key that has
// any. ends names the low and the high end, and add replies with one member.
func (r *Runner) popFirst(args [][]byte, k layout.Kind, ends [2]string, add func(layout.Entry)) error {
	keyCount, err := parseAtLeast(args[1], 1, errKeyCount)
	if err != nil {
		return err
	}
	if keyCount >= len(args)-2 {
		return errSyntax
	}
	keys, options := args[2:2+keyCount], args[2+keyCount:]
	end, err := parseEnd(options[0], ends)
	if err != nil {
		return err
	}
	n := 1
	if options = options[1:]; len(options) >= 2 && engine.Is(options[0], "count") {
		if n, err = parseAtLeast(options[1], 1, engine.Error("ERR count should be greater than 0")); err != nil {
			return err
		}
		options = options[2:]
	}
	if len(options) > 0 {
		return errSyntax
	}
	for _, key := range keys {
		o, err := r.OpenAs(key, k)
		if err != nil {
			return err
		}
		if o.Exists {
			r.array(2)
			r.addBulk(key)
			r.array(min(n, o.Count))
			o.Take(n, end, add)
			return nil
		}
		r.CloseObjects()
	}
	return r.nullArray()
}

// parseEnd returns the direction that leads away from the end that word names.
func parseEnd(word []byte, ends [2]string) (layout.Direction, error) {
	switch {
	case engine.Is(word, ends[0]):
		return layout.Ascending, nil
	case engine.Is(word, ends[1]):
		return layout.Descending, nil
	}
	return layout.Ascending, errSyntax
}

// replace stores entries as a new collection under key, and replies with their
// number.
func (r *Runner) replace(key []byte, k layout.Kind, entries []layout.Entry) error {
	o := r.Open(key)
	o.Become(k)
	o.Fill(entries)
	return r.count(o.Count)
}
