package wire

import (
	"fmt"
	"math"
	"reflect"
	"slices"
)

// A Union codes values of several types, each under a tag: its place in the
// list that made the union. New types therefore go at the end of the list.
type Union struct {
	types  []reflect.Type // by tag; nil for one that is reserved
	since  []Version      // by tag
	reused []Reused       // by tag; nil for most
	tags   map[reflect.Type]int
}

// Reused is a type that has its own source of values to decode into.
type Reused interface{ Fresh() Value }

// Resettable is a type whose values may be decoded into again, if the caller offers one.
type Resettable interface {
	// Reset makes the value as good as a new one, but for the room in its lists.
	Reset()
}

// NewUnion returns the union of the types that the given pointers have.
func NewUnion(examples ...Value) *Union {
	return (&Union{tags: make(map[reflect.Type]int)}).Since(1, examples...)
}

// Since adds the types that came with a version, and returns the union. They must
// not be used until the cluster's Format has risen to it.
func (u *Union) Since(v Version, examples ...Value) *Union {
	for _, example := range examples {
		t := reflect.TypeOf(example)
		u.tags[t] = len(u.types)
		reused, _ := example.(Reused)
		u.reused = append(u.reused, reused)
		u.types, u.since = append(u.types, t.Elem()), append(u.since, v)
	}
	return u
}

// From has the next type take a tag, and leaves those before it unused. So each area of the code
// can add to a range of its own: see docs/contributing/formats.md.
func (u *Union) From(tag int) *Union {
	if tag < len(u.types) {
		panic(fmt.Sprintf("wire: tag %d of the union is taken", tag))
	}
	for len(u.types) < tag {
		u.types, u.since, u.reused = append(u.types, nil), append(u.since, math.MaxUint8), append(u.reused, nil)
	}
	return u
}

// Has reports whether a version has a value's type.
func (u *Union) Has(v Version, value Value) bool {
	tag, known := u.tags[reflect.TypeOf(value)]
	return known && u.since[tag] <= v
}

// Types returns the union's types, in the order of their tags.
func (u *Union) Types() []reflect.Type {
	return slices.DeleteFunc(slices.Clone(u.types), func(t reflect.Type) bool { return t == nil })
}

// Code codes a value of one of the union's types. It decodes into the one that is there, if that is
// Resettable and of the right type.
func (u *Union) Code(c *Codec, p *Value) {
	var tag int
	if !c.decoding {
		var known bool
		if tag, known = u.tags[reflect.TypeOf(*p)]; !known || !c.Since(u.since[tag]) {
			panic(fmt.Sprintf("wire: %T is not in version %d of the union", *p, c.Version()))
		}
	}
	Int(c, &tag)
	c.Require(tag >= 0 && tag < len(u.types) && c.Since(u.since[tag]))
	if c.failed {
		return
	}
	if c.decoding {
		*p = u.empty(tag, *p)
	}
	(*p).Code(c)
}

func (u *Union) empty(tag int, old Value) Value {
	if r, ok := old.(Resettable); ok && reflect.TypeOf(old).Elem() == u.types[tag] {
		r.Reset()
		return old
	}
	if u.reused[tag] != nil {
		return u.reused[tag].Fresh()
	}
	return reflect.New(u.types[tag]).Interface().(Value)
}

// More reports whether a decoding codec has input left.
func (c *Codec) More() bool { return len(c.buf) > 0 }
