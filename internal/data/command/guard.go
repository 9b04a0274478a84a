package command

import (
	"fmt"
	"strconv"
)

const errCondition replyError = "ERR HS.REQUIRE's condition must be EXISTS, MISSING, IS or ISNOT and a value, or one of = != < <= > >= and an integer"

// A subject is what a guard is about: a key, or a field of its hash.
type subject struct {
	key, field []byte
	isField    bool
}

func (s subject) String() string {
	if s.isField {
		return fmt.Sprintf("field %s of %s", quote(s.field), quote(s.key))
	}
	return quote(s.key)
}

// require is HS.REQUIRE.
func require(r *Runner, args [][]byte) error {
	s, condition := subject{key: args[1]}, args[2:]
	if len(condition) > 2 && is(condition[0], "field") {
		s.field, s.isField, condition = condition[1], true, condition[2:]
	}
	var err error
	switch word := condition[0]; {
	case len(condition) == 1 && (is(word, "exists") || is(word, "missing")):
		err = r.requirePresence(s, is(word, "exists"))
	case len(condition) != 2:
		err = errCondition
	case is(word, "is") || is(word, "isnot"):
		err = r.requireText(s, condition[1], is(word, "is"))
	default:
		err = r.requireInteger(s, word, condition[1])
	}
	if err != nil {
		return err
	}
	return r.ok()
}

func aborted(format string, args ...any) error {
	return replyError("ABORTED " + fmt.Sprintf(format, args...))
}

// valueOf returns a subject's string.
func (r *Runner) valueOf(s subject) (value []byte, present bool, err error) {
	k := stringKind
	if s.isField {
		k = hashKind
	}
	o, err := r.openAs(s.key, k)
	switch {
	case err != nil:
		return nil, false, err
	case s.isField:
		value, present = o.lookup(s.field)
		return value, present, nil
	}
	return o.text(), o.exists, nil
}

func (r *Runner) requirePresence(s subject, wanted bool) (err error) {
	var present bool
	if s.isField {
		_, present, err = r.valueOf(s)
	} else {
		present = r.open(s.key).exists // of any kind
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
		return aborted("%s is '%s', not '%s'", s, quote(value), quote(text))
	}
	return aborted("%s is '%s'", s, quote(value))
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
	bound, ok := parseInt(number)
	if !ok {
		return errNotInteger
	}
	value, present, err := r.valueOf(s)
	if err != nil {
		return err
	}
	switch n, ok := parseInt(orZero(value, present)); {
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
	return r.bulk(strconv.AppendUint(r.digits[:0], r.versionOf(args[1]), 16))
}
