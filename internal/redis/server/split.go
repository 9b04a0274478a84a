package server

import (
	"cmp"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/scatter"
	"github.com/homestead-db/homestead/internal/redis/txn"
)

// scatter runs a command or a transaction whose keys are in several partitions. Each
// part is atomic, but they run side by side, and one may fail without the others.
func (c *conn) scatter(mode command.Mode, commands [][][]byte, asides txn.Asides) error {
	if ok, err := scatter.Splits(commands); !ok {
		return cmp.Or[error](err, txn.ErrCrossSlot)
	}
	r := &scatter.Request{Mode: mode, Commands: commands, Budget: c.server.budget, MaxBytes: c.server.limits.fanoutBytes, RefusedRead: c.refusedRead()}
	waiting := 1 // parts, plus one while more may be started
	finishOne := func(out []byte) []byte {
		if waiting--; waiting > 0 {
			return out
		}
		switch failure := r.Finish(); {
		case failure != nil:
			return appendResult(out, failure)
		case mode == command.Single:
			return r.AppendReplies(out)
		}
		return asides.Append(out, resp.Value{Len: len(commands), Bytes: r.AppendReplies(nil)})
	}
	for begun := false; r.More(); begun = true {
		if c.throttle(); !r.More() {
			break
		}
		part, name, own := r.Next(c.work.commands[:0])
		program := &c.prepare(part.Kind, name).Program
		program.Mode, program.Commands, c.work.commands = mode, own, own
		waiting++
		c.dispatch(shape{begun: begun, render: func(out []byte, result *call.Result) []byte {
			r.Add(part, result)
			return finishOne(out)
		}})
	}
	return c.reply(c.told(finishOne(c.work.out)))
}
