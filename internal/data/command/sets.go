package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/data/layout"
)

func sadd(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.SetKind)
	if err != nil {
		return err
	}
	before := o.Count
	o.ExpectMembers(args[2:], 1)
	for _, member := range args[2:] {
		o.Include(member)
	}
	return r.count(o.Count - before)
}

func smismember(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.SetKind)
	if err != nil {
		return err
	}
	r.array(len(args) - 2)
	o.ExpectMembers(args[2:], 1)
	for _, member := range args[2:] {
		if _, ok := o.Lookup(member); ok {
			r.addCount(1)
		} else {
			r.addCount(0)
		}
	}
	return nil
}

func smembers(r *Runner, args [][]byte) error {
	o, err := r.OpenAs(args[1], layout.SetKind)
	if err != nil {
		return err
	}
	r.setOf(o.Count)
	for e := range o.All {
		r.addBulk(e.Name)
	}
	return nil
}

func spop(r *Runner, args [][]byte) error {
	n, counted, err := parsePopCount(args)
	if err != nil {
		return err
	}
	o, err := r.OpenAs(args[1], layout.SetKind)
	if err != nil {
		return err
	}
	n = min(n, o.Count)
	if counted {
		r.setOf(n)
	} else if n == 0 {
		return r.null()
	}
	everything := n == o.Count
	for _, e := range o.Sample(n) {
		if r.addBulk(e.Name); !everything {
			o.Delete(e.Name)
		}
	}
	if everything {
		o.Remove()
	}
	return nil
}

func smove(r *Runner, args [][]byte) error {
	source, err := r.OpenAs(args[1], layout.SetKind)
	if err != nil {
		return err
	}
	if !source.Exists {
		return r.boolean(false)
	}
	target, err := r.OpenAs(args[2], layout.SetKind)
	if err != nil {
		return err
	}
	_, found := source.Lookup(args[3])
	if found && !bytes.Equal(args[1], args[2]) {
		source.Delete(args[3])
		target.Include(args[3])
	}
	return r.boolean(found)
}
