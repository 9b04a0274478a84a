package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

var listEnds = [2]string{"left", "right"}

func (r *Runner) addName(e layout.Entry) { r.addBulk(e.Name) }

func push(end layout.Direction) handler {
	return func(r *Runner, args [][]byte) error { return r.pushAll(args, end, true) }
}

func pushx(end layout.Direction) handler {
	return func(r *Runner, args [][]byte) error { return r.pushAll(args, end, false) }
}

func (r *Runner) pushAll(args [][]byte, end layout.Direction, create bool) error {
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	if o.Exists || create {
		o.Push(end, args[2:]...)
	}
	return r.count(o.Count)
}

func pop(end layout.Direction) handler {
	return func(r *Runner, args [][]byte) error {
		if len(args) > 3 {
			return errArity(r.command.Name)
		}
		n, counted, err := parsePopCount(args)
		if err != nil {
			return err
		}
		o, err := r.OpenAs(args[1], layout.ListKind)
		switch {
		case err != nil:
			return err
		case !o.Exists && counted:
			return r.nullArray()
		case !o.Exists:
			return r.null()
		case counted:
			r.array(min(n, o.Count))
		}
		o.Take(n, end, r.addName)
		return nil
	}
}

func lmpop(r *Runner, args [][]byte) error {
	return r.popFirst(args, layout.ListKind, listEnds, r.addName)
}

// parseIndex returns the rank that word names, or -1 if the list has none such.
func parseIndex(o *engine.Object, word []byte) (int, error) {
	index, ok := engine.ParseInt(word)
	if !ok {
		return 0, errNotInteger
	}
	if index < 0 {
		index += int64(o.Count)
	}
	if index < 0 || index >= int64(o.Count) {
		return -1, nil
	}
	return int(index), nil
}

func lindex(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	if !o.Exists {
		return r.null()
	}
	rank, err := parseIndex(o, args[2])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return r.null()
	}
	return r.bulk(o.At(rank).Name)
}

func lset(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	if !o.Exists {
		return errNoSuchKey
	}
	rank, err := parseIndex(o, args[2])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return engine.Error("ERR index out of range")
	}
	o.Place(rank, 1, args[3])
	return r.ok()
}

// openSpan opens the list in args[1], and finds the range that follows it.
func (r *Runner) openSpan(args [][]byte) (o *engine.Object, rank, n int, err error) {
	start, stop, err := parseInts(args[2], args[3])
	if err != nil {
		return nil, 0, 0, err
	}
	if o, err = r.OpenAs(args[1], layout.ListKind); err != nil {
		return nil, 0, 0, err
	}
	rank, n = engine.Span(start, stop, o.Count)
	return o, rank, n, nil
}

func lrange(r *Runner, args [][]byte) error {
	o, rank, n, err := r.openSpan(args)
	if err != nil {
		return err
	}
	r.array(n)
	o.Visit(rank, n, layout.Ascending, r.addName)
	return nil
}

func ltrim(r *Runner, args [][]byte) error {
	o, rank, n, err := r.openSpan(args)
	if err != nil {
		return err
	}
	o.Cut(rank+n, o.Count-rank-n)
	o.Cut(0, rank)
	return r.ok()
}

// fromEnd splits a number into its size and the end that its sign names.
func fromEnd(n int) (int, layout.Direction) {
	if n < 0 {
		return -n, engine.Right
	}
	return n, engine.Left
}

// orUnlimited applies the convention that zero means no limit.
func orUnlimited(n int) int {
	if n == 0 {
		return math.MaxInt
	}
	return n
}

func lrem(r *Runner, args [][]byte) error {
	n, err := parseSigned(args[2])
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	n, end := fromEnd(n)
	ranks := o.Occurrences(args[3], end, 0, orUnlimited(n), math.MaxInt)
	if end == engine.Left {
		slices.Reverse(ranks)
	}
	// From the tail, so that the remaining ranks hold, and neighbours together.
	run := 0
	for i, rank := range ranks {
		if run++; i+1 == len(ranks) || ranks[i+1] != rank-1 {
			o.Cut(rank, run)
			run = 0
		}
	}
	return r.count(len(ranks))
}

func linsert(r *Runner, args [][]byte) error {
	side, err := parseEnd(args[2], [2]string{"before", "after"})
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	if !o.Exists {
		return r.count(0)
	}
	pivot := o.Occurrences(args[3], engine.Left, 0, 1, math.MaxInt)
	if len(pivot) == 0 {
		return r.count(-1)
	}
	if side == engine.Right {
		pivot[0]++
	}
	o.Place(pivot[0], 0, args[4])
	return r.count(o.Count)
}

func lpos(r *Runner, args [][]byte) (err error) {
	nth, limit, reach, counted := 1, 1, 0, false
	for options := args[3:]; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return errSyntax
		case engine.Is(options[0], "rank"):
			if nth, err = parseSigned(options[1]); err == nil && nth == 0 {
				err = engine.Error("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case engine.Is(options[0], "count"):
			counted = true
			limit, err = parseAtLeast(options[1], 0, engine.Error("ERR COUNT can't be negative"))
		case engine.Is(options[0], "maxlen"):
			reach, err = parseAtLeast(options[1], 0, engine.Error("ERR MAXLEN can't be negative"))
		default:
			return errSyntax
		}
		if err != nil {
			return err
		}
	}
	o, err := r.OpenAs(args[1], layout.ListKind)
	if err != nil {
		return err
	}
	nth, end := fromEnd(nth)
	tooMany := r.ReplyLimit/len(":0\r\n") + 2
	ranks := o.Occurrences(args[2], end, nth-1, min(orUnlimited(limit), tooMany), orUnlimited(reach))
	if counted {
		r.array(len(ranks))
	} else if len(ranks) == 0 {
		return r.null()
	}
	for _, rank := range ranks {
		r.addCount(rank)
	}
	return nil
}

func lmove(r *Runner, args [][]byte) error {
	from, err := parseEnd(args[3], listEnds)
	if err != nil {
		return err
	}
	to, err := parseEnd(args[4], listEnds)
	if err != nil {
		return err
	}
	return r.moveElement(args[1], args[2], from, to)
}

func rpoplpush(r *Runner, args [][]byte) error {
	return r.moveElement(args[1], args[2], engine.Right, engine.Left)
}

func (r *Runner) moveElement(sourceKey, targetKey []byte, from, to layout.Direction) error {
	source, err := r.OpenAs(sourceKey, layout.ListKind)
	if err != nil {
		return err
	}
	if !source.Exists {
		return r.null()
	}
	target := source
	if !bytes.Equal(sourceKey, targetKey) {
		if target, err = r.OpenAs(targetKey, layout.ListKind); err != nil {
			return err
		}
	}
	rank := 0
	if from == engine.Right {
		rank = source.Count - 1
	}
	element := source.At(rank).Name
	source.Splice(rank, 1, nil)
	target.Push(to, element)
	return r.bulk(element)
}
