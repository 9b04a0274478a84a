// Package txn holds a connection's transaction, from WATCH or MULTI up to EXEC, and decides what that is to run.
// It has no clock, socket or goroutine, and a Guard waits only through its Host.
//
// A client that pipelines sends EXEC before it learns that anything has failed. So whatever leaves a command or a WATCH
// out also stands in the way of that EXEC, which would be partial or unguarded.
package txn

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/command"
)

// An Error is a reply, which starts with its code.
type Error string

func (e Error) Error() string { return string(e) }

// The errors of EXEC.
const (
	ErrCrossSlot Error = "CROSSSLOT Keys in request are in more than one partition; give them the same hash tag"
	errAborted   Error = "EXECABORT Transaction discarded because of previous errors."
	errNoSender  Error = "EXECABORT Transaction discarded because HS.SEND needs a sender: add a command with one of its keys, or use HS.DO"
)

// A Transaction keeps the words that it is given. The zero value has had neither WATCH nor MULTI.
type Transaction struct {
	// Open says that MULTI has been given.
	Open bool
	// Obstacle, if set, is the reply to EXEC, which then runs nothing.
	Obstacle error
	// Partition is nil until a key is named.
	Partition []byte
	// Astray says that its client has turned to another node since its WATCH.
	Astray bool
	// Doubted says that it has displaced a WATCH which may have been meant for it, and so counts as a conflict.
	Doubted bool
	// LeftOver says that it has replaced a WATCH which held in another partition. It always has an obstacle.
	LeftOver bool

	// spoiled says that a command was rejected, so that EXEC must run none.
	spoiled   bool
	scattered bool // some key is in another partition
	watches   []command.Watch
	// capturing counts the WATCH commands whose versions have yet to arrive.
	capturing int

	commands [][][]byte
	writes   bool
	asides   Asides
	// failed is the first of the asides' commands that failed.
	failed [][]byte

	bytes, words int // against the limit on a request
	heldBytes    int // of memory
}

// InMulti reports whether there is one, and it has had MULTI.
func (tx *Transaction) InMulti() bool { return tx != nil && tx.Open }

// Commands returns those that are to run in its partition.
func (tx *Transaction) Commands() [][][]byte { return tx.commands }

// Writes reports whether any of them does.
func (tx *Transaction) Writes() bool { return tx.writes }

// HeldBytes returns the memory that it has reserved.
func (tx *Transaction) HeldBytes() int { return tx.heldBytes }

// Doomed reports whether EXEC is known to run nothing.
func (tx *Transaction) Doomed() bool { return tx.spoiled || tx.Obstacle != nil }

// Guarded reports whether a WATCH has its versions.
func (tx *Transaction) Guarded() bool { return len(tx.watches) > 0 }

// Capturing reports whether a WATCH has yet to get them, which EXEC must wait for.
func (tx *Transaction) Capturing() bool { return tx.capturing > 0 }

// Watching reports whether either is so.
func (tx *Transaction) Watching() bool { return tx.Guarded() || tx.Capturing() }

// Reserve counts words toward the limit on a request, unless that is passed, or a function refuses all that would be held.
func (tx *Transaction) Reserve(words [][]byte, limit resp.Limits, hold func(bytes int) error) error {
	const overheadBytes = 48 // of the slices that refer to a word
	size := 0
	for _, word := range words {
		size += len(word)
	}
	held := tx.heldBytes + size + overheadBytes*len(words)
	if tx.bytes+size > limit.Bytes {
		return Error(fmt.Sprintf("ERR transaction exceeds the limit of %d bytes", limit.Bytes))
	} else if tx.words+len(words) > limit.Words {
		return Error(fmt.Sprintf("ERR transaction exceeds the limit of %d words", limit.Words))
	} else if err := hold(held); err != nil {
		return err
	}
	tx.bytes, tx.words, tx.heldBytes = tx.bytes+size, tx.words+len(words), held
	return nil
}

// Join reports whether the keys are in the transaction's partition, which the first of all its keys decides.
func (tx *Transaction) Join(keys [][]byte) bool {
	if tx.Partition == nil && len(keys) > 0 {
		tx.Partition = append([]byte{}, partition.Of(keys[0])...)
	}
	return partition.Has(tx.Partition, keys)
}

// Add queues a command that runs in a partition. As in Valkey's cluster, it is EXEC that reports keys that don't go together.
func (tx *Transaction) Add(args, keys [][]byte, writes bool) {
	tx.scattered = !tx.Join(keys) || tx.scattered
	tx.commands, tx.writes = append(tx.commands, args), tx.writes || writes
}

// AddAside queues the reply to a command that touches no key. If that has failed, it is given the command too.
func (tx *Transaction) AddAside(reply []byte, failed [][]byte) {
	if tx.failed == nil {
		tx.failed = failed
	}
	tx.asides = append(tx.asides, aside{len(tx.commands) + len(tx.asides), reply})
}

// Reject dooms the transaction, for a command that is at fault.
func (tx *Transaction) Reject() { tx.commands, tx.asides, tx.spoiled = nil, nil, true }

// Refuse dooms it, for a command that might be taken another time.
func (tx *Transaction) Refuse(why error) { tx.commands, tx.asides, tx.Obstacle = nil, nil, why }

// Capture precedes the read of the versions of a WATCH.
func (tx *Transaction) Capture() { tx.capturing++ }

// Captured takes that read's reply, or nil, and reports whether it has the versions. If not, an error becomes the obstacle.
func (tx *Transaction) Captured(keys [][]byte, reply []byte, otherwise error) bool {
	const versionBytes = 8
	if tx.capturing--; len(reply) != versionBytes*(len(keys)+1) {
		tx.Obstacle = otherwise
		return false
	}
	since := binary.BigEndian.Uint64(reply[versionBytes*len(keys):])
	for i, key := range keys {
		version := binary.BigEndian.Uint64(reply[versionBytes*i:])
		tx.watches = append(tx.watches, command.Watch{Key: key, Version: version, Since: since})
	}
	return true
}

// Elsewhere reports whether a new WATCH is for another partition than the earlier ones, which have all ended.
func (tx *Transaction) Elsewhere(keys [][]byte) bool {
	return tx.Partition != nil && tx.capturing == 0 && !partition.Has(tx.Partition, keys)
}

// WatchedAcross reports whether a WATCH has followed one that holds in another partition, so that EXEC must fail.
func (tx *Transaction) WatchedAcross() bool {
	return tx.LeftOver || tx.Guarded() && errors.Is(tx.Obstacle, ErrCrossSlot)
}
