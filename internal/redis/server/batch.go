package server

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/redis/access"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/session"
)

// A batch is a pipeline's next requests. Their keys are looked up at once, which shares the waits for memory and the
// proofs, and those that other nodes lead are passed on at once. A plain read is then answered from its record, or with
// that node's reply, and makes no call.
//
// Those may be as old as the batch. A call may change them, or show something newer, so it
// voids those of its slot. A wait voids all.
type batch struct {
	long     bool // so it may have up to proxy.MaxReads
	requests []request
	words    [][]byte
	passed   passedReads
	void     call.SlotSet
	cleared  bool           // the connection may answer plain reads, and has done nothing else since that was checked
	sessions []*openSession // with spare ones beyond its length
	// behind is the input that was read with the request in hand, and follows it.
	behind []byte
	input  []byte // if it keeps a copy
}

type request struct {
	args [][]byte
	size int
	// key is the first that it reads, if any. It is then lookups' or another node's, at an index.
	key   call.Lookup
	asked *proxy.Batch
	index int
	// A plain read, or another that is passed on, has its command, and a session if that is inside HS.DO.
	spec    *command.Spec
	command [][]byte
	session *openSession
	// parts counts the requests behind it that stand for its keys: see batch_parts.go.
	parts int
}

type openSession struct {
	session.Session
	cursors call.Cursors
}

var doSpec = command.Lookup([]byte("hs.do"))

// runBatch runs the first few requests in buf, unless the first is unusual or incomplete. It returns their size.
func (c *conn) runBatch(buf []byte) (size int) {
	c.borrowLongBatch(buf)
	defer c.endBatch()
	w, b := c.work, c.work.batch
	if c.parseBatch(buf); len(b.requests) == 0 {
		return 0
	} else if len(b.requests) >= call.MaxLookups {
		c.passesMany = len(b.passed.batches) > 0
	}
	c.parser.Reset(c.parser.Limits) // which may have begun on the first
	c.passOn()
	for i, next, lookedUp := 0, 0, 0; i < len(b.requests) && c.right != 0 && !c.stopped.Load(); i = next {
		r := &b.requests[i]
		if next = i + 1 + r.parts; next > lookedUp {
			lookedUp = min(max(next, i+call.MaxLookups), len(b.requests))
			c.lookUp(b.requests[i:lookedUp])
		}
		size += r.size
		b.behind = buf[size:]
		if c.count(r.size); !c.readWithoutCall(b.requests[i:]) {
			b.cleared = false
			c.run(r.args)
		} else if w.untimed++; len(w.out) >= flushBytes || next == len(b.requests) {
			b.cleared = false
			c.throttle()
		}
	}
	return size
}

// readWithoutCall answers the first of some requests, and reports whether it could.
func (c *conn) readWithoutCall(requests []request) bool {
	if r := &requests[0]; r.parts == 0 {
		return r.spec != nil && c.readPlain(r)
	}
	return c.readParts(requests[1:][:requests[0].parts])
}

// parseBatch takes more requests if some have to wait for other nodes. It returns their size.
func (c *conn) parseBatch(buf []byte) (parsed int) {
	b, limits := c.work.batch, c.parser.Limits
	limits.Words, b.passed.layout = min(limits.Words, proxy.MaxWords), c.layoutForReads()
	for b.void.Clear(); len(b.requests) < call.MaxLookups || b.long && len(b.passed.batches) > 0 && len(b.requests) <= proxy.MaxReads-proxy.MaxWords; {
		first := len(b.words)
		words, size := resp.AppendWords(b.words, buf[parsed:], limits)
		if size == 0 {
			clear(words[first:])
			break
		}
		b.requests = append(b.requests, request{args: words[first:len(words):len(words)], size: size})
		b.words, parsed = words, parsed+size
		if settings := c.expect(&b.requests[len(b.requests)-1]); settings {
			break
		}
	}
	return parsed
}

// expect finds a read's first key. A write's is looked up by its shard, as that runs it. It reports whether the
// request may change the connection's settings, by which those behind it are looked up.
func (c *conn) expect(r *request) (settings bool) {
	args, spec := r.args, command.Lookup(r.args[0])
	var o doOptions
	inDo, alone := spec == doSpec, true
	if inDo && c.has(library.PrefixesSomeKeys) { // so it will be refused
		return false
	} else if inDo {
		o, args, alone = firstOfDo(args)
		spec = command.Lookup(args[0])
	} else if spec != nil && spec.Flags&command.Connection != 0 {
		return true
	} else if spec == mgetSpec && c.expectParts(args) {
		return false
	}
	if spec != nil && len(r.args) > 1 && (spec.Flags&command.Write != 0 || o.once != nil) && len(r.args[1]) <= engine.MaxKeyBytes {
		slot := partition.Slot(partition.Of(r.args[1]))
		c.server.windows[c.server.options.Cluster.ShardOf(slot)].writes.Memory(slot).Now()
		return false
	}
	if spec == nil || spec.Flags&command.Write != 0 || spec.FirstKey != 1 || len(args) < 2 || len(args[1]) > engine.MaxKeyBytes {
		return false
	}
	if keys := c.user.Keys; c.right < access.Read && !inDo || keys != nil && (!keys.Allow(args[1]) || !keys.Allow(r.args[1])) {
		return false // a lookup counts as a visit
	}
	name := partition.Of(args[1])
	r.key = call.Lookup{Stream: c.stream(), Key: args[1], Partition: name, Slot: partition.Slot(name), NoMove: c.noMove || o.kind == call.BoundedRead}
	plain, available := spec.Plain(len(args)), spec.Flags&command.Format8 == 0 || c.server.format() >= 8
	if alone && available && (plain || c.passesWhole(spec, args, r.key.Slot)) && c.tx == nil && !c.queue.holds(r.key.Slot) && (!inDo || c.openSession(r, o.token)) {
		r.spec, r.command, r.key.Plain = spec, args, plain
		if c.askLeader(r); !plain && r.asked == nil {
			r.spec = nil
		}
	}
	return false
}

// openSession reports whether an HS.DO has a good token, and names its command's partition.
func (c *conn) openSession(r *request, token []byte) bool {
	s := reuse(&c.work.batch.sessions)
	if len(r.args[1]) > engine.MaxKeyBytes || !bytes.Equal(partition.Of(r.args[1]), r.key.Partition) ||
		c.server.tokens.Open(&s.Session, token, c.server.options.Cluster.ShardOf(r.key.Slot)) != nil || s.Strong {
		return false
	}
	r.session, r.key.Cursors, s.cursors.Session, s.cursors.Target = s, &s.cursors, s.Cursor(), s.Target()
	return true
}

// reuse lengthens a list by an element that it has had before, or else by a new one.
func reuse[T any](list *[]*T) *T {
	n := len(*list)
	if *list = slices.Grow(*list, 1)[:n+1]; (*list)[n] == nil {
		(*list)[n] = new(T)
	}
	return (*list)[n]
}

func (c *conn) lookUp(requests []request) {
	l := &c.work.lookups
	l.Reset()
	if c.work.addLookups(requests); len(l.Keys) > 1 || len(l.Keys) == 1 && l.Keys[0].Plain {
		c.server.options.Backend.LookUp(l)
	}
}

func (w *workspace) addLookups(requests []request) {
	for i, l := 0, &w.lookups; i < len(requests); i++ {
		if r := &requests[i]; r.key.Key != nil && r.asked == nil {
			r.index, l.Keys = len(l.Keys), append(l.Keys, r.key)
		}
	}
}

// readPlain answers a request without a call, unless it needs any of what dispatch does.
func (c *conn) readPlain(r *request) bool {
	w, spec := c.work, r.spec
	if !c.mayReadPlain(r) {
		return false
	}
	out, answered := c.appendPlain(w.out, r)
	if !answered || c.server.budget.Refuses(len(out)-len(w.out)) {
		return false
	}
	if w.out = out; r.session != nil {
		spec = doSpec
	}
	w.tally.Of(spec).Calls++
	c.sample(&r.key)
	return true
}

func (c *conn) mayReadPlain(r *request) bool {
	b, key := c.work.batch, &r.key
	if !b.cleared {
		b.cleared = c.tx == nil && !c.wouldCache && c.leaveLobby == nil && c.expired() == nil && !c.settles()
	}
	if !b.cleared || b.void.Has(key.Slot) || c.right < access.Read && r.session == nil {
		return false
	}
	keys := c.user.Keys
	return (keys == nil || keys.Allow(key.Key) && keys.Allow(r.args[1])) && (c.routing == nil || c.routing.BelongsHere(key.Slot, c.now, c.allTraits()))
}

func (c *conn) sample(key *call.Lookup) {
	if c.work.tally.Samples() {
		c.server.activity.Samples.Add(c.now, key.Key, key.Slot, false)
	}
}

func (c *conn) appendPlain(out []byte, r *request) (_ []byte, answered bool) {
	w, cursors := c.work, r.key.Cursors
	var reply []byte
	var branch lane.Branch
	if r.asked != nil {
		read := &r.asked.All[r.index]
		reply, cursors, branch = read.Reply, &read.Cursors, read.Branch
	} else {
		branch = w.lookups.Keys[r.index].Branch
	}
	if answered = len(reply) > 0; !answered && (r.asked != nil || !w.lookups.Keys[r.index].Ready) || !c.staysOn(r.key.Slot, branch) {
		return out, false
	}
	if r.session != nil {
		out = resp.AppendArray(c.appendToken(out, &r.session.Session, cursors.Seen), 1)
	}
	start := len(out)
	if out = append(out, reply...); !answered {
		w.lookups.Env.Seed++
		out, answered = w.runner.RunPlain(r.spec, r.command, w.lookups.Keys[r.index].Stored, &w.lookups.Env, c.resp3, out)
	}
	return out, answered && (r.session == nil || out[start] != byte(resp.Error)) // HS.DO gives that by itself
}

func (b *batch) reset() {
	clear(b.requests)
	clear(b.words)
	b.passed.reset()
	b.requests, b.words, b.sessions, b.behind, b.cleared = b.requests[:0], b.words[:0], b.sessions[:0], nil, false
}
