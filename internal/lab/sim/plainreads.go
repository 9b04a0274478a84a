package sim

import (
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/host"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/lab/history"
)

// readPlainly answers a call as a server would a pipeline of its commands, if each can be a plain read.
// One batch sees a partition at one moment, so that is as good as the call.
func (l *life) readPlainly(r *request, c *call.Call) (answered bool) {
	if c.Kind != call.Read {
		return false
	}
	var cursors *call.Cursors
	if r.token != nil {
		cursors = &call.Cursors{Session: c.Session, Target: c.Target}
	}
	var lookups call.Lookups
	for _, args := range c.Program.Commands {
		if !command.Lookup(args[0]).Plain(len(args)) {
			return false
		}
		lookups.Keys = append(lookups.Keys, call.Lookup{Stream: c.Stream, Key: args[1], Partition: c.Partition, Slot: c.Slot, Plain: true, Cursors: cursors})
	}
	l.host.LookUp(&lookups)
	var runner command.Runner
	reply := resp.AppendArray(nil, len(lookups.Keys))
	for i, args := range c.Program.Commands {
		if answered = lookups.Keys[i].Ready; answered {
			reply, answered = runner.RunPlain(command.Lookup(args[0]), args, lookups.Keys[i].Stored, &lookups.Env, false, reply)
		}
		if !answered {
			return false
		}
	}
	if c.Result = (call.Result{Reply: reply}); cursors != nil {
		c.Seen, c.Marks = cursors.Seen.Positions, cursors.Seen.Marks
	}
	return true
}

// passOn has the shard's leader answer such a call, as a server would, and otherwise submits it. Only some seeds do
// that, and only for a connection with no other requests, as a server holds those meanwhile.
func (l *life) passOn(r *request, c *call.Call) {
	w, submit := l.world, func() {
		l.host.Submit(l.host.Prepare(c))
		l.host.Flush()
	}
	leader := l.host.Directory().Layout().Shards[l.shape.ShardOf(c.Slot)].Leader.Node
	if !w.batchesReads || r.stream != 0 || r.Kind != history.Read || c.Kind == call.StrongRead || len(c.Program.Commands) != 2 ||
		leader == 0 || leader == l.node.ID || !l.host.Unhindered(c.Stream, &call.Lookup{Partition: c.Partition, Slot: c.Slot}) {
		submit()
		return
	}
	read := proxy.Read{Words: c.Program.Commands[0], NoMove: c.Kind == call.BoundedRead, InSession: r.token != nil, Cursors: call.Cursors{Session: c.Session, Target: c.Target}}
	b, began := &proxy.Batch{Node: leader, Reads: proxy.Reads{Stream: c.Stream, All: []proxy.Read{read}}}, l.Now()
	b.Done = func() {
		if answer := b.All[0]; len(answer.Reply) == 0 {
			c.Waited += l.Now() - began
			l.do(submit)
		} else { // without the guard, which could be of another moment, and so seems to be missing
			c.Result = call.Result{Reply: resp.AppendBulk(append(resp.AppendArray(nil, 2), answer.Reply...), nil), Seen: answer.Seen.Positions, Marks: answer.Seen.Marks}
			c.Done(c)
		}
	}
	l.host.Handle(host.PassOn(b))
}

// One seed in batchEvery has batchesReads.
const batchEvery = 3
