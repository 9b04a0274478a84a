package command

import (
	"cmp"
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file has unions, intersections and differences of sets and sorted sets.

type operation uint8

const (
	union operation = iota
	intersection
	difference
)

// An operand is a set or sorted set, and the weight of its scores.
type operand struct {
	*engine.Object
	weight float64
	// values, unless nil, holds every member's value by name.
	values map[string][]byte
}

func (o operand) find(name []byte) (value []byte, ok bool) {
	if o.values == nil || !o.Tx.Step() {
		return o.Lookup(name)
	}
	value, ok = o.values[string(name)]
	return value, ok
}

// memorize reads the whole operand, if it fits, and returns the room that is left.
func (o *operand) memorize(roomBytes int) int {
	values := map[string][]byte{}
	for e := range o.All {
		if roomBytes -= layout.EntryBytes + len(e.Name); roomBytes < 0 {
			return 0
		}
		values[string(e.Name)] = e.Value
	}
	o.values = values
	return roomBytes
}

// score weighs a member's value. A set's members score one.
func (o operand) score(value []byte) float64 {
	if o.Kind != layout.ZsetKind {
		return o.weight
	}
	return o.weight * layout.Entry{Value: value}.Score()
}

// A combination is an operation with everything it needs.
type combination struct {
	operation
	operands []operand
	// aggregate merges two scores. It is nil if the result is a plain set.
	aggregate func(a, b float64) float64
	// limit, unless zero, ends an intersection early.
	limit int
}

func sumScores(a, b float64) float64 { return orZeroScore(a + b) }

// Unlike min and max, these keep the first of two zeros, and ignore a NaN.
func lowerScore(a, b float64) float64 {
	if b < a {
		return b
	}
	return a
}

func higherScore(a, b float64) float64 { return -lowerScore(-a, -b) }

// orZeroScore settles sums and products of infinities as Valkey does.
func orZeroScore(f float64) float64 {
	if math.IsNaN(f) {
		return 0
	}
	return f
}

func (c *combination) open(r *Runner, keys [][]byte) error {
	if len(keys) > maxOperands {
		r.Refuse(errTooManyKeys)
		return errTooManyKeys
	}
	for _, key := range keys {
		o := r.Open(key)
		if o.Exists && o.Kind != layout.SetKind && (o.Kind != layout.ZsetKind || c.aggregate == nil) {
			return engine.ErrWrongType
		}
		c.operands = append(c.operands, operand{Object: o, weight: 1})
	}
	return nil
}

// compute returns the members of the result, sorted if they have scores.
func (c *combination) compute(r *Runner) []layout.Entry {
	if c.operation != difference {
		slices.SortStableFunc(c.operands, func(a, b operand) int { return cmp.Compare(a.Count, b.Count) })
	}
	var members []layout.Entry
	var scores []float64
	if c.operation == union {
		members, scores = c.unite(r)
	} else {
		members, scores = c.filter(r)
	}
	if c.aggregate != nil {
		var values []byte
		for i, score := range scores {
			start := len(values)
			values = layout.AppendScore(values, score)
			members[i].Value = values[start:]
		}
		slices.SortFunc(members, engine.CompareScored)
	}
	return members
}

func (c *combination) unite(r *Runner) (members []layout.Entry, scores []float64) {
	var g engine.Gathering
	position := map[string]int{}
	for _, o := range c.operands {
		for e := range o.All {
			score := orZeroScore(o.score(e.Value))
			if i, ok := position[string(e.Name)]; !ok {
				position[string(e.Name)] = len(scores)
				scores = append(scores, score)
				g.Add(&r.Tx, layout.Entry{Name: e.Name})
			} else if c.aggregate != nil {
				scores[i] = c.aggregate(scores[i], score)
			}
			if !r.Step() {
				return nil, nil
			}
		}
	}
	return g.Entries, scores
}

// filter keeps the first operand's members that all the others have, or for a
// difference, that none has.
func (c *combination) filter(r *Runner) (members []layout.Entry, scores []float64) {
	var g engine.Gathering
	first := c.operands[0]
	if first.Kind == layout.SetKind && first.Spread() && c.limit == 0 {
		// During a scan, the store finds members by name far more slowly than it lists them.
		for i, roomBytes := 1, 16<<20; i < len(c.operands) && roomBytes > 0; i++ {
			if o := &c.operands[i]; o.Spread() && o.Count <= 4*first.Count && o.Count < r.StepsLeft/4 {
				roomBytes = o.memorize(roomBytes)
			}
		}
	}
candidates:
	for e := range first.All {
		score := orZeroScore(first.score(e.Value))
		for _, o := range c.operands[1:] {
			value, found := o.find(e.Name)
			if r.Refusal != nil {
				return nil, nil
			}
			if found == (c.operation == difference) {
				continue candidates
			}
			if found && c.aggregate != nil {
				score = c.aggregate(score, o.score(value))
			}
		}
		scores = append(scores, score)
		if !g.Add(&r.Tx, layout.Entry{Name: e.Name}) || len(scores) == c.limit {
			break
		}
	}
	return g.Entries, scores
}

func combineSets(op operation) handler {
	return func(r *Runner, args [][]byte) error {
		c := combination{operation: op}
		if err := c.open(r, args[1:]); err != nil {
			return err
		}
		members := c.compute(r)
		r.setOf(len(members))
		for _, e := range members {
			r.addBulk(e.Name)
		}
		return nil
	}
}

func storeSets(op operation) handler {
	return func(r *Runner, args [][]byte) error {
		c := combination{operation: op}
		if err := c.open(r, args[2:]); err != nil {
			return err
		}
		return r.replace(args[1], layout.SetKind, c.compute(r))
	}
}

func sintercard(r *Runner, args [][]byte) error {
	keyCount, err := parseAtLeast(args[1], 1, errKeyCount)
	if err != nil {
		return err
	}
	if keyCount > len(args)-2 {
		return engine.Error("ERR Number of keys can't be greater than number of args")
	}
	c := combination{operation: intersection}
	if err := c.parseLimit(args[2+keyCount:]); err != nil {
		return err
	}
	if err := c.open(r, args[2:2+keyCount]); err != nil {
		return err
	}
	return r.count(len(c.compute(r)))
}

func (c *combination) parseLimit(options [][]byte) (err error) {
	for ; len(options) > 0 && err == nil; options = options[2:] {
		if len(options) < 2 || !engine.Is(options[0], "limit") {
			return errSyntax
		}
		c.limit, err = parseAtLeast(options[1], 0, engine.Error("ERR LIMIT can't be negative"))
	}
	return err
}

// openCounted opens the keys that args[0] counts, as operands with scores, and
// returns the words after them.
func (c *combination) openCounted(r *Runner, args [][]byte) (options [][]byte, err error) {
	keyCount, ok := engine.ParseInt(args[0])
	switch {
	case !ok:
		return nil, errNotInteger
	case keyCount < 1:
		return nil, engine.Error("ERR at least 1 input key is needed for '" + r.command.Name + "' command")
	case keyCount >= int64(len(args)):
		return nil, errSyntax
	}
	c.aggregate = sumScores
	return args[1+keyCount:], c.open(r, args[1:1+keyCount])
}

// parseSorted reads the arguments of ZUNION and its relatives, from numkeys on.
func (c *combination) parseSorted(r *Runner, args [][]byte, stores bool) (withScores bool, err error) {
	options, err := c.openCounted(r, args)
	for len(options) > 0 && err == nil {
		word, weighs := options[0], c.operation != difference
		switch options = options[1:]; {
		case weighs && engine.Is(word, "weights") && len(options) >= len(c.operands):
			err, options = c.parseWeights(options), options[len(c.operands):]
		case weighs && engine.Is(word, "aggregate") && len(options) >= 1:
			err, options = c.parseAggregate(options[0]), options[1:]
		case !stores && engine.Is(word, "withscores"):
			withScores = true
		default:
			err = errSyntax
		}
	}
	return withScores, err
}

func (c *combination) parseWeights(words [][]byte) error {
	for i := range c.operands {
		weight, ok := parseDouble(words[i])
		if !ok {
			return engine.Error("ERR weight value is not a float")
		}
		c.operands[i].weight = weight
	}
	return nil
}

func (c *combination) parseAggregate(word []byte) error {
	switch {
	case engine.Is(word, "sum"):
		c.aggregate = sumScores
	case engine.Is(word, "min"):
		c.aggregate = lowerScore
	case engine.Is(word, "max"):
		c.aggregate = higherScore
	default:
		return errSyntax
	}
	return nil
}

func combineSorted(op operation) handler {
	return func(r *Runner, args [][]byte) error {
		c := combination{operation: op}
		withScores, err := c.parseSorted(r, args[1:], false)
		if err != nil {
			return err
		}
		members := c.compute(r)
		r.members(len(members), withScores)
		for _, e := range members {
			r.addMember(layout.ZsetKind, e, withScores)
		}
		return nil
	}
}

func storeSorted(op operation) handler {
	return func(r *Runner, args [][]byte) error {
		c := combination{operation: op}
		if _, err := c.parseSorted(r, args[2:], true); err != nil {
			return err
		}
		return r.replace(args[1], layout.ZsetKind, c.compute(r))
	}
}

func zintercard(r *Runner, args [][]byte) error {
	c := combination{operation: intersection}
	options, err := c.openCounted(r, args[1:])
	if err != nil {
		return err
	}
	if err := c.parseLimit(options); err != nil {
		return err
	}
	c.aggregate = nil
	return r.count(len(c.compute(r)))
}

// maxOperands bounds the keys of a union, intersection or difference, which are
// all open at once.
const maxOperands = 65_536
