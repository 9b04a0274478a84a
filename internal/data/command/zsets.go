package command

import (
	"math"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

// parse takes the options off args, and leaves the scores and members.
func (z *zaddOptions) parse(args [][]byte) (pairs [][]byte, err error) {
options:
	for ; len(args) > 0; args = args[1:] {
		switch word := args[0]; {
		case engine.Is(word, "nx"):
			z.nx = true
		case engine.Is(word, "xx"):
			z.xx = true
		case engine.Is(word, "gt"):
			z.gt = true
		case engine.Is(word, "lt"):
			z.lt = true
		case engine.Is(word, "ch"):
			z.ch = true
		case engine.Is(word, "incr"):
			z.incr = true
		default:
			break options
		}
	}
	switch {
	case len(args) == 0 || len(args)%2 != 0:
		return nil, errSyntax
	case z.nx && z.xx:
		return nil, engine.Error("ERR XX and NX options at the same time are not compatible")
	case z.nx && (z.gt || z.lt) || z.gt && z.lt:
		return nil, engine.Error("ERR GT, LT, and/or NX options at the same time are not compatible")
	case z.incr && len(args) > 2:
		return nil, engine.Error("ERR INCR option supports a single increment-element pair")
	}
	for i := 0; i < len(args); i += 2 {
		if _, ok := parseDouble(args[i]); !ok {
			return nil, errNotFloat
		}
	}
	return args, nil
}

func zadd(r *Runner, args [][]byte) error { return r.addScored(args, zaddOptions{}) }

func zincrby(r *Runner, args [][]byte) error { return r.addScored(args, zaddOptions{incr: true}) }

func (r *Runner) addScored(args [][]byte, z zaddOptions) error {
	pairs, err := z.parse(args[2:])
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.ZsetKind)
	if err != nil {
		return err
	}
	counted := 0
	o.ExpectMembers(pairs[1:], 2)
	for ; len(pairs) > 0; pairs = pairs[2:] {
		score, _ := parseDouble(pairs[0])
		old, found := o.ScoreOf(pairs[1])
		if z.incr && found && !z.nx {
			if score += old; math.IsNaN(score) {
				return engine.Error("ERR resulting score is not a number (NaN)")
			}
		}
		if !found && z.xx || found && (z.nx || z.gt && score <= old || z.lt && score >= old) {
			continue
		}
		if !found || score != old {
			if o.PutKnown(layout.Entry{Name: pairs[1], Value: layout.AppendScore(r.Digits[:0], score)}, !found) || z.ch {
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

func (r *Runner) addScoreOf(o *engine.Object, name []byte) {
	if score, ok := o.ScoreOf(name); ok {
		r.addDouble(score)
	} else {
		r.addOptional(nil, false)
	}
}

func zscore(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.ZsetKind)
	if err != nil {
		return err
	}
	r.addScoreOf(o, args[2])
	return nil
}

func zmscore(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.ZsetKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.ExpectMembers(args[2:], 1)
	for _, name := range args[2:] {
		r.addScoreOf(o, name)
	}
	return nil
}

func zrank(dir layout.Direction) handler {
	return func(r *Runner, args [][]byte) error {
		withScore := len(args) == 4
		switch {
		case len(args) > 4:
			return errArity(r.command.Name)
		case withScore && !engine.Is(args[3], "withscore"):
			return errSyntax
		}
		o, err := r.OpenAs(args[1], layout.ZsetKind)
		if err != nil {
			return err
		}
		value, found := o.Lookup(args[2])
		switch {
		case !found && withScore:
			return r.nullArray()
		case !found:
			return r.null()
		}
		member := layout.Entry{Name: args[2], Value: value}
		rank := o.RankOf(member)
		if dir == layout.Descending {
			rank = o.Count - 1 - rank
		}
		if !withScore {
			return r.count(rank)
		}
		r.array(2)
		r.addCount(rank)
		r.addDouble(member.Score())
		return nil
	}
}

func zpop(end layout.Direction) handler {
	return func(r *Runner, args [][]byte) error {
		n, counted, err := parsePopCount(args)
		if err != nil {
			return err
		}
		o, err := r.OpenAs(args[1], layout.ZsetKind)
		if err != nil {
			return err
		}
		if n = min(n, o.Count); counted {
			r.members(n, true)
			o.Take(n, end, func(e layout.Entry) { r.addMember(layout.ZsetKind, e, true) })
		} else {
			r.array(2 * n)
			o.Take(n, end, r.addScoredName)
		}
		return nil
	}
}

func (r *Runner) addScoredName(e layout.Entry) {
	r.addBulk(e.Name)
	r.addDouble(e.Score())
}

func zmpop(r *Runner, args [][]byte) error {
	return r.popFirst(args, layout.ZsetKind, [2]string{"min", "max"}, func(e layout.Entry) {
		r.array(2)
		r.addScoredName(e)
	})
}
