package sim

import (
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// readPlainly answers a call as a server would a pipeline of its commands, if each can be a plain read.
// One batch sees a partition at one moment, so that is as good as the call.
func (l *life) readPlainly(c *call.Call) (answered bool) {
	if c.Kind != call.Read || c.Session != (lane.Cursor{}) {
		return false
	}
	lookups := call.Lookups{Stream: c.Stream}
	for _, args := range c.Program.Commands {
		if !command.Lookup(args[0]).Plain(len(args)) {
			return false
		}
		lookups.Keys = append(lookups.Keys, call.Lookup{Key: args[1], Partition: c.Partition, Slot: c.Slot, Plain: true})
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
	c.Result = call.Result{Reply: reply}
	return true
}

// One seed in bareEvery has bareReads.
const bareEvery = 19

// makeBare cuts a read down to its first command in some seeds, so that a leader
// on another node can answer it from its record. The guard then seems to be missing.
func (w *world) makeBare(r *request, c *call.Call) {
	if !w.bareReads || r.Kind != history.Read || len(c.Program.Commands) != 2 {
		return
	}
	done := c.Done
	c.Program.Mode, c.Program.Commands = command.Single, c.Program.Commands[:1]
	c.Done = func(c *call.Call) {
		if c.Outcome == call.Answered && c.Reply[0] != byte(resp.Error) {
			c.Reply = resp.AppendBulk(append(resp.AppendArray(nil, 2), c.Reply...), nil)
		}
		done(c)
	}
}
