package command

import (
	"errors"
	"slices"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// This file has the commands that name a hash's fields after FIELDS, most of which deal with their deadlines.

const errFieldCount engine.Error = "ERR numfields should be greater than 0 and match the provided number of fields"

// The replies for one field.
const (
	noSuchField, noDeadline       = -2, -1
	unmet, retimed, deletedAtOnce = 0, 1, 2
)

// cutFields splits words at FIELDS, has the options before it parsed, and returns the words after the count. Each field has so many.
func cutFields(words [][]byte, width int, parse func(options [][]byte) error) ([][]byte, error) {
	at := slices.IndexFunc(words[:len(words)-1], func(word []byte) bool { return engine.Is(word, "fields") })
	if at < 0 {
		return nil, errFieldCount
	} else if err := parse(words[:at]); err != nil {
		return nil, err
	}
	return countedFields(words[at+1:], width)
}

func countedFields(words [][]byte, width int) ([][]byte, error) {
	n, ok := engine.ParseInt(words[0])
	if fields := words[1:]; !ok {
		return nil, errNotInteger
	} else if n <= 0 || len(fields)%width != 0 || n != int64(len(fields)/width) {
		return nil, errFieldCount
	}
	return words[1:], nil
}

// eachField replies with an array that has one reply for each field of a command without options.
func (r *Runner) eachField(args [][]byte, reply func(o *engine.Object, name []byte)) error {
	names, err := countedFields(args[3:], 1)
	if errors.Is(err, errFieldCount) && r.command.Flags&ReadOnly != 0 {
		return errSyntax
	} else if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err == nil {
		r.replyForEach(o, names, func(name []byte) { reply(o, name) })
	}
	return err
}

func (r *Runner) replyForEach(o *engine.Object, names [][]byte, reply func(name []byte)) {
	o.LoadDeadlines(names)
	r.array(len(names))
	for _, name := range names {
		reply(name)
	}
}

// retime gives a field that exists a deadline, or none. One that has come deletes it.
func retime(o *engine.Object, name []byte, deadline int64, timed bool) (result int) {
	if timed && deadline <= o.Tx.Earliest() {
		o.Delete(name)
		return deletedAtOnce
	} else if deadline != o.DeadlineOf(name) {
		o.SetDeadline(name, deadline)
		o.Changed = true
	}
	return retimed
}

func hexpire(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		var condition expiryCondition
		names, err := cutFields(args[3:], 1, condition.parse)
		if err != nil {
			return err
		}
		deadline, err := r.parseDeadline(args[2], unit, 0)
		if err != nil {
			return err
		}
		o, err := r.OpenAs(args[1], layout.HashKind)
		if err != nil {
			return err
		}
		r.replyForEach(o, names, func(name []byte) {
			if _, found := o.Lookup(name); !found {
				r.addInt(noSuchField)
			} else if !condition.allows(o.DeadlineOf(name), deadline) {
				r.addInt(unmet)
			} else {
				r.addInt(int64(retime(o, name, deadline, true)))
			}
		})
		return nil
	}
}

func httl(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		return r.eachField(args, func(o *engine.Object, name []byte) {
			if _, found := o.Lookup(name); !found {
				r.addInt(noSuchField)
			} else {
				r.addInt(r.timeLeft(o.DeadlineOf(name), unit))
			}
		})
	}
}

func hpersist(r *Runner, args [][]byte) error {
	return r.eachField(args, func(o *engine.Object, name []byte) {
		if _, found := o.Lookup(name); !found {
			r.addInt(noSuchField)
		} else if o.DeadlineOf(name) == 0 {
			r.addInt(noDeadline)
		} else {
			r.addInt(int64(retime(o, name, 0, false)))
		}
	})
}

func hgetdel(r *Runner, args [][]byte) error {
	return r.eachField(args, func(o *engine.Object, name []byte) {
		r.addOptional(o.Lookup(name))
		o.Delete(name)
	})
}

// fieldOptions are those of HSETEX and HGETEX.
type fieldOptions struct {
	stringOptions
	fnx, fxx bool
}

func (s *fieldOptions) parse(words [][]byte, sets bool) (err error) {
	var others [][]byte
	for i, word := range words {
		_, isTime := parseTimeUnit(words[max(i-1, 0)])
		switch option := sets && (i == 0 || !isTime); {
		case option && engine.Is(word, "fnx") && !s.fxx:
			s.fnx = true
		case option && engine.Is(word, "fxx") && !s.fnx:
			s.fxx = true
		default:
			others = append(others, word)
		}
	}
	if s.stringOptions, err = parseStringOptions(others, sets); s.get || s.ifEqual {
		return errSyntax
	}
	return err
}

func (s *fieldOptions) deadline(r *Runner) (int64, error) {
	if !s.timed {
		return 0, nil
	}
	return r.parseDeadline(s.time, s.unit, 0)
}

func hgetex(r *Runner, args [][]byte) error {
	var s fieldOptions
	names, err := cutFields(args[2:], 1, func(options [][]byte) error { return s.parse(options, false) })
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	deadline, err := s.deadline(r)
	if err != nil {
		return err
	}
	r.replyForEach(o, names, func(name []byte) {
		value, found := o.Lookup(name)
		if r.addOptional(value, found); found && (s.timed || s.persist) {
			retime(o, name, deadline, s.timed)
		}
	})
	return nil
}

func hsetex(r *Runner, args [][]byte) error {
	var s fieldOptions
	pairs, err := cutFields(args[2:], 2, func(options [][]byte) error { return s.parse(options, true) })
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	} else if s.nx && o.Exists || s.xx && !o.Exists {
		return r.boolean(false)
	}
	deadline, err := s.deadline(r)
	if err != nil {
		return err
	}
	for i := 0; i < len(pairs) && (s.fnx || s.fxx); i += 2 {
		if _, found := o.Lookup(pairs[i]); found == s.fnx {
			return r.boolean(false)
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		if s.timed && deadline <= r.Earliest() {
			o.Delete(pair[0])
		} else if o.Put(layout.Entry{Name: pair[0], Value: pair[1]}); !s.keepTTL {
			o.SetDeadline(pair[0], deadline)
		}
	}
	return r.boolean(true)
}
