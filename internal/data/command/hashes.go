package command

import "strconv"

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
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return 0, err
	}
	before := o.count
	o.expectMembers(args[2:], 2)
	for i := 2; i < len(args); i += 2 {
		o.put(entry{args[i], args[i+1]})
		o.setDeadline(args[i], 0)
	}
	return o.count - before, nil
}

func hsetnx(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	_, taken := o.lookup(args[2])
	return r.boolean(!taken && o.put(entry{args[2], args[3]}))
}

func hget(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	return r.optional(o.lookup(args[2]))
}

func hmget(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.expectMembers(args[2:], 1)
	for _, field := range args[2:] {
		r.addOptional(o.lookup(field))
	}
	return nil
}

func hstrlen(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	value, _ := o.lookup(args[2])
	return r.count(len(value))
}

func hgetall(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	r.mapping(o.count)
	for e := range o.all {
		r.addBulk(e.name)
		r.addBulk(e.value)
	}
	return nil
}

func hkeys(r *Runner, args [][]byte) error { return r.listFields(args[1], r.addName) }

func hvals(r *Runner, args [][]byte) error {
	return r.listFields(args[1], func(e entry) { r.addBulk(e.value) })
}

func (r *Runner) listFields(key []byte, add func(entry)) error {
	o, err := r.openAs(key, hashKind)
	if err != nil {
		return err
	}
	r.array(o.count)
	for e := range o.all {
		add(e)
	}
	return nil
}

func hincrby(r *Runner, args [][]byte) error {
	increment, ok := parseInt(args[3])
	if !ok {
		return errNotInteger
	}
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	n, ok := parseInt(orZero(o.lookup(args[2])))
	if !ok {
		return replyError("ERR hash value is not an integer")
	}
	if n, ok = addInts(n, increment); !ok {
		return errOverflow
	}
	o.put(entry{args[2], strconv.AppendInt(r.digits[:0], n, 10)})
	return r.integer(n)
}

func hincrbyfloat(r *Runner, args [][]byte) error {
	increment, ok := parseExtended(args[3])
	if !ok {
		return errNotFloat
	}
	if increment.IsInf() {
		return replyError("ERR value is NaN or Infinity")
	}
	o, err := r.openAs(args[1], hashKind)
	if err != nil {
		return err
	}
	old, ok := r.parseStoredExtended(o.lookup(args[2]))
	if !ok {
		return replyError("ERR hash value is not a float")
	}
	sum, err := addExtended(old, increment)
	if err != nil {
		return err
	}
	o.put(entry{args[2], sum})
	return r.bulk(sum)
}
