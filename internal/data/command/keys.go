package command

import (
	"bytes"
	"math"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

func del(r *Runner, args [][]byte) error {
	deleted := 0
	for _, key := range args[1:] {
		if o := r.OpenToRemove(key); o.Exists {
			o.Remove()
			deleted++
		}
		r.CloseObjects()
	}
	return r.count(deleted)
}

func exists(r *Runner, args [][]byte) error {
	found := 0
	for _, key := range args[1:] {
		if r.VersionOf(key) != 0 {
			found++
		}
	}
	return r.count(found)
}

func typeOf(r *Runner, args [][]byte) error { return r.status(layout.KindNames[r.Open(args[1]).Kind]) }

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
	source := r.Open(from)
	if !source.Exists {
		return false, errNoSuchKey
	}
	target := r.Open(to)
	if bytes.Equal(from, to) || target.Exists && !replace {
		return false, nil
	}
	target.Become(source.Kind)
	target.Record, source.Record = source.Record, layout.Record{}
	source.Remove()
	return true, nil
}

func copyKey(r *Runner, args [][]byte) error {
	replace, err := parseCopyOptions(args[3:])
	if err != nil {
		return err
	}
	if bytes.Equal(args[1], args[2]) {
		return engine.Error("ERR source and destination objects are the same")
	}
	source, target := r.Open(args[1]), r.Open(args[2])
	if !source.Exists || target.Exists && !replace {
		return r.boolean(false)
	}
	target.Become(source.Kind)
	switch target.Deadline = source.Deadline; {
	case !source.Spread():
		target.Record = source.Record
	case source.Kind == layout.StringKind:
		target.SetPayload(source.Text())
	default:
		if target.Fill(source.Gather()); source.Kind == layout.StreamKind {
			target.Summary = source.Summary
		}
		for name, deadline := range source.Deadlines {
			target.SetDeadline(name, deadline)
		}
	}
	return r.boolean(true)
}

func parseCopyOptions(args [][]byte) (replace bool, err error) {
	for i := 0; i < len(args); i++ {
		switch {
		case engine.Is(args[i], "replace"):
			replace = true
		case engine.Is(args[i], "db") && i+1 < len(args):
			i++
			if db, ok := engine.ParseInt(args[i]); !ok {
				return false, errNotInteger
			} else if db != 0 {
				return false, engine.Error("ERR DB index is out of range")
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
	case engine.Is(word, "ex"):
		return seconds, true
	case engine.Is(word, "px"):
		return milliseconds, true
	case engine.Is(word, "exat"):
		return unixSeconds, true
	case engine.Is(word, "pxat"):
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
		return r.Earliest() // the key is meant to go at once
	}
	return r.Latest()
}

// parseDeadline turns a time of at least least units into Unix milliseconds.
func (r *Runner) parseDeadline(word []byte, unit timeUnit, least int64) (int64, error) {
	n, ok := engine.ParseInt(word)
	if !ok {
		return 0, errNotInteger
	}
	deadline, ok := addInts(n*unit.millis, r.origin(n, unit))
	if !ok || n < least || n > math.MaxInt64/unit.millis || n < math.MinInt64/unit.millis {
		return 0, engine.Error("ERR invalid expire time in '" + r.command.Name + "' command")
	}
	return deadline, nil
}

// An expiryCondition says which deadlines may be replaced.
type expiryCondition struct{ nx, xx, gt, lt bool }

func (c *expiryCondition) parse(words [][]byte) error {
	for _, word := range words {
		switch {
		case engine.Is(word, "nx"):
			c.nx = true
		case engine.Is(word, "xx"):
			c.xx = true
		case engine.Is(word, "gt"):
			c.gt = true
		case engine.Is(word, "lt"):
			c.lt = true
		default:
			return engine.Error("ERR Unsupported option " + engine.Quote(word))
		}
	}
	switch {
	case c.nx && (c.xx || c.gt || c.lt):
		return engine.Error("ERR NX and XX, GT or LT options at the same time are not compatible")
	case c.gt && c.lt:
		return engine.Error("ERR GT and LT options at the same time are not compatible")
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
		o := r.Open(args[1])
		if !o.Exists || !condition.allows(o.Deadline, deadline) {
			return r.boolean(false)
		}
		o.ExpireAt(deadline)
		return r.boolean(true)
	}
}

func ttl(unit timeUnit) handler {
	return func(r *Runner, args [][]byte) error {
		o := r.Open(args[1])
		if !o.Exists {
			return r.integer(-2)
		}
		return r.integer(r.timeLeft(o.Deadline, unit))
	}
}

// timeLeft states a deadline in a unit.
func (r *Runner) timeLeft(deadline int64, unit timeUnit) int64 {
	if deadline == 0 {
		return noDeadline
	} else if !unit.absolute {
		deadline = max(0, deadline-r.Latest())
	}
	return int64((uint64(deadline) + uint64(unit.millis/2)) / uint64(unit.millis))
}

func persist(r *Runner, args [][]byte) error { return r.boolean(r.Open(args[1]).Persist()) }
