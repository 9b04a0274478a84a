package txn

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
)

// An Action is what EXEC does.
type Action uint8

// The actions.
const (
	Run      Action = iota // as one call
	Scatter                // as a call for each partition
	Conflict               // reply that a watched key has changed
	Answer                 // reply with only the asides
)

// A Plan is how a transaction ends.
type Plan struct {
	Action Action
	// Kind is that of the one call.
	Kind     call.Kind
	Watches  []command.Watch
	Commands [][][]byte
	Asides   Asides
	// Extra of the commands are there only to fail, and have their replies among the asides.
	Extra int
}

// Plan decides EXEC, once no WATCH is being captured.
func (tx *Transaction) Plan() (Plan, error) {
	p := Plan{Kind: call.Read, Watches: tx.watches, Commands: tx.commands, Asides: tx.asides}
	switch {
	case tx.spoiled:
		return Plan{}, errAborted
	case tx.Obstacle != nil:
		return Plan{}, tx.Obstacle
	case tx.Doubted:
		p.Action = Conflict
	case tx.Partition == nil && len(tx.commands) > 0:
		return Plan{}, errNoSender
	case tx.Partition == nil:
		p.Action = Answer
	case tx.scattered && tx.Guarded():
		return Plan{}, ErrCrossSlot
	case tx.scattered:
		p.Action = Scatter
	case tx.writes:
		if p.Kind = call.Write; tx.failed != nil { // it must fail at the home too, as only that knows whether there is a send to undo
			p.Commands, p.Extra = append(p.Commands, tx.failed), 1
		}
	case tx.Guarded(): // only the home knows whether the keys have changed
		p.Kind = call.StrongRead
	}
	return p, nil
}

// Asides are the replies to queued commands that touch no key, such as PING.
type Asides []aside

// An aside belongs at an index of EXEC's array.
type aside struct {
	index int
	reply []byte
}

// Append appends the array of a transaction's replies, with the asides in their places.
func (asides Asides) Append(out []byte, replies resp.Value) []byte {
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
