package server

import (
	"errors"
	"strings"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/txn"
)

const errWatchFailed refusal = tryAgain + "the transaction's WATCH had failed"

func errNested(name string) error {
	return refusalf("ERR Command '%s' not allowed inside a transaction", name)
}

func (c *conn) inMulti() bool { return c.tx.InMulti() }

// endsMulti reports whether a command runs at once, even inside MULTI.
func endsMulti(spec *command.Spec) bool {
	switch spec.Name {
	case "exec", "discard", "multi", "watch", "quit", "reset":
		return true
	}
	return false
}

func (c *conn) transaction() *txn.Transaction {
	if c.tx == nil {
		c.tx = new(txn.Transaction)
	}
	return c.tx
}

func (c *conn) multi() error {
	if c.inMulti() {
		return c.leaveOut(errNested("multi"))
	}
	c.transaction().Open = true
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
	case tx.Doomed():
	case runsInPartition(spec):
		tx.Add(cloneWords(args), c.keysOf(spec, args), spec.Flags&command.Write != 0)
	default:
		if reply, err := c.server.appendStateless(nil, spec, args); err != nil {
			tx.AddAside(resp.AppendError(nil, err.Error()), cloneWords(args))
		} else {
			tx.AddAside(reply, nil)
		}
	}
	return c.queued()
}

func (c *conn) queued() error { return c.reply(resp.AppendSimple(c.work.out, "QUEUED")) }

// leaveOut answers a command that the open transaction cannot take, which dooms it.
//
// A refusal is no fault of the command's, so it is EXEC that reports it. Besides,
// rueidis would answer TRYAGAIN here by resending the transaction without its WATCH.
func (c *conn) leaveOut(why error) error {
	if strings.HasPrefix(why.Error(), tryAgain) {
		c.tx.Refuse(why)
		return c.queued()
	}
	c.tx.Reject()
	return why
}

// reserve counts words toward the transaction's limits.
func (c *conn) reserve(words [][]byte) error {
	return c.tx.Reserve(words, c.server.limits.request, func(bytes int) error {
		if c.server.budget.Refuses(bytes) {
			return c.server.errOverBudget()
		}
		return nil
	})
}

// watch captures the keys' versions in this region, for the home to check.
func (c *conn) watch(keys [][]byte) error {
	if c.inMulti() {
		return c.leaveOut(errNested("watch"))
	}
	if err := c.guard.Watch(keys, c.beginWatching, c.reserve); err != nil && c.stopped.Load() && errors.Is(err, txn.ErrClosing) {
		c.tx = nil
		return nil
	} else if err != nil {
		return err
	}
	tx, keys := c.tx, cloneWords(keys)
	tx.Capture()
	c.prepareCommand(call.Read, tx.Partition, keys).Program.Mode = command.Versions
	c.dispatch(shape{render: func(out []byte, result *call.Result) []byte { return appendCaptured(out, tx, keys, result) }})
	return nil
}

func appendCaptured(out []byte, tx *txn.Transaction, keys [][]byte, result *call.Result) []byte {
	var versions []byte
	if result.Outcome == call.Answered {
		versions = result.Reply
	}
	if !tx.Captured(keys, versions, errWatchFailed) {
		return appendResult(out, result)
	}
	return resp.AppendSimple(out, "OK")
}

func (c *conn) exec() error {
	if !c.inMulti() {
		return refusal("ERR EXEC without MULTI")
	}
	tx := c.tx
	if tx.Capturing() {
		c.awaitInTime(func() bool { return !tx.Capturing() })
	}
	c.leaveLoop(tx.HeldBytes())
	defer func() { c.tx = nil }() // it stays charged to the budget while its parts wait for room
	if tx.Partition == nil && tx.Obstacle == nil {
		tx.Partition, tx.Obstacle = c.locate(tx.Commands()...)
	}
	if tx.Partition != nil && !tx.Doomed() {
		tx.Obstacle = c.guard.Seek(tx)
	}
	plan, err := tx.Plan()
	switch {
	case err != nil:
		return err
	case plan.Action == txn.Conflict:
		return c.reply(resp.AppendNullArray(c.work.out, c.resp3))
	case plan.Action == txn.Answer:
		return c.reply(plan.Asides.Append(c.work.out, resp.Value{}))
	case plan.Action == txn.Scatter:
		return c.scatter(command.Multi, plan.Commands, plan.Asides)
	}
	program := &c.prepare(plan.Kind, tx.Partition).Program
	program.Mode, program.Watches, program.Commands = command.Multi, plan.Watches, plan.Commands
	var s shape
	if asides, extra := plan.Asides, plan.Extra; len(asides) > 0 {
		s.render = func(out []byte, result *call.Result) []byte {
			if replies, _, _ := resp.ParseReply(result.Reply); !result.Failed() && replies.Kind == resp.Array {
				replies.Len -= extra
				return asides.Append(out, replies)
			}
			return appendResult(out, result)
		}
	}
	c.keepWatchFor(&s)
	c.dispatch(s)
	return nil
}
