package command

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/data/engine"
)

// Flags describe a command to the server.
type Flags uint32

// The flags of a command.
const (
	// Write marks a command that may change data. It runs at the home.
	Write Flags = 1 << iota
	// ReadOnly marks a command that reads data and changes none.
	ReadOnly
	// Admin marks a command that needs the admin right.
	Admin
	// Connection marks a command that the server handles itself.
	Connection
	// PerKey marks a command that treats each of its keys alone, so that it can be
	// split among their partitions.
	PerKey
	// Deletes marks a write that only deletes keys, whatever they hold.
	Deletes
	// Frees marks a write that runs even when disks are full, as it only removes
	// data or says when that is to go.
	Frees
	// Surveys marks a read of a whole shard, which Runner.Survey runs.
	Surveys
	// Guard marks a command that is valid only inside HS.DO or MULTI.
	Guard
	// Returns marks a write whose reply has stored data.
	Returns
	// NotPlain marks a read of one key that needs a transaction all the same: see Spec.Plain.
	NotPlain
	// Scripted marks EVAL and its kin, which may have no key.
	Scripted
	// Blocks marks a command that may wait for something to return; see Wait.
	Blocks
	// Audited marks a command on keys that leaves a record in the audit trail.
	Audited
	// Format8 marks a command that is refused until the cluster writes that format.
	Format8
	// Publishes marks a write whose key is a channel.
	Publishes
)

// MaxCommands is more than there are.
const MaxCommands = 256

// A Spec describes one command.
type Spec struct {
	// Name is in lower case.
	Name string
	// Arity counts words, the name included. Negative means at least that many.
	Arity int
	Flags Flags
	// Index is its place in tables that have MaxCommands.
	Index uint8
	// FirstKey, LastKey and KeyStep locate keys as Valkey's COMMAND does.
	FirstKey, LastKey, KeyStep int
	// KeyCount, unless zero, is the index of a word that counts further keys,
	// which follow it.
	KeyCount int
	// Syntax lists the arguments, without the name.
	Group, Syntax, Summary string

	run handler
	// findKeys, unless nil, locates keys in place of the numbers.
	findKeys func(args [][]byte) [][]byte
}

// A handler runs a command whose arity has been checked.
type handler func(r *Runner, args [][]byte) error

// CheckArity reports whether the command can be n words long.
func (s *Spec) CheckArity(n int) bool {
	return n == s.Arity || s.Arity < 0 && n >= -s.Arity
}

// returnsData reports whether a command's reply may be of any size.
func returnsData(args [][]byte) bool {
	spec := Lookup(args[0])
	return spec != nil && (spec.Flags&(ReadOnly|Returns) != 0 ||
		spec.Name == "set" && slices.ContainsFunc(args[min(3, len(args)):], func(word []byte) bool { return engine.Is(word, "get") }))
}

// ReturnsData reports whether the program says nothing of the size of its reply.
func (p *Program) ReturnsData() bool {
	return p.Mode != Versions && slices.ContainsFunc(p.Commands, returnsData)
}

// Transactional reports whether the command can be part of a Program.
func (s *Spec) Transactional() bool { return s.run != nil }

// MovableKeys reports whether FirstKey, LastKey and KeyStep leave some keys out.
func (s *Spec) MovableKeys() bool { return s.KeyCount > 0 || s.findKeys != nil }

// Keys appends the command's keys to dst. If it is malformed, some other word stands
// for them, so that the command can be routed to where it gets its error.
func (s *Spec) Keys(args [][]byte, dst [][]byte) [][]byte {
	if s.findKeys != nil {
		return append(dst, s.findKeys(args)...)
	}
	if s.FirstKey > 0 {
		last := s.LastKey
		if last < 0 {
			last += len(args)
		}
		for i := s.FirstKey; i <= last && i < len(args); i += s.KeyStep {
			dst = append(dst, args[i])
		}
	}
	if s.KeyCount > 0 && s.KeyCount+1 < len(args) {
		keys := args[s.KeyCount+1:]
		n, ok := engine.ParseInt(args[s.KeyCount])
		if !ok || n < 1 || n > int64(len(keys)) {
			n = 1
		}
		dst = append(dst, keys[:n]...)
	}
	return dst
}

// keysOfReads returns the keys that a program names, or none if it could write.
func (p *Program) keysOfReads() (keys [][]byte) {
	if p.Mode == Versions || len(p.Once) > 0 {
		return nil
	}
	for _, args := range p.Commands {
		if len(args) == 0 {
			return nil
		}
		spec := Lookup(args[0])
		if spec == nil || spec.Flags&Write != 0 {
			return nil
		}
		keys = spec.Keys(args, keys)
	}
	return keys
}

// All returns every command, ordered by name. Callers must not change it.
func All() []*Spec { return all }

// Lookup finds a command by its name in any case, or returns nil.
func Lookup(name []byte) *Spec {
	key := keyOf(name)
	for i := key.home(); index[i].spec != nil; i = (i + 1) % len(index) {
		if e := &index[i]; e.key == key && (len(name) <= keyBytes || engine.Is(name, e.spec.Name)) {
			return e.spec
		}
	}
	return nil
}

// Unsupported reports whether name is a Valkey command that Homestead lacks.
func Unsupported(name []byte) bool {
	return slices.ContainsFunc(unsupported, func(u string) bool { return engine.Is(name, u) })
}

var (
	all []*Spec
	// index is an open-addressed hash table. Unlike a map, it needs no
	// lower-case copy of the name.
	index [512]struct {
		key  nameKey
		spec *Spec
	}
	unsupported []string
)

func init() {
	for _, g := range table {
		for _, row := range g.rows {
			spec := &Spec{
				Name: row.name, Arity: row.arity, Flags: row.flags, Index: uint8(len(all)),
				FirstKey: row.keys.first, LastKey: row.keys.last, KeyStep: row.keys.step, KeyCount: row.keys.count,
				Group: g.name, Syntax: row.syntax, Summary: row.summary, run: row.run, findKeys: row.keys.find,
			}
			if all = append(all, spec); len(all) > MaxCommands {
				panic("Spec.Index is too narrow")
			}
			key := keyOf([]byte(spec.Name))
			i := key.home()
			for index[i].spec != nil {
				i = (i + 1) % len(index)
			}
			index[i].key, index[i].spec = key, spec
		}
	}
	slices.SortFunc(all, func(a, b *Spec) int { return cmp.Compare(a.Name, b.Name) })
	for _, g := range unsupportedTable {
		unsupported = append(unsupported, strings.Fields(g.names)...)
	}
}

// A nameKey has a name's length, and its first and last few bytes in lower case. Those are all of one of up to keyBytes.
type nameKey struct {
	letters uint64
	length  int
}

const keyBytes = 8

func keyOf(name []byte) nameKey {
	var x uint64
	switch n := len(name); {
	case n >= keyBytes/2:
		x = uint64(binary.LittleEndian.Uint32(name)) | uint64(binary.LittleEndian.Uint32(name[n-keyBytes/2:]))<<32
	case n > 0:
		x = uint64(name[0]) | uint64(name[n/2])<<8 | uint64(name[n-1])<<16
	}
	// Each sum has the top bit of a byte set if that is at least some letter.
	const each = 0x0101010101010101
	low := x & (0x7f * each)
	capitals := (low + (0x80-'A')*each) &^ (low + (0x80-'Z'-1)*each) &^ x & (0x80 * each)
	return nameKey{x | capitals>>2, len(name)}
}

func (k nameKey) home() int { return int(k.letters * 0x9e3779b97f4a7c15 >> 48 % uint64(len(index))) }
