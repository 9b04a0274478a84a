package server

import (
	"bytes"
	"fmt"

	"github.com/homestead-db/homestead/internal/base/budget"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A gather assembles the reply to a scattered request from those of its parts.
type gather struct {
	conn    *conn
	mode    command.Mode
	asides  []aside
	writes  bool // some part does
	waiting int  // parts, plus one while more may be started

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

func (g *gather) add(shares []share, writes bool, result *call.Result) {
	if writes && (result.Outcome == call.Unknown || !failed(result)) {
		g.mayHaveWritten = true
	}
	g.bytes += len(result.Reply)
	switch budget, limit := g.conn.server.budget, g.conn.server.limits.fanoutBytes; {
	case g.failure != nil:
	case failed(result):
		g.fail(result.Outcome, result.Reply)
	case g.bytes > limit:
		g.fail(call.Answered, resp.AppendError(nil, fmt.Sprintf("ERR reply exceeds the limit of %d bytes", limit)))
	case !g.writes && g.bytes > g.planBytes && budget.Refuses(g.bytes): // short replies finish what was let in
		g.fail(g.conn.refusedRead(), []byte(budget.Cause()))
	default:
		g.account.Settle(budget, g.planBytes+g.bytes)
		g.merge(shares, bytes.Clone(result.Reply))
	}
}

func (g *gather) fail(outcome call.Outcome, reply []byte) {
	g.failure = &call.Result{Outcome: outcome, Reply: bytes.Clone(reply)}
}

func (g *gather) merge(shares []share, replies []byte) {
	if g.mode == command.Multi {
		array, _, _ := resp.ParseReply(replies)
		replies = array.Bytes
	}
	for len(shares) > 0 {
		n := 1 // of the shares, for this command
		for n < len(shares) && shares[n].command == shares[0].command {
			n++
		}
		value, size, _ := resp.ParseReply(replies)
		switch merged := &g.replies[shares[0].command]; {
		case shares[0].key == wholeCommand || value.Kind == resp.Simple:
			merged.whole = replies[:size]
		case value.Kind == resp.Integer:
			merged.sum += value.Int
		case value.Kind == resp.Array:
			missing := int(shares[n-1].key) + 1 - len(merged.elements)
			merged.elements = append(merged.elements, make([][]byte, max(0, missing))...)
			for _, s := range shares[:n] {
				merged.elements[s.key], value.Bytes = cutReply(value.Bytes)
			}
		default: // an error, which would hide what the command did in its other parts
			g.fail(call.Answered, replies[:size])
			return
		}
		shares, replies = shares[n:], replies[size:]
	}
}

// finishOne appends the reply once nothing is left to wait for.
func (g *gather) finishOne(out []byte) []byte {
	if g.waiting--; g.waiting > 0 {
		return out
	}
	g.account.Settle(g.conn.server.budget, 0)
	switch {
	case g.failure != nil && g.mayHaveWritten:
		cause := g.failure.Reply
		if g.failure.Outcome == call.Answered {
			reply, _, _ := resp.ParseReply(cause)
			cause = reply.Bytes
		}
		return resp.AppendError(out, unknown+"only some partitions may have been written: "+string(cause))
	case g.failure != nil:
		return appendResult(out, g.failure)
	case g.mode == command.Single:
		return g.replies[0].appendTo(out)
	}
	replies := resp.Value{Len: len(g.replies)}
	for i := range g.replies {
		replies.Bytes = g.replies[i].appendTo(replies.Bytes)
	}
	return appendWithAsides(out, replies, g.asides)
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

// cutReply takes the first of several replies that the backend has encoded.
func cutReply(replies []byte) (first, rest []byte) {
	_, size, _ := resp.ParseReply(replies)
	return replies[:size], replies[size:]
}
