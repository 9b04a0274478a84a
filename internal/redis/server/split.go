package server

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
)

// A part is the share of a request that falls to one partition.
type part struct {
	name     []byte
	commands [][][]byte
	origins  []origin // of each command
	writes   bool
}

// An origin says where one of a part's commands came from.
type origin struct {
	command int // among the request's
	// keys are the indexes of the part's keys among the command's, or nil if the
	// part has the whole command.
	keys []int
}

// scatter runs a command or a transaction whose keys are in several partitions. Each
// part is atomic, but they run side by side, and one may fail without the others.
func (c *conn) scatter(mode command.Mode, commands [][][]byte, asides []aside) error {
	if err := c.checkSplit(commands); err != nil {
		return err
	}
	parts := c.split(commands)
	g := &gather{conn: c, mode: mode, asides: asides, replies: make([]mergedReply, len(commands)), waiting: 1}
	g.writes = slices.ContainsFunc(parts, func(p *part) bool { return p.writes })
	for i, p := range parts {
		if c.throttle(); g.failure != nil {
			break
		}
		kind, origins, writes := call.Read, p.origins, p.writes // the rest aliases the input
		if writes {
			kind = call.Write
		}
		program := &c.prepare(kind, p.name).Program
		program.Mode, program.Commands = mode, p.commands
		g.waiting++
		c.dispatch(shape{begun: i > 0, render: func(out []byte, result *call.Result) []byte {
			g.add(origins, writes, result)
			return g.finishOne(out)
		}})
	}
	return c.reply(g.finishOne(c.work.out))
}

// checkSplit refuses a request that would not mean the same in parts.
//
// Reads and deletes may have any keys. Other writes are split only within a slot, where
// cluster clients put keys together on their own. An application that does so across
// slots counts on their being atomic, and is better told that they cannot be.
func (c *conn) checkSplit(commands [][][]byte) error {
	var slot topology.Slot
	var manySlots, stores bool
	for i, args := range commands {
		spec := command.Lookup(args[0])
		keys := c.keysOf(spec, args)
		if spec.Flags&command.Guard != 0 || spec.Flags&command.PerKey == 0 && !together(keys) {
			return errCrossSlot
		}
		if i == 0 {
			slot = slotOf(keys[0])
		}
		manySlots = manySlots || slices.ContainsFunc(keys, func(key []byte) bool { return slotOf(key) != slot })
		if spec.Flags&(command.Write|command.Deletes) == command.Write {
			stores = true
			// One part would refuse these only after the others had run.
			if err := command.CheckSizes(keys, args); err != nil {
				return err
			}
		}
	}
	if stores && manySlots {
		return errCrossSlot
	}
	return nil
}

// split divides commands among their partitions, keeping their order in each.
func (c *conn) split(commands [][][]byte) []*part {
	var parts []*part
	byName := make(map[string]*part)
	// partFor returns a key's part, whose last command is then its share of the i'th.
	partFor := func(key []byte, i int, spec *command.Spec) *part {
		name := partition.Of(key)
		p := byName[string(name)]
		if p == nil {
			p = &part{name: name}
			parts, byName[string(name)] = append(parts, p), p
		}
		if n := len(p.origins); n == 0 || p.origins[n-1].command != i {
			p.commands, p.origins = append(p.commands, commands[i][:1:1]), append(p.origins, origin{command: i})
			p.writes = p.writes || spec.Flags&command.Write != 0
		}
		return p
	}
	for i, args := range commands {
		spec := command.Lookup(args[0])
		keys := c.keysOf(spec, args)
		// An MSET that lacks a value also stays whole, to get its error.
		if together(keys) || len(args) != 1+len(keys)*spec.KeyStep {
			p := partFor(keys[0], i, spec)
			p.commands[len(p.commands)-1] = args
			continue
		}
		for k, key := range keys {
			p := partFor(key, i, spec)
			share, from := &p.commands[len(p.commands)-1], &p.origins[len(p.origins)-1]
			*share, from.keys = append(*share, args[1+k*spec.KeyStep:][:spec.KeyStep]...), append(from.keys, k)
		}
	}
	return parts
}

func together(keys [][]byte) bool { return allIn(partition.Of(keys[0]), keys[1:]) }

func allIn(name []byte, keys [][]byte) bool {
	for _, key := range keys {
		if !bytes.Equal(partition.Of(key), name) {
			return false
		}
	}
	return true
}

func slotOf(key []byte) topology.Slot { return partition.Slot(partition.Of(key)) }
