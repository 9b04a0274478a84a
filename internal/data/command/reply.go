package command

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/data/layout"
)

// The methods here append to the reply. Those that can be a command's whole
// reply return a nil error, so that a handler can end with them.

func (r *Runner) ok() error {
	r.out = append(r.out, "+OK\r\n"...)
	return nil
}

func (r *Runner) status(s string) error {
	r.out = resp.AppendSimple(r.out, s)
	return nil
}

func (r *Runner) integer(n int64) error {
	r.out = resp.AppendInt(r.out, n)
	return nil
}

func (r *Runner) count(n int) error { return r.integer(int64(n)) }

func (r *Runner) boolean(b bool) error {
	if b {
		return r.integer(1)
	}
	return r.integer(0)
}

func (r *Runner) bulk(b []byte) error {
	r.addBulk(b)
	return nil
}

func (r *Runner) null() error {
	r.addShaped(resp.AppendNull)
	return nil
}

func (r *Runner) nullArray() error {
	r.addShaped(resp.AppendNullArray)
	return nil
}

func (r *Runner) emptyArray() error {
	r.array(0)
	return nil
}

func (r *Runner) optional(b []byte, present bool) error {
	r.addOptional(b, present)
	return nil
}

func (r *Runner) addInt(n int64) { r.out = resp.AppendInt(r.out, n) }

func (r *Runner) array(n int) { r.out = resp.AppendArray(r.out, n) }

func (r *Runner) setOf(n int) {
	r.addShaped(func(out []byte, resp3 bool) []byte { return resp.AppendSet(out, n, resp3) })
}

func (r *Runner) mapping(n int) {
	r.addShaped(func(out []byte, resp3 bool) []byte { return resp.AppendMap(out, n, resp3) })
}

func (r *Runner) addBulk(b []byte) {
	if start := len(r.out); r.makeRoom(len(b)) {
		r.out = resp.AppendBulk(r.out, b)
		r.strings.Count++
		r.strings.Bytes += len(r.out) - start
	}
}

// makeRoom precedes one of any number of elements, and reports whether the limit and the budget allow it.
func (r *Runner) makeRoom(bytes int) bool {
	if len(r.out)-r.outStart+bytes > r.ReplyLimit {
		r.Exceed(engine.ErrReplyTooLarge)
		return false
	}
	needed := len(r.out) + bytes + bulkMarginBytes
	return needed <= cap(r.out) || needed <= engine.BriefBytes || r.growReply(needed)
}

// bulkMarginBytes cover a string's framing, and the small things that follow it.
const bulkMarginBytes = 256

// growReply doubles a large reply's buffer, where append would copy it five times over.
func (r *Runner) growReply(needed int) (grown bool) {
	size := max(needed, min(2*cap(r.out), r.outStart+r.ReplyLimit+bulkMarginBytes))
	if r.afford(size) {
		r.out = append(make([]byte, 0, size), r.out...)
	}
	return r.Refusal == nil
}

// afford charges the budget for a reply's buffer and a script's heap, and reports whether the program may go on.
func (r *Runner) afford(replyBytes int) bool {
	if r.Env.Afford != nil && r.Refusal == nil && !r.Env.Afford(replyBytes+r.scriptBytes) {
		r.Report.Unaffordable = true
		r.Refuse(engine.ErrReplyTooLarge)
	}
	return r.Refusal == nil
}

func (r *Runner) addOptional(b []byte, present bool) {
	if present {
		r.addBulk(b)
	} else {
		r.addShaped(resp.AppendNull)
	}
}

func (r *Runner) addDouble(f float64) {
	digits := engine.AppendDouble(r.Digits[:0], f)
	r.addShaped(func(out []byte, resp3 bool) []byte {
		if resp3 {
			return append(append(append(out, ','), digits...), '\r', '\n')
		}
		return resp.AppendBulk(out, digits)
	})
}

func (r *Runner) addCount(n int) {
	if r.makeRoom(0) {
		r.out = resp.AppendInt(r.out, int64(n))
	}
}

// members starts a list of n members. With their values, it is flat in RESP2
// and a list of pairs in RESP3.
func (r *Runner) members(n int, withValues bool) {
	if !withValues {
		r.array(n)
		return
	}
	r.addShaped(func(out []byte, resp3 bool) []byte {
		if resp3 {
			return resp.AppendArray(out, n)
		}
		return resp.AppendArray(out, 2*n)
	})
}

// addMember continues a list that members started.
func (r *Runner) addMember(k layout.Kind, e layout.Entry, withValue bool) {
	if withValue {
		r.addShaped(func(out []byte, resp3 bool) []byte {
			if resp3 {
				return resp.AppendArray(out, 2)
			}
			return out
		})
	}
	r.addBulk(e.Name)
	switch {
	case withValue && k == layout.ZsetKind:
		r.addDouble(e.Score())
	case withValue:
		r.addBulk(e.Value)
	}
}

// addShaped appends something that depends on the protocol, which no handler learns otherwise.
func (r *Runner) addShaped(add func(out []byte, resp3 bool) []byte) {
	t := &r.twin
	if t.wanted {
		t.out = add(t.upTo(r.out), !r.resp3)
	}
	r.out = add(r.out, r.resp3)
	t.copied = len(r.out)
}
