package command

import "bytes"

func sadd(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], setKind)
	if err != nil {
		return err
	}
	before := o.count
	o.expectMembers(args[2:], 1)
	for _, member := range args[2:] {
		o.include(member)
	}
	return r.count(o.count - before)
}

// include adds a member to a set, and leaves one that has it unchanged.
func (o *object) include(member []byte) {
	if _, ok := o.lookup(member); !ok {
		o.put(entry{name: member})
	}
}

func smismember(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], setKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.expectMembers(args[2:], 1)
	for _, member := range args[2:] {
		if _, ok := o.lookup(member); ok {
			r.addCount(1)
		} else {
			r.addCount(0)
		}
	}
	return nil
}

func smembers(r *Runner, args [][]byte) error {
	o, err := r.openAs(args[1], setKind)
	if err != nil {
		return err
	}
	r.setOf(o.count)
	for e := range o.all {
		r.addBulk(e.name)
	}
	return nil
}

func spop(r *Runner, args [][]byte) error {
	n, counted, err := parsePopCount(args)
	if err != nil {
		return err
	}
	o, err := r.openAs(args[1], setKind)
	if err != nil {
		return err
	}
	n = min(n, o.count)
	if counted {
		r.setOf(n)
	} else if n == 0 {
		return r.null()
	}
	everything := n == o.count
	for _, e := range o.sample(n) {
		if r.addBulk(e.name); !everything {
			o.delete(e.name)
		}
	}
	if everything {
		o.remove()
	}
	return nil
}

func smove(r *Runner, args [][]byte) error {
	source, err := r.openAs(args[1], setKind)
	if err != nil {
		return err
	}
	if !source.exists {
		return r.boolean(false)
	}
	target, err := r.openAs(args[2], setKind)
	if err != nil {
		return err
	}
	_, found := source.lookup(args[3])
	if found && !bytes.Equal(args[1], args[2]) {
		source.delete(args[3])
		target.include(args[3])
	}
	return r.boolean(found)
}
