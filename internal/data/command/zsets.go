package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
)

// appendScore encodes a score as a varint of its bytes in reverse, which is
// short for round numbers.
func appendScore(b []byte, score float64) []byte {
	if score == 0 {
		score = 0 // drops the sign
	}
	return binary.AppendUvarint(b, bits.ReverseBytes64(math.Float64bits(score)))
}

func (e entry) score() float64 {
	reversed, _ := binary.Uvarint(e.value)
	return math.Float64frombits(bits.ReverseBytes64(reversed))
}

// compareScored is the order of a sorted set.
func compareScored(a, b entry) int {
	if order := cmp.Compare(a.score(), b.score()); order != 0 {
		return order
	}
	return bytes.Compare(a.name, b.name)
}

// rankOf returns the rank that a member has, or would have.
func (o *object) rankOf(member entry) int {
	score := member.score()
	return o.search(func(e entry) bool {
		s := e.score()
		return s < score || s == score && bytes.Compare(e.name, member.name) < 0
	})
}

// unrank takes a member out of the order, if it is there.
func (o *object) unrank(name []byte) {
	if value, ok := o.lookup(name); ok {
		o.splice(o.rankOf(entry{name, value}), 1, nil)
	}
}

func (o *object) scoreOf(name []byte) (float64, bool) {
	value, ok := o.lookup(name)
	return entry{value: value}.score(), ok
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

// parse takes the options off args, and leaves the scores and members.
func (z *zaddOptions) parse(args [][]byte) (pairs [][]byte, err error) {
options:
	for ; len(args) > 0; args = args[1:] {
		switch word := args[0]; {
		case is(word, "nx"):
			z.nx = true
		case is(word, "xx"):
			z.xx = true
		case is(word, "gt"):
			z.gt = true
		case is(word, "lt"):
			z.lt = true
		case is(word, "ch"):
			z.ch = true
		case is(word, "incr"):
			z.incr = true
		default:
			break options
		}
	}
	switch {
	case len(args) == 0 || len(args)%2 != 0:
		return nil, errSyntax
	case z.nx && z.xx:
		return nil, replyError("ERR XX and NX options at the same time are not compatible")
	case z.nx && (z.gt || z.lt) || z.gt && z.lt:
		return nil, replyError("ERR GT, LT, and/or NX options at the same time are not compatible")
	case z.incr && len(args) > 2:
		return nil, replyError("ERR INCR option supports a single increment-element pair")
	}
	for i := 0; i < len(args); i += 2 {
		if _, ok := parseDouble(args[i]); !ok {
			return nil, errNotFloat
		}
	}
	return args, nil
}

func zadd(r *Runner, args [][]byte) error    { return r.addScored(args, zaddOptions{}) }
func zincrby(r *Runner, args [][]byte) error { return r.addScored(args, zaddOptions{incr: true}) }

func (r *Runner) addScored(args [][]byte, z zaddOptions) error {
	pairs, err := z.parse(args[2:])
	if err != nil {
		return err
	}
	o, err := r.openAs(args[1], zsetKind)
	if err != nil {
		return err
	}
	counted := 0
	o.expectMembers(pairs[1:], 2)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		score, _ := parseDouble(pairs[0])
		old, found := o.scoreOf(pairs[1])
		if z.incr && found && !z.nx {
			if score += old; math.IsNaN(score) {
				return replyError("ERR resulting score is not a number (NaN)")
			}
		}
		if !found && z.xx || found && (z.nx || z.gt && score <= old || z.lt && score >= old) {
			continue
		}
		if !found || score != old {
			if o.putKnown(entry{pairs[1], appendScore(r.digits[:0], score)}, !found) || z.ch {
				counted++
			}
		}
		if z.incr {
			r.addDouble(score)
			return nil
		}
	}
	if z.incr {
		return r.null()
	}
	return r.count(counted)
}

func (o *object) addScoreOf(name []byte) {
	if score, ok := o.scoreOf(name); ok {
		o.r.addDouble(score)
	} else {
		o.r.addOptional(nil, false)
	}
}

func zscore(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], zsetKind)
	if err != nil {
		return err
	}
	o.addScoreOf(args[2])
	return nil
}

func zmscore(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], zsetKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.expectMembers(args[2:], 1)
	for _, name := range args[2:] {
		o.addScoreOf(name)
	}
	return nil
}

func zrank(dir direction) handler {
	return func(r *Runner, args [][]byte) error {
		withScore := len(args) == 4
		switch {
		case len(args) > 4:
			return errArity(r.command.Name)
		case withScore && !is(args[3], "withscore"):
			return errSyntax
		}
		o, err := r.openAs(args[1], zsetKind)
		if err != nil {
			return err
		}
		value, found := o.lookup(args[2])
		switch {
		case !found && withScore:
			return r.nullArray()
		case !found:
			return r.null()
		}
		member := entry{args[2], value}
		rank := o.rankOf(member)
		if dir == descending {
			rank = o.count - 1 - rank
		}
		if !withScore {
			return r.count(rank)
		}
		r.array(2)
		r.addCount(rank)
		r.addDouble(member.score())
		return nil
	}
}

func zpop(end direction) handler {
	return func(r *Runner, args [][]byte) error {
		n, counted, err := parsePopCount(args)
		if err != nil {
			return err
		}
		o, err := r.openAs(args[1], zsetKind)
		if err != nil {
			return err
		}
		if n = min(n, o.count); counted {
			r.members(n, true)
			o.take(n, end, func(e entry) { r.addMember(zsetKind, e, true) })
		} else {
			r.array(2 * n)
			o.take(n, end, r.addScoredName)
		}
		return nil
	}
}

func (r *Runner) addScoredName(e entry) {
	r.addBulk(e.name)
	r.addDouble(e.score())
}

func zmpop(r *Runner, args [][]byte) error {
	return r.popFirst(args, zsetKind, [2]string{"min", "max"}, func(e entry) {
		r.array(2)
		r.addScoredName(e)
	})
}
