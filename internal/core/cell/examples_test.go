package cell_test

import (
	"fmt"
	"math/bits"
	"reflect"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/directory"
	"github.com/homestead-db/homestead/internal/core/group"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/relay"
	"github.com/homestead-db/homestead/internal/core/split"
	"github.com/homestead-db/homestead/internal/data/command"
)

// examplesOf returns a value with every exported field set, and then enough others that any two
// flags differ in one: the nth has set those whose place among the flags has bit n set.
func examplesOf(t reflect.Type) []wire.Value {
	examples := []wire.Value{exampleOf(t)}
	for bit := range bits.Len(uint(max(len(flagsIn(reflect.ValueOf(examples[0])))-1, 0))) {
		example := exampleOf(t)
		for i, flag := range flagsIn(reflect.ValueOf(example)) {
			flag.SetBool(i>>bit&1 == 1)
		}
		examples = append(examples, example)
	}
	return examples
}

func exampleOf(t reflect.Type) wire.Value {
	v := reflect.New(t)
	fill(v.Elem(), t.Name())
	return v.Interface().(wire.Value)
}

// flagsIn returns the exported booleans of a value, at any depth.
func flagsIn(v reflect.Value) (flags []reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Bool && v.CanSet():
		flags = append(flags, v)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			flags = append(flags, flagsIn(v.Field(i))...)
		}
	case kind == reflect.Pointer || kind == reflect.Interface:
		return flagsIn(v.Elem())
	case (kind == reflect.Slice || kind == reflect.Array) && v.Len() > 0:
		return flagsIn(v.Index(0))
	}
	return flags
}

// fill gives each field a value that depends only on its path, so that a new
// field leaves the others' as they were.
func fill(v reflect.Value, path string) {
	number := 1 + xxhash.Sum64String(path)%99
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Type().Field(i); field.IsExported() || field.Anonymous {
				fill(v.Field(i), path+"."+field.Name)
			}
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), path)
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(number))
	case v.CanUint():
		v.SetUint(number)
	case v.CanFloat():
		v.SetFloat(float64(number))
	case kind == reflect.String:
		v.SetString(fmt.Sprint("s", number))
	case v.Type() == reflect.TypeFor[[]byte]():
		v.SetBytes(fmt.Append(nil, "b", number))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fallthrough
	case kind == reflect.Array:
		fill(v.Index(0), path)
	}
	if v.CanInterface() {
		makeValid(v.Addr().Interface())
	}
}

// makeValid mends what a type's Code would refuse.
func makeValid(value any) {
	switch v := value.(type) {
	case *topology.Region:
		*v = 2
	case *call.Kind:
		*v = call.Write
	case *call.Outcome:
		*v = call.Unknown
	case *command.Mode:
		*v = command.Atomic
	case *split.Stage:
		*v = split.Open
	case *split.Phase:
		*v = split.Closed
	case *split.Op:
		*v = split.Fill
	case *split.Departure:
		v.Child = 5
	case *group.Members:
		v.Voters = []topology.NodeID{4, 5, 6}
	case *directory.Placement:
		v.Settled.Learner, v.Wanted = 0, []topology.NodeID{7, 5, 6}
	case *lane.Batch:
		entry := &v.Entries[0]
		entry.Position, entry.Epoch = v.Prev.Position+1, v.Prev.Epoch+8
	case *relay.Envelope:
		v.Body = exampleOf(reflect.TypeFor[lane.Ack]())
	case *lane.State:
		*v = *exampleState()
	}
}

// exampleState has an applied entry, a final one, and one that is neither.
func exampleState() *lane.State {
	const epoch = 8
	batch := &lane.Batch{Epoch: epoch, Final: 2}
	for position := range lane.Position(3) {
		batch.Entries = append(batch.Entries, lane.Entry{Point: lane.Point{Epoch: epoch, Position: position + 1}, Opens: position == 0, Payload: []byte("p")})
	}
	s := lane.NewState(1, 4)
	for i, record := range []wire.Value{&lane.Seal{Epoch: epoch}, batch, &lane.Drain{On: true}, &lane.RetentionPoint{Positions: lane.Vector{1}}} {
		if _, err := s.Apply(record, lane.Source(i+7)); err != nil {
			panic(err)
		}
	}
	s.Next(0)
	return s
}

// describe prints a value, without the fields that are zero or empty.
func describe(v reflect.Value) string {
	var parts []string
	switch kind := v.Kind(); {
	case kind == reflect.Pointer || kind == reflect.Interface:
		return describe(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if field := v.Field(i); !field.IsZero() && field.Kind() != reflect.Func && (field.Kind() != reflect.Slice || field.Len() > 0) {
				parts = append(parts, v.Type().Field(i).Name+":"+describe(field))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	case kind == reflect.String || v.Type() == reflect.TypeFor[[]byte]():
		return fmt.Sprintf("%q", v)
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			parts = append(parts, describe(v.Index(i)))
		}
		for kind == reflect.Array && len(parts) > 0 && parts[len(parts)-1] == "0" {
			parts = parts[:len(parts)-1]
		}
		return "[" + strings.Join(parts, " ") + "]"
	case v.CanInt():
		return fmt.Sprint(v.Int())
	case v.CanUint():
		return fmt.Sprint(v.Uint())
	}
	return fmt.Sprint(v)
}
