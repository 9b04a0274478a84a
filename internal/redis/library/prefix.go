package library

import (
	"bytes"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/redis/command"
)

// ioredis puts its keyPrefix only on the keys of commands in its own table, which lacks HS.REQUIRE. The
// prefix is never sent by itself, but it shows when a transaction names one key both with and without it.

// maxComparedGuards bounds the work of that. The prefix is missing from all guards or from none.
const maxComparedGuards = 32

// MissesPrefix reports whether a guard's key is another command's but for a prefix, which all the others have.
func MissesPrefix(commands [][][]byte) bool {
	var guarded, others [][]byte
	for _, args := range commands {
		if spec := command.Lookup(args[0]); spec.Flags&command.Guard == 0 {
			others = spec.Keys(args, others)
		} else if len(guarded) < maxComparedGuards {
			guarded = spec.Keys(args, guarded)
		}
	}
	shared := sharedBytes(others)
	for _, guard := range guarded {
		for _, key := range others {
			if prefix, found := bytes.CutSuffix(key, guard); found && len(prefix) <= shared && !bytes.HasPrefix(guard, prefix) {
				return true
			}
		}
	}
	return false
}

// MissesPrefixAfterRun reports whether the key of an HS.DO is one of its commands' but for a prefix, which none of theirs has.
func MissesPrefixAfterRun(named []byte, commands [][][]byte) bool {
	var keys [][]byte
	for _, args := range commands {
		if spec := command.Lookup(args[0]); spec.Name != "hs.scan" && spec.Name != "hs.erase" { // whose keys only name the partition
			keys = spec.Keys(args, keys)
		}
	}
	i := slices.IndexFunc(keys, func(key []byte) bool { return bytes.HasSuffix(named, key) })
	return i >= 0 && !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.HasPrefix(key, bytes.TrimSuffix(named, keys[i])) })
}

// sharedBytes returns the length of the keys' common prefix.
func sharedBytes(keys [][]byte) (n int) {
	for ; len(keys) > 0; n++ {
		if slices.ContainsFunc(keys, func(key []byte) bool { return n == len(key) || key[n] != keys[0][n] }) {
			break
		}
	}
	return n
}

// Prefixes reports whether ioredis prefixes a command's keys.
func Prefixes(spec *command.Spec) bool {
	return !strings.HasPrefix(spec.Name, "hs.") && spec.Name != "delifeq"
}

// UnprefixedKeys returns the first key of each guard, send and DELIFEQ among some commands that have been admitted.
func UnprefixedKeys(commands [][][]byte) (keys [][]byte) {
	for _, args := range commands {
		switch name := command.Lookup(args[0]).Name; {
		case len(keys) == maxComparedGuards:
		case name == command.SendName:
			keys = append(keys, command.Lookup(args[1]).Keys(args[1:], nil)[0])
		case name == "hs.require" || name == "delifeq":
			keys = append(keys, args[1])
		}
	}
	return keys
}

// maxPrefixBytes is the longest keyPrefix that is looked for.
const maxPrefixBytes = 64

// A Prefix is what a connection's keys have shown of its keyPrefix.
type Prefix struct {
	// shared starts all the keys that would have it, once one is noted. It is the prefix itself once that is settled.
	shared         []byte
	noted, settled bool
}

// Possible reports whether there may be one.
func (p *Prefix) Possible() bool { return !p.noted || len(p.shared) > 0 }

// Note takes keys that have the prefix, if there is one.
func (p *Prefix) Note(keys [][]byte) {
	for _, key := range keys {
		if !p.noted {
			p.shared, p.noted = bytes.Clone(key[:min(len(key), maxPrefixBytes)]), true
		} else if !bytes.HasPrefix(key, p.shared) {
			p.shared, p.settled = p.shared[:sharedBytes([][]byte{p.shared, key})], false
		}
	}
}

// Candidates returns the prefixes that a key may lack. Each ends in a separator.
func (p *Prefix) Candidates(key []byte) (prefixes []string) {
	for i, last := range p.shared {
		if !p.settled && strings.IndexByte(":_-./|#", last) >= 0 && !bytes.HasPrefix(key, p.shared[:i+1]) {
			prefixes = append(prefixes, string(p.shared[:i+1]))
		}
	}
	return prefixes
}

// Settle takes a candidate for the prefix, or an empty one for none.
func (p *Prefix) Settle(prefix string) { p.shared, p.settled = p.shared[:len(prefix)], true }

// MissingFrom returns the settled prefix, if a key lacks it.
func (p *Prefix) MissingFrom(key []byte) string {
	if !p.settled || bytes.HasPrefix(key, p.shared) {
		return ""
	}
	return string(p.shared)
}
