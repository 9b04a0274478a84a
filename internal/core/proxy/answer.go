package proxy

import (
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
)

const (
	// maxReplyBytes bounds a message's replies. Calls fetch larger ones in pieces.
	maxReplyBytes = 128 << 10
	// maxTime is when no more of a message's reads are begun, as all the sender's other clients wait behind it.
	// The rest become calls, which take turns.
	maxTime = 500 * time.Microsecond
)

// An Answerer has the memory for answering messages. The zero value is ready for use.
type Answerer struct {
	lookups  call.Lookups
	specs    [call.MaxLookups]*command.Spec
	runner   command.Runner
	call     call.Call
	commands [1][][]byte
	replies  []byte
	stopAt   time.Duration
}

// Answer turns a question into its answer, which lasts until the next.
func (a *Answerer) Answer(m *Reads, data call.Reader, now func() time.Duration) {
	m.Answer, a.replies, a.lookups.Stream, a.stopAt = true, a.replies[:0], m.Stream, now()+maxTime
	for some := range slices.Chunk(m.All, call.MaxLookups) {
		more := a.lookUp(some, data) && a.run(some, m.RESP3, data, now)
		if a.lookups.Reset(); !more {
			return
		}
	}
}

// lookUp reports whether all the reads are plain, as this release sees it.
func (a *Answerer) lookUp(reads []Read, data call.Reader) bool {
	for i := range reads {
		r := &reads[i]
		if len(r.Words) < 2 || len(r.Words[1]) > command.MaxKeyBytes {
			return false
		}
		if a.specs[i] = command.Lookup(r.Words[0]); a.specs[i] == nil || !a.specs[i].Plain(len(r.Words)) {
			return false
		}
		name := partition.Of(r.Words[1])
		l := call.Lookup{Key: r.Words[1], Partition: name, Slot: partition.Slot(name), Plain: true, NoMove: r.NoMove}
		if r.InSession {
			l.Cursors = &r.Cursors
		}
		a.lookups.Keys = append(a.lookups.Keys, l)
	}
	data.LookUp(&a.lookups)
	return true
}

// run reports whether there is room and time for more.
func (a *Answerer) run(reads []Read, resp3 bool, data call.Reader, now func() time.Duration) bool {
	var void call.SlotSet
	for i := range reads {
		r, l, start := &reads[i], &a.lookups.Keys[i], len(a.replies)
		out, answered := a.replies, false
		if l.Ready && !void.Has(l.Slot) {
			a.lookups.Env.Seed++
			r.Branch = l.Branch
			out, answered = a.runner.RunPlain(a.specs[i], r.Words, l.Stored, &a.lookups.Env, resp3, out)
		}
		if !answered {
			if now() >= a.stopAt {
				return false
			}
			void.Add(l.Slot) // as it may show something newer than their records
			out, answered = a.tryRead(r, l, resp3, data)
		}
		if len(out) > maxReplyBytes {
			return false
		} else if answered {
			a.replies, r.Reply = out, out[start:]
		}
	}
	return len(reads) == call.MaxLookups && now() < a.stopAt
}

func (a *Answerer) tryRead(r *Read, l *call.Lookup, resp3 bool, data call.Reader) (replies []byte, answered bool) {
	c := &a.call
	c.Stream, c.Partition, c.Slot, c.NoMove, c.Brief, c.Reply = a.lookups.Stream, l.Partition, l.Slot, r.NoMove, true, a.replies
	if a.commands[0], c.Program.Commands, c.Program.RESP3 = r.Words, a.commands[:], resp3; r.InSession {
		c.After, c.Session, c.Target = r.Session.Positions, r.Session, r.Target
	}
	answered = data.TryRead(c) && c.Outcome == call.Answered
	replies, r.Seen, r.Branch = c.Reply, c.Cursor(), c.Branch
	*c = call.Call{}
	return replies, answered
}
