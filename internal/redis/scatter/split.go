// Package scatter splits a request whose keys are in several partitions, and puts its parts' replies together.
package scatter

import (
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// A share is one command's part in one partition: a single key of it, or all of it. A request
// may have a million, so they are small, and its parts are built from them one at a time.
type share struct {
	part    int32 // numbers the partitions as they first appear
	command int32 // among the request's
	key     int32 // among the command's, or wholeCommand
}

const (
	wholeCommand = -1
	// WordBytes is what a split request takes for each of its words, beside their text: the
	// word's own slice, its place among the keys, its share, and its element of the reply.
	WordBytes = 96
)

func writes(args [][]byte) bool { return command.Lookup(args[0]).Flags&command.Write != 0 }

// Splits reports whether a request would mean the same in parts. An error is one that a part would get.
//
// Reads and deletes may have any keys. Other writes are split only within a slot, where
// cluster clients put keys together on their own. An application that does so across
// slots counts on their being atomic, and is better told that they cannot be. A command that
// declares no key belongs to no part. Any script that writes may send, which makes its whole transaction all or nothing.
func Splits(commands [][][]byte) (bool, error) {
	var slot topology.Slot
	var manySlots, stores bool
	for i, args := range commands {
		spec := command.Lookup(args[0])
		keys := spec.Keys(args, nil)
		if len(keys) == 0 || spec.Flags&command.Guard != 0 || spec.Flags&command.PerKey == 0 && !together(keys) {
			return false, nil
		} else if spec.Flags&command.Scripted != 0 && writes(args) {
			return false, nil
		}
		if i == 0 {
			slot = slotOf(keys[0])
		}
		manySlots = manySlots || slices.ContainsFunc(keys, func(key []byte) bool { return slotOf(key) != slot })
		if spec.Flags&(command.Write|command.Deletes) == command.Write {
			stores = true
			// One part would refuse these only after the others had run.
			if err := engine.CheckSizes(keys, args); err != nil {
				return false, err
			}
		}
	}
	return !stores || !manySlots, nil
}

// split returns the shares of some commands, by partition, and in their order within each.
func (r *Request) split(commands [][][]byte) (shares []share) {
	parts := make(map[string]int32)
	add := func(key []byte, command, index int) {
		name := partition.Of(key)
		part, known := parts[string(name)]
		if !known {
			part = int32(len(parts))
			parts[string(name)] = part
		}
		shares = append(shares, share{part, int32(command), int32(index)})
	}
	for i, args := range commands {
		spec := command.Lookup(args[0])
		keys := r.keysOf(spec, args)
		// An MSET that lacks a value also stays whole, to get its error.
		if together(keys) || len(args) != 1+len(keys)*spec.KeyStep {
			add(keys[0], i, wholeCommand)
			continue
		}
		shares = slices.Grow(shares, len(keys))
		for k, key := range keys {
			add(key, i, k)
		}
	}
	slices.SortStableFunc(shares, func(a, b share) int { return cmp.Compare(a.part, b.part) })
	return shares
}

// A Part is what a request does in one partition.
type Part struct {
	Kind   call.Kind
	shares []share
}

// More reports whether there is another part to start. There is none once any has failed.
func (r *Request) More() bool {
	if r.planBytes == 0 {
		r.plan()
	}
	return len(r.rest) > 0 && r.failure == nil
}

func (r *Request) plan() {
	for _, args := range r.Commands {
		r.planBytes += WordBytes * len(args)
		r.writes = r.writes || writes(args)
	}
	switch {
	case r.account.Grow(r.Budget, r.planBytes):
		r.replies, r.rest = make([]mergedReply, len(r.Commands)), r.split(r.Commands)
	case r.writes:
		r.fail(call.Refused, []byte(r.Budget.Cause()))
	default:
		r.fail(r.RefusedRead, []byte(r.Budget.Cause()))
	}
}

// Next returns the next part and its partition, and appends its commands to an empty list.
func (r *Request) Next(own [][][]byte) (_ Part, name []byte, _ [][][]byte) {
	kind, commands, shares, n := call.Read, r.Commands, r.rest, 0
	for ; n < len(shares) && shares[n].part == shares[0].part; n++ {
		s := shares[n]
		args := commands[s.command]
		if n == 0 || shares[n-1].command != s.command {
			if own = append(own, args[:1:1]); writes(args) {
				kind = call.Write
			}
		}
		if last, step := &own[len(own)-1], command.Lookup(args[0]).KeyStep; s.key == wholeCommand {
			*last = args
		} else {
			*last = append(*last, args[1+int(s.key)*step:][:step]...)
		}
	}
	r.rest = shares[n:]
	return Part{kind, shares[:n]}, partition.Of(r.keysOf(command.Lookup(own[0][0]), own[0])[0]), own
}

func (r *Request) keysOf(spec *command.Spec, args [][]byte) [][]byte {
	r.keys = spec.Keys(args, r.keys[:0])
	return r.keys
}

func together(keys [][]byte) bool { return partition.Has(partition.Of(keys[0]), keys[1:]) }

func slotOf(key []byte) topology.Slot { return partition.Slot(partition.Of(key)) }
