package proxy

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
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

// Answer turns each question into its answer, and sends that, which lasts only until then.
//
// A client that does not pipeline asks for one read at a time. So short questions are looked up together, which shares
// the waits for memory and the proofs.
func (a *Answerer) Answer(questions []*Reads, data call.Reader, now func() time.Duration, send func(*Reads)) {
	for len(questions) > 0 {
		var starts [call.MaxLookups + 1]int // of each one's keys
		n := 0
		for ; n < min(len(questions), call.MaxLookups) && (n == 0 || starts[n]+len(questions[n].All) <= call.MaxLookups); n++ {
			a.add(questions[n], 0)
			starts[n+1] = len(a.lookups.Keys)
		}
		data.LookUp(&a.lookups)
		for i, m := range questions[:n] {
			m.Answer, a.replies, a.stopAt = true, a.replies[:0], now()+maxTime
			// One that has more reads than are looked up at once has had that to itself.
			more := a.run(m, 0, starts[i], starts[i+1], data, now)
			for first := call.MaxLookups; more && first < len(m.All) && now() < a.stopAt; first += call.MaxLookups {
				a.lookups.Reset()
				a.add(m, first)
				data.LookUp(&a.lookups)
				more = a.run(m, first, 0, len(a.lookups.Keys), data, now)
			}
			send(m)
		}
		a.lookups.Reset()
		questions = questions[n:]
	}
}

// add lists the keys of a question's next reads. It lists none unless all only read, as this release sees it.
func (a *Answerer) add(m *Reads, first int) {
	keys := a.lookups.Keys
	for i := first; i < min(len(m.All), first+call.MaxLookups); i++ {
		r := &m.All[i]
		if len(r.Words) < 2 || len(r.Words[1]) > engine.MaxKeyBytes {
			return
		}
		spec := command.Lookup(r.Words[0])
		if spec == nil || !spec.OnlyReads(len(r.Words)) {
			return
		}
		name := partition.Of(r.Words[1])
		l := call.Lookup{Stream: m.Stream, Key: r.Words[1], Partition: name, Slot: partition.Slot(name), Plain: spec.Plain(len(r.Words)), NoMove: r.NoMove}
		if r.InSession {
			l.Cursors = &r.Cursors
		}
		a.specs[len(keys)], keys = spec, append(keys, l)
	}
	a.lookups.Keys = keys
}

// run answers a question's reads from the first, whose keys are those from start to end. It reports whether the next may follow.
func (a *Answerer) run(m *Reads, first, start, end int, data call.Reader, now func() time.Duration) bool {
	var void call.SlotSet
	for i := start; i < end; i++ {
		r, l, from := &m.All[first+i-start], &a.lookups.Keys[i], len(a.replies)
		out, answered := a.replies, false
		if l.Ready && l.Plain && !void.Has(l.Slot) {
			a.lookups.Env.Seed++
			r.Branch = l.Branch
			out, answered = a.runner.RunPlain(a.specs[i], r.Words, l.Stored, &a.lookups.Env, m.RESP3, out)
		}
		if !answered {
			if now() >= a.stopAt {
				return false
			}
			void.Add(l.Slot) // as it may show something newer than their records
			out, answered = a.tryRead(r, l, m.RESP3, data)
		}
		if len(out) > maxReplyBytes {
			return false
		} else if answered {
			a.replies, r.Reply = out, out[from:]
		}
	}
	return end-start == call.MaxLookups
}

func (a *Answerer) tryRead(r *Read, l *call.Lookup, resp3 bool, data call.Reader) (replies []byte, answered bool) {
	c := &a.call
	c.Stream, c.Partition, c.Slot, c.NoMove, c.Brief, c.Reply = l.Stream, l.Partition, l.Slot, r.NoMove, true, a.replies
	if a.commands[0], c.Program.Commands, c.Program.RESP3 = r.Words, a.commands[:], resp3; r.InSession {
		c.After, c.Session, c.Target = r.Session.Positions, r.Session, r.Target
	}
	answered = data.TryRead(c) && c.Outcome == call.Answered
	replies, r.Seen, r.Branch = c.Reply, c.Cursor(), c.Branch
	*c = call.Call{}
	return replies, answered
}
