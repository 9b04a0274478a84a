package command

import (
	"bytes"
	"math"
)

func del(r *Runner, args [][]byte) error {
	deleted := 0
	for _, key := range args[1:] {
		if o := r.openToRemove(key); o.exists {
			o.remove()
			deleted++
		}
		r.closeObjects()
	}
	return r.count(deleted)
}

func exists(r *Runner, args [][]byte) error {
	found := 0
	for _, key := range args[1:] {
		if r.versionOf(key) != 0 {
			found++
		}
	}
	return r.count(found)
}

func typeOf(r *Runner, args [][]byte) error { return r.status(kindNames[r.open(args[1]).kind]) }

func rename(r *Runner, args [][]byte) error {
	if _, err := r.move(args[1], args[2], true); err != nil {
		return err
	}
	return r.ok()
}

func renamenx(r *Runner, args [][]byte) error {
	moved, err := r.move(args[1], args[2], false)
	if err != nil {
		return err
	}
	return r.boolean(moved)
}

// move renames a key. The parts of a spread value stay where they are.
func (r *Runner) move(from, to []byte, replace bool) (moved bool, err error) {
	source := r.open(from)
	if !source.exists {
		return false, errNoSuchKey
	}
	target := r.open(to)
	if bytes.Equal(from, to) || target.exists && !replace {
		return false, nil
	}
	target.become(source.kind)
	target.record, source.record = source.record, record{}
	source.remove()
	return true, nil
}

func copyKey(r *Runner, args [][]byte) error {
	replace, err := parseCopyOptions(args[3:])
	if err != nil {
		return err
	}
	if bytes.Equal(args[1], args[2]) {
		return replyError("ERR source and destination objects are the same")
	}
	source, target := r.open(args[1]), r.open(args[2])
	if !source.exists || target.exists && !replace {
		return r.boolean(false)
	}
	target.become(source.kind)
	switch target.deadline = source.deadline; {
	case !source.spread():
		target.record = source.record
	case source.kind == stringKind:
		target.setPayload(source.text())
	default:
		target.summary = source.summary
		target.fill(source.gather())
	}
	return r.boolean(true)
}

func parseCopyOptions(args [][]byte) (replace bool, err error) {
	for i := 0; i < len(args); i++ {
		switch {
		case is(args[i], "replace"):
			replace = true
		case is(args[i], "db") && i+1 < len(args):
			i++
			if db, ok := parseInt(args[i]); !ok {
				return false, errNotInteger
			} else if db != 0 {
				return false, replyError("ERR DB index is out of range")
			}
		default:
			return false, errSyntax
		}
	}
	return replace, nil
}

// A timeUnit is one of the four ways to state an expiry.
type timeUnit struct {
	millis   int64
	absolute bool
}

var (
	seconds          = timeUnit{1000, false}
	milliseconds     = timeUnit{1, false}
	unixSeconds      = timeUnit{1000, true}
	unixMilliseconds = timeUnit{1, true}
)

func parseTimeUnit(word []byte) (timeUnit, bool) {
	switch {
	case is(word, "ex"):
		return seconds, true
	case is(word, "px"):
		return milliseconds, true
	case is(word, "exat"):
		return unixSeconds, true
	case is(word, "pxat"):
		return unixMilliseconds, true
	}
	return timeUnit{}, false
}

// origin is the Unix millisecond from which n of a unit count.
func (r *Runner) origin(n int64, unit timeUnit) int64 {
	switch {
	case unit.absolute:
		return 0
	case n <= 0:
		return r.earliest() // the key is meant to go at once
	}
	return r.latest()
}

// parseDeadline turns a time of at least least units into Unix milliseconds.
func (r *Runner) parseDeadline(word []byte, unit timeUnit, least int64) (int64, error) {
	n, ok := parseInt(word)
	if !ok {
		return 0, errNotInteger
	}
	deadline, ok := addInts(n*unit.millis, r.origin(n, unit))
	if !ok || n < least || n > math.MaxInt64/unit.millis || n < math.MinInt64/unit.millis {
		return 0, replyError("ERR invalid expire time in '" + r.command.Name + "' command")
	}
	return deadline, nil
}

// An expiryCondition says which deadlines may be replaced.
type expiryCondition struct{ nx, xx, gt, lt bool }

func (c *expiryCondition) parse(words [][]byte) error {
	for _, word := range words {
		switch {
		case is(word, "nx"):
			c.nx = true
		case is(word, "xx"):
			c.xx = true
		case is(word, "gt"):
			c.gt = true
		case is(word, "lt"):
			c.lt = true
		default:
			return replyError("ERR Unsupported option " + quote(word))
		}
	}
	switch {
	case c.nx && (c.xx || c.gt || c.lt):
		return replyError("ERR NX and XX, GT or LT options at the same time are not compatible")
	case c.gt && c.lt:
		return replyError("ERR GT and LT options at the same time are not compatible")
	}
	return nil
}

func (c *expiryCondition) allows(before, deadline int64) bool {
	if before == 0 {
		return !c.xx && !c.gt
	}
	return !c.nx && (!c.gt || deadline > before) && (!c.lt || deadline < before)
}

func expire(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		var condition expiryCondition
		if err := condition.parse(args[3:]); err != nil {
			return err
		}
		deadline, err := r.parseDeadline(args[2], unit, math.MinInt64)
		if err != nil {
			return err
		}
		o := r.open(args[1])
		if !o.exists || !condition.allows(o.deadline, deadline) {
			return r.boolean(false)
		}
		o.expireAt(deadline)
		return r.boolean(true)
	}
}

func ttl(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		o := r.open(args[1])
		if !o.exists {
			return r.integer(-2)
		}
		return r.integer(r.timeLeft(o.deadline, unit))
	}
}

// timeLeft states a deadline in a unit.
func (r *Runner) timeLeft(deadline int64, unit timeUnit) int64 {
	if deadline == 0 {
		return noDeadline
	} else if !unit.absolute {
		deadline = max(0, deadline-r.latest())
	}
	return int64((uint64(deadline) + uint64(unit.millis/2)) / uint64(unit.millis))
}

func persist(r *Runner, args [][]byte) error { return r.boolean(r.open(args[1]).persist()) }

// persist removes the deadline, and reports whether there was one.
func (o *object) persist() bool {
	if o.deadline == 0 {
		return false
	}
	o.deadline, o.changed = 0, true
	return true
}
