// Package command gives Valkey's commands their meaning over a store
// transaction, and describes every command that Homestead knows in one table.
//
// A command runs once, at its partition's home. Replicas apply only the puts
// and deletes that result, so nothing here has to be repeatable across
// machines or versions. It is repeatable from a seed, though: the package reads
// no clock and draws no randomness of its own.
package command

import (
	"math"
	"slices"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/sys/prefetch"
)

// Mode says how a program's commands combine.
type Mode uint8

// The modes of a program.
const (
	// Single is one command, and its reply.
	Single Mode = iota
	// Multi is MULTI/EXEC. The reply is an array, and one command's error does
	// not undo the others. A failed watch gives null and a failed guard ABORTED;
	// neither writes anything.
	Multi
	// Atomic is HS.DO. The reply is an array, unless a command fails: then
	// nothing is written, and that error is the reply.
	Atomic
	// Versions is WATCH. Commands[0] holds keys and nothing else, and the reply
	// is not RESP but each key's version in eight big-endian bytes, and then as many
	// for the caller to fill with the Watch's Since.
	Versions
	// Ready is a read for blocked clients, since format 6. Commands[0] is a Wait's Condition, and the
	// reply is the number of those that could now be served. A survey in this mode is a published.Reader's.
	Ready
	// Relay is the cluster's own work on feeds and sends, since format 6. Commands[0] begins with an event.Op.
	Relay
	// Split is a step in moving slots to a new shard, since format 8. No Runner runs it: see package split.
	Split Mode = 100
)

// A Watch is a key's version, which is zero if it is missing. If that has changed, a Multi does nothing.
type Watch struct {
	Key     []byte
	Version uint64
	// Since says when that was, for the home to tell whether a missing key has come and gone.
	Since uint64
}

// MaxSuccessors bounds a Program's Successors.
const MaxSuccessors = 255

// A Program is a list of commands that run together in one partition.
type Program struct {
	Mode  Mode
	RESP3 bool
	// Once, unless empty, is the id under which the outcome is remembered.
	Once []byte
	// Successors are the ids of later writes that are being sent again with this one. It does
	// not run if one of those has.
	Successors [][]byte
	Watches    []Watch
	Commands   [][][]byte
}

// Code describes the program's encoding.
func (p *Program) Code(c *wire.Codec) {
	wire.Int(c, &p.Mode)
	c.Require(p.Mode <= Relay || p.Mode == Split)
	c.Bool(&p.RESP3)
	c.Bytes(&p.Once)
	if c.Since(5) {
		wire.Slice(c, &p.Successors, MaxSuccessors, func(id *[]byte, c *wire.Codec) { c.Bytes(id) })
	}
	wire.Slice(c, &p.Watches, math.MaxInt, func(w *Watch, c *wire.Codec) {
		c.Bytes(&w.Key)
		wire.Int(c, &w.Version)
		if c.Since(5) {
			wire.Int(c, &w.Since)
		}
	})
	wire.Refill(c, &p.Commands, math.MaxInt, func(args *[][]byte, c *wire.Codec) {
		wire.Refill(c, args, math.MaxInt, func(arg *[]byte, c *wire.Codec) { c.Bytes(arg) })
	})
}

// Empty lets go of a decoded program's words, and keeps its lists for the next decoding.
func (p *Program) Empty() {
	for _, args := range p.Commands {
		clear(args)
	}
	*p = Program{Commands: p.Commands[:0]}
}

// Clone returns a copy that shares no memory with p.
func (p *Program) Clone() Program { return new(Buffer).Copy(p) }

// A Buffer is the memory for one copy of a program at a time.
type Buffer struct {
	text     []byte
	words    [][]byte
	commands [][][]byte
}

// Room is memory for a typical program, which its owner can keep among its own fields.
type Room struct {
	commands [4][][]byte
	words    [12][]byte
	text     [160]byte
}

// Buffer returns one that uses the room for as long as programs fit.
func (r *Room) Buffer() Buffer { return Buffer{r.text[:0], r.words[:0], r.commands[:0]} }

// Expect starts loading the memory for a copy of some size.
func (b *Buffer) Expect(bytes int) { prefetch.SpanOfSlice(b.text[:min(cap(b.text), bytes)]).Now() }

// Copy returns a copy of p, which lasts until the next.
func (b *Buffer) Copy(p *Program) Program {
	words, bytes := p.measure()
	b.text = slices.Grow(b.text[:0], bytes)
	b.words = slices.Grow(b.words[:0], words)
	b.commands = slices.Grow(b.commands[:0], len(p.Commands))
	clone := Program{Mode: p.Mode, RESP3: p.RESP3}
	if len(p.Once) > 0 {
		clone.Once = b.keep(p.Once)
	}
	for _, id := range p.Successors {
		clone.Successors = append(clone.Successors, b.keep(id))
	}
	for _, w := range p.Watches {
		clone.Watches = append(clone.Watches, Watch{b.keep(w.Key), w.Version, w.Since})
	}
	for _, args := range p.Commands {
		for _, arg := range args {
			b.words = append(b.words, b.keep(arg))
		}
		b.commands = append(b.commands, slices.Clip(b.words[len(b.words)-len(args):]))
	}
	clone.Commands = slices.Clip(b.commands)
	return clone
}

func (b *Buffer) keep(text []byte) []byte {
	if b.text == nil {
		return []byte{}
	}
	b.text = append(b.text, text...)
	return slices.Clip(b.text[len(b.text)-len(text):])
}

// Size estimates the bytes of memory that the program refers to.
func (p *Program) Size() int {
	const sliceBytes = 24
	words, bytes := p.measure()
	return bytes + sliceBytes*(words+len(p.Commands)+len(p.Watches))
}

func (p *Program) measure() (words, bytes int) {
	bytes = len(p.Once)
	for _, id := range p.Successors {
		bytes += len(id)
	}
	for _, w := range p.Watches {
		bytes += len(w.Key)
	}
	for _, args := range p.Commands {
		words += len(args)
		for _, arg := range args {
			bytes += len(arg)
		}
	}
	return words, bytes
}
