package server

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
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
	// splitWordBytes is what a split request takes for each of its words, beside their text: the
	// word's own slice, its place among the keys, its share, and its element of the reply.
	splitWordBytes = 96
)

// scatter runs a command or a transaction whose keys are in several partitions. Each
// part is atomic, but they run side by side, and one may fail without the others.
func (c *conn) scatter(mode command.Mode, commands [][][]byte, asides []aside) error {
	if err := c.checkSplit(commands); err != nil {
		return err
	}
	g := &gather{conn: c, mode: mode, asides: asides, waiting: 1}
	for _, args := range commands {
		g.planBytes += splitWordBytes * len(args)
		g.writes = g.writes || writes(args)
	}
	if !g.account.Grow(c.server.budget, g.planBytes) {
		g.fail(call.Refused, []byte(c.server.budget.Cause()))
		if !g.writes {
			g.failure.Outcome = c.refusedRead()
		}
		return c.reply(g.finishOne(c.work.out))
	}
	g.replies = make([]mergedReply, len(commands))
	for rest, begun := c.split(commands), false; len(rest) > 0; begun = true {
		if c.throttle(); g.failure != nil {
			break
		}
		shares := rest[:c.preparePart(mode, commands, rest)]
		rest = rest[len(shares):]
		g.waiting++
		writes := c.work.call.Kind.Changes()
		c.dispatch(shape{begun: begun, render: func(out []byte, result *call.Result) []byte {
			g.add(shares, writes, result)
			return g.finishOne(out)
		}})
	}
	return c.reply(g.finishOne(c.work.out))
}

func writes(args [][]byte) bool { return command.Lookup(args[0]).Flags&command.Write != 0 }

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

// split returns the shares of some commands, by partition, and in their order within each.
func (c *conn) split(commands [][][]byte) (shares []share) {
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
		keys := c.keysOf(spec, args)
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

// preparePart makes the workspace's call of the first part among some shares, and returns how many that has.
func (c *conn) preparePart(mode command.Mode, commands [][][]byte, shares []share) (n int) {
	kind, own := call.Read, c.work.commands[:0]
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
	program := &c.prepare(kind, partition.Of(c.keysOf(command.Lookup(own[0][0]), own[0])[0])).Program
	program.Mode, program.Commands, c.work.commands = mode, own, own
	return n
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
