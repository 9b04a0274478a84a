package command

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// A plain read is a command that reads one key, whose record has been looked up already. It runs the
// same handler as ever, but with no transaction, and so gives up on a value that is spread.

// Plain reports whether the command, with so many words, can be a plain read of its first argument. It is
// for the caller to heed Format8.
func (s *Spec) Plain(words int) bool {
	return s.OnlyReads(words) && (s.LastKey == 1 || words == 2)
}

// OnlyReads is Plain, but for a command that may have more keys behind the first.
func (s *Spec) OnlyReads(words int) bool {
	return s.Flags&^(PerKey|Format8) == ReadOnly && s.FirstKey == 1 && s.KeyCount == 0 && s.CheckArity(words)
}

// RunPlain appends the reply of a command that is Plain, given what is stored under its key, or
// nil. If it reports false, the command has to be run in a transaction.
func (r *Runner) RunPlain(spec *Spec, args [][]byte, stored []byte, env *engine.Env, resp3 bool, reply []byte) (_ []byte, ok bool) {
	r.run = run{}
	r.Reset()
	r.Env, r.command, r.out, r.outStart, r.resp3 = *env, spec, reply, len(reply), resp3
	r.PlainKey, r.PlainRecord, r.Env.Confined = args[1], stored, false // find allows only that key
	r.Env.Brevity, r.StepsLeft, r.ReplyLimit = engine.Brief, engine.Brief.Steps, engine.Brief.Bytes
	if err := r.handle(spec, args); err != nil {
		r.out = resp.AppendError(r.out[:r.outStart], err.Error())
	}
	if ok = r.Refusal == nil && !r.Report.Overdue && !r.Report.Undated; ok {
		reply = r.out
	}
	r.AbandonObjects()
	r.out, r.PlainKey, r.PlainRecord = nil, nil, nil
	return reply, ok
}
