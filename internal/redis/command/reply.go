package command

import "github.com/homestead-db/homestead/internal/redis/resp"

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
	r.out = resp.AppendNull(r.out, r.usesRESP3())
	return nil
}

func (r *Runner) nullArray() error {
	r.out = resp.AppendNullArray(r.out, r.usesRESP3())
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

func (r *Runner) array(n int)   { r.out = resp.AppendArray(r.out, n) }
func (r *Runner) setOf(n int)   { r.out = resp.AppendSet(r.out, n, r.usesRESP3()) }
func (r *Runner) mapping(n int) { r.out = resp.AppendMap(r.out, n, r.usesRESP3()) }

func (r *Runner) addBulk(b []byte) {
	if len(r.out)-r.outStart+len(b) > r.replyLimit {
		r.exceed(errReplyTooLarge)
		return
	}
	if needed := len(r.out) + len(b) + bulkMarginBytes; needed > cap(r.out) && needed > briefBytes && !r.growReply(needed) {
		return
	}
	r.out = resp.AppendBulk(r.out, b)
}

// bulkMarginBytes cover a string's framing, and the small things that follow it.
const bulkMarginBytes = 256

// growReply doubles a large reply's buffer, where append would copy it five times over.
func (r *Runner) growReply(needed int) (grown bool) {
	size := max(needed, min(2*cap(r.out), r.outStart+r.replyLimit+bulkMarginBytes))
	if r.env.Afford != nil && r.refusal == nil && !r.env.Afford(size) {
		r.report.Unaffordable = true
		r.refuse(errReplyTooLarge)
	}
	if r.refusal == nil {
		r.out = append(make([]byte, 0, size), r.out...)
	}
	return r.refusal == nil
}

func (r *Runner) addOptional(b []byte, present bool) {
	if present {
		r.addBulk(b)
	} else {
		r.out = resp.AppendNull(r.out, r.usesRESP3())
	}
}

func (r *Runner) addDouble(f float64) {
	if r.usesRESP3() {
		r.out = append(appendDouble(append(r.out, ','), f), '\r', '\n')
	} else {
		r.addBulk(appendDouble(r.digits[:0], f))
	}
}

func (r *Runner) addCount(n int) { r.out = resp.AppendInt(r.out, int64(n)) }

// members starts a list of n members. With their values, it is flat in RESP2
// and a list of pairs in RESP3.
func (r *Runner) members(n int, withValues bool) {
	if withValues && !r.usesRESP3() {
		n *= 2
	}
	r.array(n)
}

// addMember continues a list that members started.
func (r *Runner) addMember(k kind, e entry, withValue bool) {
	if withValue && r.usesRESP3() {
		r.array(2)
	}
	r.addBulk(e.name)
	switch {
	case withValue && k == zsetKind:
		r.addDouble(e.score())
	case withValue:
		r.addBulk(e.value)
	}
}

// usesRESP3 is the only way in which a handler may learn the protocol.
func (r *Runner) usesRESP3() bool {
	r.shaped = true
	return r.resp3
}
