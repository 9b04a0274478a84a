package command

import (
	"math"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

func get(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	return r.optional(o.Text(), o.Exists)
}

// stringOptions are the options of SET and GETEX.
type stringOptions struct {
	nx, xx, ifEqual, get, keepTTL, persist bool

	expected []byte
	// timed says that time and unit were given.
	timed bool
	time  []byte
	unit  timeUnit
}

func parseStringOptions(args [][]byte, forSet bool) (s stringOptions, err error) {
	for i := 0; i < len(args); i++ {
		word, hasValue := args[i], i+1 < len(args)
		unit, isUnit := parseTimeUnit(word)
		switch {
		case isUnit && hasValue && !s.keepTTL && !s.persist && (!s.timed || s.unit == unit):
			i++
			s.timed, s.time, s.unit = true, args[i], unit
		case !forSet && engine.Is(word, "persist") && !s.timed:
			s.persist = true
		case !forSet:
			return s, errSyntax
		case engine.Is(word, "nx") && !s.xx && !s.ifEqual:
			s.nx = true
		case engine.Is(word, "xx") && !s.nx && !s.ifEqual:
			s.xx = true
		case engine.Is(word, "ifeq") && hasValue && !s.nx && !s.xx && !s.ifEqual:
			i++
			s.ifEqual, s.expected = true, args[i]
		case engine.Is(word, "get"):
			s.get = true
		case engine.Is(word, "keepttl") && !s.timed:
			s.keepTTL = true
		default:
			return s, errSyntax
		}
	}
	return s, nil
}

// deadline returns the time that the options give, which must be positive.
func (s *stringOptions) deadline(r *Runner) (int64, error) {
	if !s.timed {
		return 0, nil
	}
	return r.parseDeadline(s.time, s.unit, 1)
}

func set(r *Runner, args [][]byte) error {
	s, err := parseStringOptions(args[3:], true)
	if err != nil {
		return err
	}
	return r.setWith(args[1], args[2], &s)
}

func (r *Runner) setWith(key, value []byte, s *stringOptions) error {
	deadline, err := s.deadline(r)
	if err != nil {
		return err
	}
	o := r.Open(key)
	if (s.get || s.ifEqual) && o.Exists && o.Kind != layout.StringKind {
		return engine.ErrWrongType
	}
	if s.get {
		r.addOptional(o.Text(), o.Exists)
	}
	refused := s.nx && o.Exists || (s.xx || s.ifEqual) && !o.Exists || s.ifEqual && !o.Equals(s.expected)
	if !refused {
		oldDeadline := o.Deadline
		o.SetText(value)
		if s.timed {
			o.ExpireAt(deadline)
		} else if s.keepTTL {
			o.Deadline = oldDeadline
		}
	}
	switch {
	case s.get:
		return nil
	case refused:
		return r.null()
	}
	return r.ok()
}

func setex(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		return r.setWith(args[1], args[3], &stringOptions{timed: true, time: args[2], unit: unit})
	}
}

func getset(r *Runner, args [][]byte) error {
	return r.setWith(args[1], args[2], &stringOptions{get: true})
}

func getdel(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	r.addOptional(o.Text(), o.Exists)
	o.Remove()
	return nil
}

func getex(r *Runner, args [][]byte) error {
	s, err := parseStringOptions(args[2:], false)
	if err != nil {
		return err
	}
	deadline, err := s.deadline(r)
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.StringKind)
	switch {
	case err != nil:
		return err
	case !o.Exists:
		return r.null()
	case s.timed:
		o.ExpireAt(deadline)
	case s.persist:
		o.Persist()
	}
	return r.bulk(o.Text())
}

func delifeq(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	equal := o.Exists && o.Equals(args[2])
	if equal {
		o.Remove()
	}
	return r.boolean(equal)
}

func mget(r *Runner, args [][]byte) error {
	r.array(len(args) - 1)
	for _, key := range args[1:] {
		if o := r.Open(key); o.Kind == layout.StringKind {
			r.addBulk(o.Text())
		} else {
			r.addOptional(nil, false)
		}
		r.CloseObjects()
	}
	return nil
}

func mset(r *Runner, args [][]byte) error {
	if len(args)%2 == 0 {
		return errArity(r.command.Name)
	}
	r.setPairs(args[1:])
	return r.ok()
}

// setnx is SETNX and MSETNX.
func setnx(r *Runner, args [][]byte) error {
	if len(args)%2 == 0 {
		return errArity(r.command.Name)
	}
	for i := 1; i < len(args); i += 2 {
		if r.VersionOf(args[i]) != 0 {
			return r.boolean(false)
		}
	}
	r.setPairs(args[1:])
	return r.boolean(true)
}

func (r *Runner) setPairs(pairs [][]byte) {
	for i := 0; i < len(pairs); i += 2 {
		r.Open(pairs[i]).SetText(pairs[i+1])
		r.CloseObjects()
	}
}

func appendString(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	o.Overwrite(int64(o.Size()), args[2])
	return r.count(o.Size())
}

func strlen(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	return r.count(o.Size())
}

func getrange(r *Runner, args [][]byte) error {
	start, end, err := parseInts(args[2], args[3])
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	if start < 0 && end < 0 && start > end {
		return r.bulk(nil)
	}
	// Unlike a list's range, one that ends before the start has the first byte.
	from, n := engine.Span(start, max(end, -int64(o.Size())), o.Size())
	return r.bulk(o.Substring(from, from+n))
}

func setrange(r *Runner, args [][]byte) error {
	offset, ok := engine.ParseInt(args[2])
	if !ok {
		return errNotInteger
	}
	if offset < 0 {
		return engine.Error("ERR offset is out of range")
	}
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	if len(args[3]) > 0 {
		o.Overwrite(offset, args[3])
	}
	return r.count(o.Size())
}

func incr(r *Runner, args [][]byte) error { return r.addToCounter(args[1], 1) }

func decr(r *Runner, args [][]byte) error { return r.addToCounter(args[1], -1) }

func incrby(r *Runner, args [][]byte) error {
	n, ok := engine.ParseInt(args[2])
	if !ok {
		return errNotInteger
	}
	return r.addToCounter(args[1], n)
}

func decrby(r *Runner, args [][]byte) error {
	n, ok := engine.ParseInt(args[2])
	switch {
	case !ok:
		return errNotInteger
	case n == math.MinInt64:
		return engine.Error("ERR decrement would overflow")
	}
	return r.addToCounter(args[1], -n)
}

// openCounter opens a key that must hold an integer. A missing one holds zero.
func (r *Runner) openCounter(key []byte) (*engine.Object, int64, error) {
	o, err := r.OpenAs(key, layout.StringKind)
	if err != nil || !o.Exists {
		return o, 0, err
	}
	n, ok := engine.ParseInt(o.Payload)
	if !ok {
		return nil, 0, errNotInteger
	}
	return o, n, nil
}

func (r *Runner) addToCounter(key []byte, increment int64) error {
	o, n, err := r.openCounter(key)
	if err != nil {
		return err
	}
	n, ok := addInts(n, increment)
	if !ok {
		return errOverflow
	}
	o.SetPayload(strconv.AppendInt(r.Digits[:0], n, 10))
	return r.integer(n)
}

func incrbyfloat(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.StringKind)
	if err != nil {
		return err
	}
	old, oldOK := r.parseStoredExtended(o.Payload, o.Exists)
	increment, ok := parseExtended(args[2])
	if !oldOK || !ok {
		return errNotFloat
	}
	sum, err := addExtended(old, increment)
	if err != nil {
		return err
	}
	o.SetPayload(sum)
	return r.bulk(sum)
}

var zeroText = []byte("0")

// orZero stands in for a missing number.
func orZero(number []byte, present bool) []byte {
	if present {
		return number
	}
	return zeroText
}
