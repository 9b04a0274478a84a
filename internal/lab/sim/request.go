package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/lab/history"
	"github.com/homestead-db/homestead/internal/lab/noise"
)

// A partition's journal is one string of ids, each this many hexadecimal digits.
const entryDigits = 4

func journalKey(partition string) string { return "j{" + partition + "}" }

// A request is one attempt at an operation.
type request struct {
	history.Op
	once bool
	// fleeting adds a key that soon expires, which a replica must ask the home about.
	fleeting bool
	// marked has a write add a key of its own, for scans to look for.
	marked bool
	// pins has a move keep its partition there.
	pins bool
	// ballast has a write store so many bytes more, and a read fetch what was so stored.
	ballast int
	// order, unless zero, numbers one of the partition's orders. See oldorders.go.
	order int
	// expensive has it take more steps than a brief run may.
	expensive bool
	// waited is how much of its time it has spent at its socket.
	waited time.Duration
	stream call.Stream // zero for a connection of its own
	// token is what the request's session has seen, by shard, if it has a token.
	token []lane.Cursor
	then  func(*request)

	via *process
}

// send makes a request of a process. Its Outcome is set once it has ended.
func (w *world) send(via *process, r *request) *request {
	r.via, r.Region, r.Node, r.Start = via, w.cluster.Regions[via.node.Region], via.node.Name, w.now
	r.Outcome, r.Detail = "", ""
	w.pending = append(w.pending, r)
	l := via.life
	if l == nil {
		w.end(r, history.Refused, "the connection was refused")
		return r
	}
	c := w.callFor(r)
	c.Done = func(c *call.Call) {
		if r.Outcome != "" {
			w.failf("a call ended twice")
		}
		w.settle(r, c)
		scribble(c)
	}
	l.do(func() {
		if l.readPlainly(r, c) || l.host.TryRead(c) {
			c.Done(c)
		} else {
			l.passOn(r, c)
		}
	})
	return r
}

func (w *world) callFor(r *request) *call.Call {
	c := new(call.Call)
	c.Partition, c.Stream, c.Waited = []byte(r.Partition), r.stream, r.waited
	c.Slot = partition.Slot(c.Partition)
	if c.Stream == 0 {
		c.Stream = call.Stream(w.nextStream())
	}
	if r.via != nil {
		c.Target = r.via.shardOf(c.Slot).Target()
	}
	if r.token != nil {
		c.Session = r.token[c.Target-1]
		c.After = c.Session.Positions
	}
	c.Program.Mode = command.Atomic
	run := func(words ...string) {
		var args [][]byte
		for _, word := range words {
			args = append(args, []byte(word))
		}
		c.Program.Commands = append(c.Program.Commands, args)
	}
	journal, guard := journalKey(r.Partition), "g{"+r.Partition+"}"
	mark := fmt.Sprintf("m%x{%s}", r.ID, r.Partition)
	switch r.Kind {
	case history.Route:
		c.Kind = call.Home
	case history.Scan:
		c.Kind, c.Partition, c.Program.Mode = call.Survey, nil, 0
		run("SCAN", strconv.FormatUint(uint64(c.Slot)<<32, 10), "MATCH", mark, "COUNT", "10000")
		return c
	case history.Move:
		c.Kind, c.Pin = call.Move, r.pins
		c.Region, _ = w.cluster.RegionNamed(r.Home)
	case history.Write:
		id := fmt.Sprintf("%0*x", entryDigits, uint64(r.ID))
		if c.Kind = call.Write; r.once {
			c.Program.Once = []byte(id)
		}
		if run("APPEND", journal, id); r.Guarded {
			run("HS.REQUIRE", guard, "=", strconv.Itoa(r.Expect))
			run("INCR", guard)
		}
		if r.marked {
			run("SET", mark, "1")
		}
	default:
		c.Kind = readKinds[r.Level]
		first := 0
		if r.Kind == history.Read {
			first = -entryDigits
		}
		run("GETRANGE", journal, strconv.Itoa(first), "-1")
		run("GET", guard)
	}
	if key := "t{" + r.Partition + "}"; r.fleeting && r.Kind == history.Write {
		run("SET", key, "1", "PX", "200")
	} else if r.fleeting {
		run("EXISTS", key)
	}
	if r.expensive {
		run(append([]string{"EXISTS"}, slices.Repeat([]string{guard}, 200)...)...)
	}
	if key := "b{" + r.Partition + "}"; r.ballast > 0 && r.Kind == history.Write {
		run("SET", key, noise.Of(key, r.ballast))
	} else if r.ballast > 0 {
		run("GET", key)
	}
	r.shop(run)
	return c
}

var readKinds = map[history.Level]call.Kind{
	history.Session: call.Read, history.Bounded: call.BoundedRead, history.Strong: call.StrongRead,
}

// scribble does what a server may do with the memory of a call that has ended.
func scribble(c *call.Call) {
	clear(c.Partition)
	clear(c.Program.Once)
	for _, args := range c.Program.Commands {
		for _, arg := range args {
			clear(arg)
		}
	}
	clear(c.Reply)
	c.Request, c.Result = call.Request{}, call.Result{}
}

func (w *world) settle(r *request, c *call.Call) {
	switch {
	case c.Outcome == call.Refused:
		w.end(r, history.Refused, string(c.Reply))
		return
	case c.Outcome == call.Unknown:
		w.end(r, history.Unknown, string(c.Reply))
		return
	case r.token != nil:
		r.token[c.Target-1].Merge(c.Cursor())
	}
	switch reply, _, err := resp.ParseReply(c.Reply); {
	case err == nil && r.Guarded && reply.IsError() && strings.HasPrefix(string(reply.Bytes), "ABORTED"):
		w.end(r, history.Aborted, "")
	case err == nil && reply.IsError() && reply.Code() == engine.FullCode:
		w.end(r, history.Refused, string(reply.Bytes))
	case err == nil && !reply.IsError() && w.decode(r, reply):
		if r.Kind == history.Write {
			w.receipts = append(w.receipts, receipt{r.Partition, r.Position, c.Seen, w.cluster.Route(c.Slot, c.Target)})
		}
		w.end(r, history.OK, "")
	default:
		w.end(r, history.Invalid, string(c.Reply))
	}
}

// decode reports whether a reply has the shape that the request calls for.
func (w *world) decode(r *request, reply resp.Value) bool {
	parts := slices.Collect(reply.Elements())
	switch {
	case r.Kind == history.Move:
		return string(reply.Bytes) == "OK"
	case r.Kind == history.Route && len(parts) >= 4:
		r.Home, r.Epoch = string(parts[1].Bytes), strconv.FormatInt(parts[3].Int, 10)
		return true
	case r.Kind == history.Scan && len(parts) == 2:
		r.Found = parts[1].Len > 0
		return true
	case r.Kind == history.Write && len(parts) > 0:
		if r.Position = int(parts[0].Int / entryDigits); r.Guarded {
			w.guarded[r.Partition] = max(w.guarded[r.Partition], r.Expect+1)
		}
		return r.Position > 0
	case len(parts) < 2 || !r.ordersAgree(parts[len(parts)-1]):
		return false
	}
	count, _ := strconv.Atoi(string(parts[1].Bytes)) // missing counts as 0
	w.guarded[r.Partition] = max(w.guarded[r.Partition], count)
	for entry := range slices.Chunk(parts[0].Bytes, entryDigits) {
		id, err := strconv.ParseUint(string(entry), 16, 64)
		if err != nil {
			return false
		}
		if r.ID = history.ID(id); r.Kind == history.Audit {
			r.Journal = append(r.Journal, r.ID)
		}
	}
	return true
}

func (w *world) end(r *request, outcome history.Outcome, detail string) {
	r.End, r.Outcome, r.Detail = w.now, outcome, detail
	w.pending = slices.DeleteFunc(w.pending, func(other *request) bool { return other == r })
	w.history.Ops = append(w.history.Ops, r.Op)
	w.cover(string(r.Kind) + " " + string(outcome))
	if detail != "" && outcome != history.Invalid {
		w.cover(detail)
	}
	w.traceRequest(r)
	if r.then != nil {
		w.after(microsecond, func() { r.then(r) })
	}
}

// disconnect ends the requests of a process that has crashed.
func (w *world) disconnect(p *process) {
	for _, r := range slices.Clone(w.pending) {
		if r.via == p {
			w.end(r, history.Unknown, "the connection was lost")
		}
	}
}

// order gives an operator's order to each of a region's cells, through its
// gateway, and counts those that took it.
func (w *world) order(region topology.Region, kind call.Kind, about topology.Region) (taken *int) {
	return w.command(region, call.Request{Kind: kind, Region: about})
}

func (w *world) command(region topology.Region, order call.Request) (taken *int) {
	taken = new(int)
	for shard := range topology.Shard(w.shards) {
		order.Slot, order.Target = w.cluster.SlotsOf(shard).First, shard.Target()
		c := &call.Call{Request: order}
		c.Done = func(c *call.Call) {
			if c.Outcome == call.Answered {
				*taken++
			}
			w.heedRefusal(c)
		}
		if l := w.gateway(region).life; l != nil && int(shard) < l.shape.MaxShards() {
			l.do(func() { l.deliver(l.host.Prepare(c)) })
		}
	}
	return taken
}
