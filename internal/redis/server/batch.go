package server

import (
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Up to batchRequests are parsed and looked up together, if each has at most batchWords.
const batchRequests, batchWords = 32, 64

// A batch is a pipeline's next requests. Their keys are looked up at once, which shares the waits for
// memory and the proofs. A plain read is then answered from its record, and makes no call.
//
// Those records are as of the batch's start. A call may change them, or show something newer, so it
// voids those of its slot. A wait voids all.
type batch struct {
	requests []request
	words    [][]byte
	lookups  call.Lookups // one for each request that has a key
	runner   command.Runner
	// behind is the input that was read with the request in hand, and follows it.
	behind []byte
}

type request struct {
	args [][]byte
	size int
	// These are set for a plain read.
	spec   *command.Spec
	lookup int
}

// runBatch runs the first few requests in buf, unless the first is unusual or incomplete. It returns their size.
func (c *conn) runBatch(buf []byte) (size int) {
	w, b := c.work, &c.work.batch
	if c.parseBatch(buf); len(b.requests) == 0 {
		return 0
	}
	c.parser.Reset(c.parser.Limits) // which may have begun on the first
	if keys := b.lookups.Keys; len(keys) > 1 || len(keys) == 1 && keys[0].Plain {
		c.server.options.Backend.LookUp(&b.lookups)
	}
	for i := 0; i < len(b.requests) && c.right != 0 && !c.stopped.Load(); i++ {
		r := &b.requests[i]
		size += r.size
		b.behind = buf[size:]
		if c.count(r.size); r.spec == nil || !c.readPlain(r) {
			c.run(r.args)
		} else if w.untimed++; len(w.out) >= flushBytes || i == len(b.requests)-1 {
			c.throttle()
		}
	}
	b.reset()
	return size
}

func (c *conn) parseBatch(buf []byte) {
	b, limits := &c.work.batch, c.parser.Limits
	limits.Words, b.lookups.Stream = min(limits.Words, batchWords), c.stream()
	for len(b.requests) < batchRequests {
		first := len(b.words)
		words, size := resp.AppendWords(b.words, buf, limits)
		if size == 0 {
			clear(words[first:])
			return
		}
		r := request{args: words[first:len(words):len(words)], size: size}
		if b.words, buf = words, buf[size:]; len(r.args) > 1 {
			c.expect(&r)
		}
		b.requests = append(b.requests, r)
	}
}

// expect adds a read's first key to the lookups. A write's is looked up by its shard, as that runs it.
func (c *conn) expect(r *request) {
	lookups, args, spec := &c.work.batch.lookups, r.args, command.Lookup(r.args[0])
	plain := spec != nil && spec.Plain(len(args))
	if !plain && spec != nil && spec.Name == "hs.do" {
		args = firstCommand(args)
		spec = command.Lookup(args[0])
	}
	if spec == nil || spec.Flags&command.Write != 0 || spec.FirstKey != 1 || len(args) < 2 || len(args[1]) > command.MaxKeyBytes {
		return
	}
	name := partition.Of(args[1])
	slot := partition.Slot(name)
	if plain && !c.queue.holds(slot) {
		r.spec, r.lookup = spec, len(lookups.Keys)
	}
	lookups.Keys = append(lookups.Keys, call.Lookup{Key: args[1], Partition: name, Slot: slot, Plain: r.spec != nil, Read: true, NoMove: c.noMove})
}

// firstCommand guesses at the words of an HS.DO from its first command on.
func firstCommand(args [][]byte) [][]byte {
	for i := 2; i+2 < len(args); i++ {
		if is(args[i], "run") {
			return args[i+2:]
		}
	}
	return args
}

// readPlain answers a request from its record, unless it needs any of what dispatch does.
func (c *conn) readPlain(r *request) bool {
	w := c.work
	l, env := &w.batch.lookups.Keys[r.lookup], &w.batch.lookups.Env
	if !l.Ready || c.tx != nil || c.wouldCache || c.right < access.Read || c.leaveLobby != nil || c.expired() != nil {
		return false
	}
	if c.user.Keys != nil && !c.user.Keys.Allow(l.Key) || c.routing != nil && !c.belongsHere(l.Slot) {
		return false
	}
	env.Seed++
	out, answered := w.batch.runner.RunPlain(r.spec, r.args, l.Stored, env, c.resp3, w.out)
	if answered = answered && !c.server.budget.Refuses(len(out)-len(w.out)); answered {
		w.out = out
		if w.tally.Of(r.spec).Calls++; w.tally.Samples() {
			c.server.activity.Samples.Add(c.now, l.Key, l.Slot, false)
		}
	}
	return answered
}

// void gives up the records of some slots.
func (b *batch) void(slots topology.SlotRange) {
	for i := range b.lookups.Keys {
		if l := &b.lookups.Keys[i]; slots.First <= l.Slot && l.Slot < slots.End {
			l.Ready, l.Stored = false, nil
		}
	}
}

var everySlot = topology.SlotRange{End: topology.Slots}

func (b *batch) reset() {
	b.behind = nil
	clear(b.requests)
	clear(b.words)
	clear(b.lookups.Keys)
	b.requests, b.words, b.lookups.Keys = b.requests[:0], b.words[:0], b.lookups.Keys[:0]
}
