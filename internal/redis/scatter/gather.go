package scatter

import (
	"bytes"
	"fmt"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// A Request is a command or a transaction that runs in parts. Finish must follow its use.
type Request struct {
	Mode     command.Mode
	Commands [][][]byte
	Budget   *budget.Budget
	// MaxBytes bounds its reply.
	MaxBytes int
	// RefusedRead is the outcome that its client is told for one.
	RefusedRead call.Outcome

	writes bool    // some part does
	rest   []share // of the parts that have yet to start
	keys   [][]byte

	replies []mergedReply // by command
	// failure is the first error, which becomes the whole reply. Its own code says that
	// nothing was written, so it gives way to UNKNOWN if any part mayHaveWritten.
	failure        *call.Result
	mayHaveWritten bool
	// The account has the request's plan, and its parts' replies.
	planBytes, bytes int
	account          budget.Account
}

// A mergedReply is one command's reply: a sum, as of DEL, an array with an element
// for each key, as of MGET, or else one that any part can give whole.
type mergedReply struct {
	sum      int64
	elements [][]byte
	whole    []byte
}

// Add takes the result of a part.
func (r *Request) Add(part Part, result *call.Result) {
	if part.Kind.Changes() && (result.Outcome == call.Unknown || !result.Failed()) {
		r.mayHaveWritten = true
	}
	r.bytes += len(result.Reply)
	switch budget, limit := r.Budget, r.MaxBytes; {
	case r.failure != nil:
	case result.Failed():
		r.fail(result.Outcome, result.Reply)
	case r.bytes > limit:
		r.fail(call.Answered, resp.AppendError(nil, fmt.Sprintf("ERR reply exceeds the limit of %d bytes", limit)))
	case !r.writes && r.bytes > r.planBytes && budget.Refuses(r.bytes): // short replies finish what was let in
		r.fail(r.RefusedRead, []byte(budget.Cause()))
	default:
		r.account.Settle(budget, r.planBytes+r.bytes)
		r.merge(part.shares, bytes.Clone(result.Reply))
	}
}

func (r *Request) fail(outcome call.Outcome, reply []byte) {
	r.failure = &call.Result{Outcome: outcome, Reply: bytes.Clone(reply)}
}

func (r *Request) merge(shares []share, replies []byte) {
	if r.Mode == command.Multi {
		array, _, _ := resp.ParseReply(replies)
		replies = array.Bytes
	}
	for len(shares) > 0 {
		n := 1 // of the shares, for this command
		for n < len(shares) && shares[n].command == shares[0].command {
			n++
		}
		value, size, _ := resp.ParseReply(replies)
		switch merged := &r.replies[shares[0].command]; {
		case shares[0].key == wholeCommand || value.Kind == resp.Simple:
			merged.whole = replies[:size]
		case value.Kind == resp.Integer:
			merged.sum += value.Int
		case value.Kind == resp.Array:
			missing := int(shares[n-1].key) + 1 - len(merged.elements)
			merged.elements = append(merged.elements, make([][]byte, max(0, missing))...)
			for _, s := range shares[:n] {
				merged.elements[s.key], value.Bytes = resp.CutReply(value.Bytes)
			}
		default: // an error, which would hide what the command did in its other parts
			r.fail(call.Answered, replies[:size])
			return
		}
		shares, replies = shares[n:], replies[size:]
	}
}

// Finish follows the results of all the parts that were started. It returns nil unless the request has failed.
func (r *Request) Finish() (failure *call.Result) {
	if r.account.Settle(r.Budget, 0); r.failure == nil || !r.mayHaveWritten {
		return r.failure
	}
	cause := r.failure.Reply
	if r.failure.Outcome == call.Answered {
		reply, _, _ := resp.ParseReply(cause)
		cause = reply.Bytes
	}
	return &call.Result{Outcome: call.Unknown, Reply: append([]byte("only some partitions may have been written: "), cause...)}
}

// AppendReplies appends that of each command.
func (r *Request) AppendReplies(out []byte) []byte {
	for i := range r.replies {
		out = r.replies[i].appendTo(out)
	}
	return out
}

func (m *mergedReply) appendTo(out []byte) []byte {
	switch {
	case m.whole != nil:
		return append(out, m.whole...)
	case m.elements == nil:
		return resp.AppendInt(out, m.sum)
	}
	out = resp.AppendArray(out, len(m.elements))
	for _, element := range m.elements {
		out = append(out, element...)
	}
	return out
}
