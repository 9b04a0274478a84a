package wire

import (
	"fmt"
	"reflect"
)

// A Union codes values of several types, each under a tag: its place in the
// list that made the union. New types therefore go at the end of the list.
type Union struct {
	types []reflect.Type
	tags  map[reflect.Type]int
}

// NewUnion returns the union of the types that the given pointers have.
func NewUnion(examples ...Value) *Union {
	u := &Union{tags: make(map[reflect.Type]int)}
	for tag, example := range examples {
		t := reflect.TypeOf(example)
		u.types, u.tags[t] = append(u.types, t.Elem()), tag
	}
	return u
}

// Code codes a value of one of the union's types.
func (u *Union) Code(c *Codec, p *Value) {
	tag, known := u.tags[reflect.TypeOf(*p)]
	if !known && !c.decoding {
		panic(fmt.Sprintf("wire: %T is not in the union", *p))
	}
	Int(c, &tag)
	c.Require(tag >= 0 && tag < len(u.types))
	if c.failed {
		return
	}
	if c.decoding {
		*p = reflect.New(u.types[tag]).Interface().(Value)
	}
	(*p).Code(c)
}

// More reports whether a decoding codec has input left.
func (c *Codec) More() bool { return len(c.buf) > 0 }
