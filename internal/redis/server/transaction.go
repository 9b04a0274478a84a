package server

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A transaction is a connection's state from WATCH or MULTI up to EXEC.
type transaction struct {
	open bool // MULTI has been given
	// spoiled says that a command was rejected, so that EXEC must run none.
	spoiled bool
	// obstacle, if set, is the reply to EXEC, which then runs nothing.
	obstacle error

	partition []byte // nil until a key is named
	scattered bool   // some key is in another
	watches   []command.Watch
	// capturing counts the WATCH commands whose versions have yet to arrive.
	capturing int
	// astray says that its client has turned to another node since its WATCH.
	astray bool
	// doubted says that it has displaced a WATCH which may have been meant for it, and so counts as a conflict.
	doubted bool
	// leftOver says that it has replaced a WATCH which held in another partition. It always has an obstacle.
	leftOver bool

	commands [][][]byte
	writes   bool
	// asides are the replies to queued commands that touch no key, such as PING.
	asides []aside
	// failed is the first of those commands that failed.
	failed [][]byte

	bytes, words int // against the limit on a request
	heldBytes    int // of memory
}

// An aside is a reply that belongs at an index of EXEC's array.
type aside struct {
	index int
	reply []byte
}

const (
	errExecAbort refusal = "EXECABORT Transaction discarded because of previous errors."
	errClosing   refusal = tryAgain + "the node is closing its connections"
)

func errNested(name string) error {
	return refusalf("ERR Command '%s' not allowed inside a transaction", name)
}

func (c *conn) inMulti() bool { return c.tx != nil && c.tx.open }

// endsMulti reports whether a command runs at once, even inside MULTI.
func endsMulti(spec *command.Spec) bool {
	switch spec.Name {
	case "exec", "discard", "multi", "watch", "quit", "reset":
		return true
	}
	return false
}

func (c *conn) transaction() *transaction {
	if c.tx == nil {
		c.tx = new(transaction)
	}
	return c.tx
}

func (c *conn) multi() error {
	if c.inMulti() {
		return c.leaveOut(errNested("multi"))
	}
	c.transaction().open = true
	return c.ok()
}

func (c *conn) discard() error {
	if !c.inMulti() {
		return refusal("ERR DISCARD without MULTI")
	}
	c.tx = nil
	return c.ok()
}

// enqueue adds a command to the open transaction, unless admit has rejected it.
func (c *conn) enqueue(spec *command.Spec, args [][]byte, rejection error) error {
	tx := c.tx
	if rejection == nil && !runsInPartition(spec) && !isStateless(spec) {
		rejection = refusalf("ERR Command not allowed inside a transaction: '%s'", spec.Name)
	}
	if rejection == nil {
		rejection = c.reserve(args)
	}
	switch {
	case rejection != nil:
		return c.leaveOut(rejection)
	case tx.spoiled || tx.obstacle != nil:
	case runsInPartition(spec):
		// As in Valkey's cluster, it is EXEC that reports keys that don't go together.
		tx.scattered = !tx.join(c.keysOf(spec, args)) || tx.scattered
		tx.commands = append(tx.commands, cloneWords(args))
		tx.writes = tx.writes || spec.Flags&command.Write != 0
	default:
		reply, err := c.server.appendStateless(nil, spec, args)
		if err != nil {
			if reply = resp.AppendError(nil, err.Error()); tx.failed == nil {
				tx.failed = cloneWords(args)
			}
		}
		tx.asides = append(tx.asides, aside{len(tx.commands) + len(tx.asides), reply})
	}
	return c.queued()
}

func (c *conn) queued() error { return c.reply(resp.AppendSimple(c.work.out, "QUEUED")) }

// leaveOut answers a command that the open transaction cannot take, which dooms it.
//
// A refusal is no fault of the command's, so it is EXEC that reports it. Besides,
// rueidis would answer TRYAGAIN here by resending the transaction without its WATCH.
func (c *conn) leaveOut(why error) error {
	tx := c.tx
	tx.commands, tx.asides = nil, nil
	if strings.HasPrefix(why.Error(), tryAgain) {
		tx.obstacle = why
		return c.queued()
	}
	tx.spoiled = true
	return why
}

// reserve counts words toward the transaction's limits.
func (c *conn) reserve(words [][]byte) error {
	const overheadBytes = 48 // of the slices that refer to a word
	tx, limit, size := c.tx, c.server.limits.request, 0
	for _, word := range words {
		size += len(word)
	}
	held := tx.heldBytes + size + overheadBytes*len(words)
	switch {
	case tx.bytes+size > limit.Bytes:
		return refusalf("ERR transaction exceeds the limit of %d bytes", limit.Bytes)
	case tx.words+len(words) > limit.Words:
		return refusalf("ERR transaction exceeds the limit of %d words", limit.Words)
	case c.server.budget.Refuses(held):
		return c.server.errOverBudget()
	}
	tx.bytes, tx.words, tx.heldBytes = tx.bytes+size, tx.words+len(words), held
	return nil
}

// join reports whether the keys are in the transaction's partition, which the
// first of all its keys decides.
func (tx *transaction) join(keys [][]byte) bool {
	if tx.partition == nil && len(keys) > 0 {
		tx.partition = append([]byte{}, partition.Of(keys[0])...)
	}
	return partition.Has(tx.partition, keys)
}

// watch captures the keys' versions in this region, for the home to check.
//
// A client that pipelines sends EXEC before it learns that WATCH failed. So a
// failure also stands in the way of that EXEC, which would be unguarded.
func (c *conn) watch(keys [][]byte) error {
	if c.inMulti() {
		return c.leaveOut(errNested("watch"))
	}
	displaces := !c.abandonsWatchFor(keys) && c.displacesWatch(partition.Of(keys[0]))
	leftOver := c.abandonsWatchFor(keys) && c.tx.watchedAcross()
	if displaces || c.abandonsWatchFor(keys) {
		c.tx = nil
	}
	if c.tx == nil && !c.beginWatching() {
		if c.stopped.Load() {
			return nil
		}
		c.transaction()
		c.tx.obstacle, c.tx.leftOver = errClosing, leftOver
		return errClosing
	}
	tx := c.tx
	if tx.doubted = tx.doubted || displaces; leftOver {
		tx.obstacle, tx.leftOver = errLeftOver, true
	}
	var err error = errCrossSlot
	if tx.join(keys) {
		err = c.reserve(keys)
	}
	if err == nil {
		keys = cloneWords(keys)
		err = c.announceWatch(keys)
	}
	if err != nil {
		tx.obstacle = err
		return err
	}
	tx.capturing++
	c.prepareCommand(call.Read, tx.partition, keys).Program.Mode = command.Versions
	c.dispatch(shape{render: func(out []byte, result *call.Result) []byte { return tx.captured(out, keys, result) }})
	return nil
}

// abandonsWatchFor reports whether every WATCH so far has failed, gone astray or been followed by one in another partition,
// and the client has gone on to another still. Pools reuse such a connection without UNWATCH.
func (c *conn) abandonsWatchFor(keys [][]byte) bool {
	tx := c.tx
	return tx != nil && tx.partition != nil && tx.capturing == 0 && !partition.Has(tx.partition, keys) &&
		(len(tx.watches) == 0 || c.watchWentAstray() || tx.watchedAcross())
}

// watchedAcross reports whether a WATCH has followed one that holds in another partition, so that EXEC must fail.
func (tx *transaction) watchedAcross() bool {
	return tx.leftOver || len(tx.watches) > 0 && errors.Is(tx.obstacle, errCrossSlot)
}

func (tx *transaction) captured(out []byte, keys [][]byte, result *call.Result) []byte {
	const versionBytes = 8
	tx.capturing--
	if result.Outcome != call.Answered || len(result.Reply) != versionBytes*(len(keys)+1) {
		tx.obstacle = refusal(tryAgain + "the transaction's WATCH had failed")
		return appendResult(out, result)
	}
	since := binary.BigEndian.Uint64(result.Reply[versionBytes*len(keys):])
	for i, key := range keys {
		version := binary.BigEndian.Uint64(result.Reply[versionBytes*i:])
		tx.watches = append(tx.watches, command.Watch{Key: key, Version: version, Since: since})
	}
	return resp.AppendSimple(out, "OK")
}

func (c *conn) exec() error {
	if !c.inMulti() {
		return refusal("ERR EXEC without MULTI")
	}
	tx := c.tx
	if tx.capturing > 0 {
		c.awaitInTime(func() bool { return tx.capturing == 0 })
	}
	c.leaveLoop(tx.heldBytes)
	defer func() { c.tx = nil }() // it stays charged to the budget while its parts wait for room
	if tx.partition == nil && tx.obstacle == nil {
		tx.partition, tx.obstacle = c.locate(tx.commands...)
	}
	if tx.partition != nil && tx.obstacle == nil && !tx.spoiled {
		tx.obstacle = c.seekWatch(tx)
	}
	kind := call.Read
	switch {
	case tx.spoiled:
		return errExecAbort
	case tx.obstacle != nil:
		return tx.obstacle
	case tx.doubted:
		return c.reply(resp.AppendNullArray(c.work.out, c.resp3))
	case tx.partition == nil && len(tx.commands) > 0:
		return errNoSender
	case tx.partition == nil:
		return c.reply(appendWithAsides(c.work.out, resp.Value{}, tx.asides))
	case tx.scattered && len(tx.watches) > 0:
		return errCrossSlot
	case tx.scattered:
		return c.scatter(command.Multi, tx.commands, tx.asides)
	case tx.writes:
		kind = call.Write
	case len(tx.watches) > 0: // only the home knows whether the keys have changed
		kind = call.StrongRead
	}
	program := &c.prepare(kind, tx.partition).Program
	program.Mode, program.Watches, program.Commands = command.Multi, tx.watches, tx.commands
	extra := 0
	if tx.writes && tx.failed != nil { // it must fail at the home too, as only that knows whether there is a send to undo
		program.Commands, extra = append(program.Commands, tx.failed), 1
	}
	var s shape
	if asides := tx.asides; len(asides) > 0 {
		s.render = func(out []byte, result *call.Result) []byte {
			if replies, _, _ := resp.ParseReply(result.Reply); !result.Failed() && replies.Kind == resp.Array {
				replies.Len -= extra
				return appendWithAsides(out, replies, asides)
			}
			return appendResult(out, result)
		}
	}
	c.keepWatchFor(&s)
	c.dispatch(s)
	return nil
}

// appendWithAsides appends the array of a transaction's replies, with those
// that the server made in their places.
func appendWithAsides(out []byte, replies resp.Value, asides []aside) []byte {
	count, rest := replies.Len+len(asides), replies.Bytes
	out = resp.AppendArray(out, count)
	for i := range count {
		var reply []byte
		if len(asides) > 0 && asides[0].index == i {
			reply, asides = asides[0].reply, asides[1:]
		} else {
			reply, rest = resp.CutReply(rest)
		}
		out = append(out, reply...)
	}
	return out
}
