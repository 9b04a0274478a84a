package command

import (
	"bytes"
	"math"
	"slices"
)

// A list's end is named by the direction that leads away from it.
const (
	left  = ascending
	right = descending
)

var listEnds = [2]string{"left", "right"}

// push adds elements at one end, each outside those before it.
func (o *object) push(end direction, elements ...[]byte) {
	add := page(o.r.value[:0])
	for i := range elements {
		if end == left {
			i = len(elements) - 1 - i
		}
		if e := (entry{name: elements[i]}); o.admits(e) {
			add = add.append(e)
		}
	}
	if o.r.value = add; end == left {
		o.splice(0, 0, add)
	} else {
		o.splice(o.count, 0, add)
	}
}

// place puts an element at rank, in place of cut others.
func (o *object) place(rank, cut int, element []byte) {
	if e := (entry{name: element}); o.admits(e) {
		o.splice(rank, cut, o.r.encode(e))
	}
}

func (r *Runner) addName(e entry) { r.addBulk(e.name) }

func push(end direction) handler {
	return func(r *Runner, args [][]byte) error { return r.pushAll(args, end, true) }
}

func pushx(end direction) handler {
	return func(r *Runner, args [][]byte) error { return r.pushAll(args, end, false) }
}

func (r *Runner) pushAll(args [][]byte, end direction, create bool) error {
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	if o.exists || create {
		o.push(end, args[2:]...)
	}
	return r.count(o.count)
}

func pop(end direction) handler {
	return func(r *Runner, args [][]byte) error {
		if len(args) > 3 {
			return errArity(r.command.Name)
		}
		n, counted, err := parsePopCount(args)
		if err != nil {
			return err
		}
		o, err := r.openAs(args[1], listKind)
		switch {
		case err != nil:
			return err
		case !o.exists && counted:
			return r.nullArray()
		case !o.exists:
			return r.null()
		case counted:
			r.array(min(n, o.count))
		}
		o.take(n, end, r.addName)
		return nil
	}
}

func lmpop(r *Runner, args [][]byte) error { return r.popFirst(args, listKind, listEnds, r.addName) }

// parseIndex returns the rank that word names, or -1 if the list has none such.
func (o *object) parseIndex(word []byte) (int, error) {
	index, ok := parseInt(word)
	if !ok {
		return 0, errNotInteger
	}
	if index < 0 {
		index += int64(o.count)
	}
	if index < 0 || index >= int64(o.count) {
		return -1, nil
	}
	return int(index), nil
}

func lindex(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	if !o.exists {
		return r.null()
	}
	rank, err := o.parseIndex(args[2])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return r.null()
	}
	return r.bulk(o.at(rank).name)
}

func lset(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	if !o.exists {
		return errNoSuchKey
	}
	rank, err := o.parseIndex(args[2])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return replyError("ERR index out of range")
	}
	o.place(rank, 1, args[3])
	return r.ok()
}

// openSpan opens the list in args[1], and finds the range that follows it.
func (r *Runner) openSpan(args [][]byte) (o *object, rank, n int, err error) {
	start, stop, err := parseInts(args[2], args[3])
	if err != nil {
		return nil, 0, 0, err
	}
	if o, err = r.openAs(args[1], listKind); err != nil {
		return nil, 0, 0, err
	}
	rank, n = span(start, stop, o.count)
	return o, rank, n, nil
}

func lrange(r *Runner, args [][]byte) error {
	o, rank, n, err := r.openSpan(args)
	if err != nil {
		return err
	}
	r.array(n)
	o.visit(rank, n, ascending, r.addName)
	return nil
}

func ltrim(r *Runner, args [][]byte) error {
	o, rank, n, err := r.openSpan(args)
	if err != nil {
		return err
	}
	o.cut(rank+n, o.count-rank-n)
	o.cut(0, rank)
	return r.ok()
}

// occurrences returns the ranks of up to limit elements equal to the given one,
// among the first reach from one end, after skipping some such elements.
func (o *object) occurrences(element []byte, end direction, skip, limit, reach int) (ranks []int) {
	index := 0
	o.walk(0, end, func(e entry) bool {
		if bytes.Equal(e.name, element) {
			switch skip--; {
			case skip >= 0:
			case end == left:
				ranks = append(ranks, index)
			default:
				ranks = append(ranks, o.count-1-index)
			}
		}
		index++
		return len(ranks) < limit && index < reach
	})
	return ranks
}

// fromEnd splits a number into its size and the end that its sign names.
func fromEnd(n int) (int, direction) {
	if n < 0 {
		return -n, right
	}
	return n, left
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
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	n, end := fromEnd(n)
	ranks := o.occurrences(args[3], end, 0, orUnlimited(n), math.MaxInt)
	if end == left {
		slices.Reverse(ranks)
	}
	// From the tail, so that the remaining ranks hold, and neighbours together.
	run := 0
	for i, rank := range ranks {
		if run++; i+1 == len(ranks) || ranks[i+1] != rank-1 {
			o.cut(rank, run)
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
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	if !o.exists {
		return r.count(0)
	}
	pivot := o.occurrences(args[3], left, 0, 1, math.MaxInt)
	if len(pivot) == 0 {
		return r.count(-1)
	}
	if side == right {
		pivot[0]++
	}
	o.place(pivot[0], 0, args[4])
	return r.count(o.count)
}

func lpos(r *Runner, args [][]byte) (err error) {
	nth, limit, reach, counted := 1, 1, 0, false
	for options := args[3:]; len(options) > 0; options = options[2:] {
		switch {
		case len(options) < 2:
			return errSyntax
		case is(options[0], "rank"):
			if nth, err = parseSigned(options[1]); err == nil && nth == 0 {
				err = replyError("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case is(options[0], "count"):
			counted = true
			limit, err = parseAtLeast(options[1], 0, replyError("ERR COUNT can't be negative"))
		case is(options[0], "maxlen"):
			reach, err = parseAtLeast(options[1], 0, replyError("ERR MAXLEN can't be negative"))
		default:
			return errSyntax
		}
		if err != nil {
			return err
		}
	}
	o, err := r.openAs(args[1], listKind)
	if err != nil {
		return err
	}
	nth, end := fromEnd(nth)
	tooMany := r.replyLimit/len(":0\r\n") + 2
	ranks := o.occurrences(args[2], end, nth-1, min(orUnlimited(limit), tooMany), orUnlimited(reach))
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

func rpoplpush(r *Runner, args [][]byte) error { return r.moveElement(args[1], args[2], right, left) }

func (r *Runner) moveElement(sourceKey, targetKey []byte, from, to direction) error {
	source, err := r.openAs(sourceKey, listKind)
	if err != nil {
		return err
	}
	if !source.exists {
		return r.null()
	}
	target := source
	if !bytes.Equal(sourceKey, targetKey) {
		if target, err = r.openAs(targetKey, listKind); err != nil {
			return err
		}
	}
	rank := 0
	if from == right {
		rank = source.count - 1
	}
	element := source.at(rank).name
	source.splice(rank, 1, nil)
	target.push(to, element)
	return r.bulk(element)
}
