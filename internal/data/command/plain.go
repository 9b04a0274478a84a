package command

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/storage/store"
)

// A plain read is a command that reads one key, whose record has been looked up already. It runs the
// same handler as ever, but with no transaction, and so gives up on a value that is spread.

// Plain reports whether the command, with so many words, can be a plain read of its first argument.
func (s *Spec) Plain(words int) bool {
	return s.Flags&^PerKey == ReadOnly && s.FirstKey == 1 && s.KeyCount == 0 && (s.LastKey == 1 || words == 2) && s.CheckArity(words)
}

// RunPlain appends the reply of a command that is Plain, given what is stored under its key, or
// nil. If it reports false, the command has to be run in a transaction.
func (r *Runner) RunPlain(spec *Spec, args [][]byte, stored []byte, env *Env, resp3 bool, reply []byte) (_ []byte, ok bool) {
	r.run = run{}
	r.env, r.command, r.out, r.outStart, r.resp3 = *env, spec, reply, len(reply), resp3
	r.plainKey, r.plainRecord, r.env.Confined = args[1], stored, false // find allows only that key
	r.env.Brevity, r.stepsLeft, r.replyLimit = Brief, Brief.steps, Brief.bytes
	if err := r.handle(spec, args); err != nil {
		r.out = resp.AppendError(r.out[:r.outStart], err.Error())
	}
	if ok = r.refusal == nil && !r.report.Overdue && !r.report.Undated; ok {
		reply = r.out
	}
	r.abandonObjects()
	r.out, r.plainKey, r.plainRecord = nil, nil, nil
	return reply, ok
}

// find returns what is stored under an object's key.
func (r *Runner) find(o *object) (stored []byte, space store.Space, found bool) {
	if r.tx != nil {
		o.storeKey = AppendRecordKey(o.storeKey, o.key)
		return r.tx.Find(o.storeKey)
	}
	if stored = r.plainRecord; !bytes.Equal(o.key, r.plainKey) || len(stored) > 0 && stored[0]&spreadFlag != 0 {
		r.refuse(errTooManySteps)
	}
	return stored, store.Records, stored != nil
}
