package command

import (
	"fmt"
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

const errCondition engine.Error = "ERR HS.REQUIRE's condition must be EXISTS, MISSING, IS or ISNOT and a value, or one of = != < <= > >= and an integer"

// A subject is what a guard is about: a key, or a field of its hash.
type subject struct {
	key, field []byte
	isField    bool
}

func (s subject) String() string {
	if s.isField {
		return fmt.Sprintf("field %s of %s", engine.Quote(s.field), engine.Quote(s.key))
	}
	return engine.Quote(s.key)
}

// require is HS.REQUIRE.
func require(r *Runner, args [][]byte) error {
	s, condition := subject{key: args[1]}, args[2:]
	if len(condition) > 2 && engine.Is(condition[0], "field") {
		s.field, s.isField, condition = condition[1], true, condition[2:]
	}
	var err error
	switch word := condition[0]; {
	case len(condition) == 1 && (engine.Is(word, "exists") || engine.Is(word, "missing")):
		err = r.requirePresence(s, engine.Is(word, "exists"))
	case len(condition) != 2:
		err = errCondition
	case engine.Is(word, "is") || engine.Is(word, "isnot"):
		err = r.requireText(s, condition[1], engine.Is(word, "is"))
	default:
		err = r.requireInteger(s, word, condition[1])
	}
	if err != nil {
		return err
	}
	return r.ok()
}

func aborted(format string, args ...any) error {
	return engine.Error("ABORTED " + fmt.Sprintf(format, args...))
}

// valueOf returns a subject's string.
func (r *Runner) valueOf(s subject) (value []byte, present bool, err error) {
	k := layout.StringKind
	if s.isField {
		k = layout.HashKind
	}
	o, err := r.OpenAs(s.key, k)
	switch {
	case err != nil:
		return nil, false, err
	case s.isField:
		value, present = o.Lookup(s.field)
		return value, present, nil
	}
	return o.Text(), o.Exists, nil
}

func (r *Runner) requirePresence(s subject, wanted bool) (err error) {
	var present bool
	if s.isField {
		_, present, err = r.valueOf(s)
	} else {
		present = r.Open(s.key).Exists // of any kind
	}
	switch {
	case err != nil || present == wanted:
		return err
	case present:
		return aborted("%s exists", s)
	}
	return aborted("%s is missing", s)
}

func (r *Runner) requireText(s subject, text []byte, equal bool) error {
	value, present, err := r.valueOf(s)
	switch {
	case err != nil || equal == (present && string(value) == string(text)):
		return err
	case !present:
		return aborted("%s is missing", s)
	case equal:
		return aborted("%s is '%s', not '%s'", s, engine.Quote(value), engine.Quote(text))
	}
	return aborted("%s is '%s'", s, engine.Quote(value))
}

func (r *Runner) requireInteger(s subject, comparison, number []byte) error {
	var ifLess, ifEqual, ifGreater bool
	switch string(comparison) {
	case "=":
		ifEqual = true
	case "!=":
		ifLess, ifGreater = true, true
	case "<":
		ifLess = true
	case "<=":
		ifLess, ifEqual = true, true
	case ">":
		ifGreater = true
	case ">=":
		ifGreater, ifEqual = true, true
	default:
		return errCondition
	}
	bound, ok := engine.ParseInt(number)
	if !ok {
		return errNotInteger
	}
	value, present, err := r.valueOf(s)
	if err != nil {
		return err
	}
	switch n, ok := engine.ParseInt(orZero(value, present)); {
	case !ok:
		return errNotInteger
	case n < bound && ifLess, n == bound && ifEqual, n > bound && ifGreater:
		return nil
	default:
		return aborted("%s is %d, not %s %d", s, n, comparison, bound)
	}
}

// version is HS.VERSION. It gives what WATCH compares, so that a script can guard a key of any size.
func version(r *Runner, args [][]byte) error {
	return r.bulk(strconv.AppendUint(r.Digits[:0], r.VersionOf(args[1]), 16))
}
