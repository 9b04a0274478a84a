package command

import (
	"strconv"

	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

func hset(r *Runner, args [][]byte) error {
	added, err := r.setFields(args)
	if err != nil {
		return err
	}
	return r.count(added)
}

func hmset(r *Runner, args [][]byte) error {
	if _, err := r.setFields(args); err != nil {
		return err
	}
	return r.ok()
}

func (r *Runner) setFields(args [][]byte) (added int, err error) {
	if len(args)%2 != 0 {
		return 0, errArity(r.command.Name)
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return 0, err
	}
	before := o.Count
	o.ExpectMembers(args[2:], 2)
	for i := 2; i < len(args); i += 2 {
		o.Put(layout.Entry{Name: args[i], Value: args[i+1]})
		o.SetDeadline(args[i], 0)
	}
	return o.Count - before, nil
}

func hsetnx(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	_, taken := o.Lookup(args[2])
	return r.boolean(!taken && o.Put(layout.Entry{Name: args[2], Value: args[3]}))
}

func hget(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	return r.optional(o.Lookup(args[2]))
}

func hmget(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.ExpectMembers(args[2:], 1)
	for _, field := range args[2:] {
		r.addOptional(o.Lookup(field))
	}
	return nil
}

func hstrlen(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	value, _ := o.Lookup(args[2])
	return r.count(len(value))
}

func hgetall(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	r.mapping(o.Count)
	for e := range o.All {
		r.addBulk(e.Name)
		r.addBulk(e.Value)
	}
	return nil
}

func hkeys(r *Runner, args [][]byte) error { return r.listFields(args[1], r.addName) }

func hvals(r *Runner, args [][]byte) error {
	return r.listFields(args[1], func(e layout.Entry) { r.addBulk(e.Value) })
}

func (r *Runner) listFields(key []byte, add func(layout.Entry)) error {
	o, err := r.OpenAs(key, layout.HashKind)
	if err != nil {
		return err
	}
	r.array(o.Count)
	for e := range o.All {
		add(e)
	}
	return nil
}

func hincrby(r *Runner, args [][]byte) error {
	increment, ok := engine.ParseInt(args[3])
	if !ok {
		return errNotInteger
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	n, ok := engine.ParseInt(orZero(o.Lookup(args[2])))
	if !ok {
		return engine.Error("ERR hash value is not an integer")
	}
	if n, ok = addInts(n, increment); !ok {
		return errOverflow
	}
	o.Put(layout.Entry{Name: args[2], Value: strconv.AppendInt(r.Digits[:0], n, 10)})
	return r.integer(n)
}

func hincrbyfloat(r *Runner, args [][]byte) error {
	increment, ok := parseExtended(args[3])
	if !ok {
		return errNotFloat
	}
	if increment.IsInf() {
		return engine.Error("ERR value is NaN or Infinity")
	}
	o, err := r.OpenAs(args[1], layout.HashKind)
	if err != nil {
		return err
	}
	old, ok := r.parseStoredExtended(o.Lookup(args[2]))
	if !ok {
		return engine.Error("ERR hash value is not a float")
	}
	sum, err := addExtended(old, increment)
	if err != nil {
		return err
	}
	o.Put(layout.Entry{Name: args[2], Value: sum})
	return r.bulk(sum)
}
