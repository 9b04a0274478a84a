package library

import (
	"bytes"
	"slices"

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
