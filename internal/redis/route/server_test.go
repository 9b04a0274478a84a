package route_test

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/watches"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/route"
	"github.com/homestead-db/homestead/internal/redis/txn"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// This file models the side of package server: a connection's loop, and its calls.

var parserLimits = resp.Limits{Bytes: 1 << 20, Words: 1 << 10}

type reply struct {
	text string
	from *link
}

// A place is a reply that has yet to leave.
type place struct {
	reply
	isCall, ready, overtaken bool
	slot                     topology.Slot
	// render, unless nil, runs as it leaves.
	render func()
	// ends names the transaction that it answers, if any.
	ends string
}

type conn struct {
	*task
	node     *node
	link     *link
	traits   library.Traits
	openedAt time.Duration

	socket         []byte
	deliveredAt    time.Duration
	lastWrite      string
	hungUp, closed bool
	input          inbound.Reader
	behind         []byte
	running        bool
	ran            int // of this input
	places         []*place
	lastCallAt     map[topology.Slot]time.Duration
	tx             *txn.Transaction
	guard          txn.Guard
	routing        *route.Conn
}

func (n *node) accept(l *link, name string) *conn {
	c := &conn{node: n, link: l, traits: library.Greeting{Library: name, Version: "6.2.0"}.Traits(), openedAt: max(n.now, n.resumeAt-step), lastCallAt: map[topology.Slot]time.Duration{}}
	c.input.Source = c
	c.guard.Host, c.guard.Ledger, c.guard.Routed = c, n.directory.Watches().Ledger, true
	c.routing = n.NewConn(c, &c.input, &c.guard)
	c.task, n.conns = n.spawn(n, func(*task) { c.serve() }), append(n.conns, c)
	return c
}

func (c *conn) serve() {
	for buf := make([]byte, inbound.ReadBytes); ; {
		c.await(func() bool { return len(c.socket)+c.input.Bytes() > 0 || c.hungUp })
		kept := copy(buf, c.input.Partial)
		n, _, err := c.input.Receive(buf[kept:], c.Calls() > 0, c.now)
		rest := buf[:kept+n]
		for c.running, c.ran = true, 0; ; {
			words, size := resp.AppendWords(nil, rest, parserLimits)
			if size == 0 {
				break
			}
			rest, c.ran = rest[size:], c.ran+1
			c.behind = rest
			c.input.Ran(size)
			c.routing.Took(size)
			c.execute(words)
		}
		c.input.Keep(rest)
		if c.behind, c.running = nil, false; errors.Is(err, io.EOF) {
			break
		} else if c.input.Bytes() == 0 {
			c.routing.CaughtUp(func() int { return len(c.socket) })
		}
	}
	c.routing.Finish()
	c.AwaitCalls()
	c.guard.Lose()
	c.tx, c.closed = nil, true
	c.flush()
}

func (c *conn) execute(words [][]byte) {
	words = slices.Clone(words)
	for i := range words {
		words[i] = slices.Clone(words[i])
	}
	spec := command.Lookup(words[0])
	keys := spec.Keys(words, nil)
	err := c.routing.Route(spec, words, keys)
	c.trace("node %d routes %s of %s: %v", c.node.Self, words, c.link.client.name, err)
	if c.tx != nil && c.late() {
		c.tx.Obstacle = txn.Error(txn.TryAgain + "the node has stood still")
	}
	_, moved := errors.AsType[route.Redirection](err)
	switch queues := c.tx.InMulti() && spec.Name != "exec"; {
	case queues && err == nil:
		c.tx.Add(words, keys, true)
		c.say("QUEUED")
	case queues && !moved:
		c.tx.Refuse(err)
		err = nil
		c.say("QUEUED")
	case queues:
		c.tx.Reject()
	case err == nil:
		err = c.run(spec, words, keys)
	case spec.Name == "watch" && !moved:
		c.guard.Obstruct(err)
	}
	if err != nil {
		c.say("-" + err.Error())
	}
	switch spec.Name {
	case "set":
		c.lastWrite = string(words[2])
	case "exec":
		c.places[len(c.places)-1].ends = c.lastWrite
	}
	c.routing.Follow()
	c.guard.Follow(spec)
}

// late reports whether the request in hand may have waited through a long pause.
func (c *conn) late() bool {
	return c.node.resumeAt-c.node.pausedAt > time.Second && c.now-c.node.resumeAt < 10*step
}

func (c *conn) begin() bool {
	if c.tx == nil {
		c.tx = new(txn.Transaction)
	}
	return true
}

func (c *conn) run(spec *command.Spec, words, keys [][]byte) error {
	switch spec.Name {
	case "multi":
		c.begin()
		c.tx.Open = true
		c.say("OK")
	case "unwatch":
		c.tx = nil
		c.say("OK")
	case "watch":
		return c.watch(keys)
	case "exec":
		return c.exec()
	case "dbsize": // which runs alone
		c.Await(time.Hour, func() bool { return c.Calls() == 0 })
		c.say("OK")
	case "get":
		c.submit(keys[0], 0, func() string { return "OK" })
	default:
		c.submit(keys[0], writeTime, func() string { return c.link.client.apply(words) })
	}
	return nil
}

func (c *conn) watch(keys [][]byte) error {
	if err := c.guard.Watch(keys, c.begin, func([][]byte) error { return nil }); err != nil {
		return err
	}
	tx, versions := c.tx, make([]byte, 16)
	tx.Capture()
	p := c.submit(keys[0], 0, func() string {
		binary.BigEndian.PutUint64(versions, uint64(c.versions[string(keys[0])]))
		return "OK"
	})
	p.render = func() {
		if p.text != "OK" {
			versions = nil
		}
		tx.Captured(keys, versions, txn.Error(txn.TryAgain+"the WATCH had failed"))
	}
	return nil
}

func (c *conn) exec() error {
	tx := c.tx
	c.await(func() bool { return !tx.Capturing() })
	defer func() { c.tx = nil }()
	if tx.Partition != nil && !tx.Doomed() {
		tx.Obstacle = c.guard.Seek(tx)
	}
	plan, err := tx.Plan()
	if err != nil {
		return err
	} else if plan.Action == txn.Conflict {
		c.say("nil")
		return nil
	}
	id, write := c.guard.Keep(), plan.Commands[0]
	c.submit(write[1], writeTime, func() string {
		if slices.ContainsFunc(plan.Watches, func(w command.Watch) bool { return int(w.Version) != c.versions[string(w.Key)] }) {
			return "nil"
		}
		return c.link.client.apply(write)
	}).render = func() {
		if id != 0 {
			c.guard.Answer(id)
		}
	}
	return nil
}

func (c *conn) say(text string) {
	c.places = append(c.places, &place{reply: reply{text: text}, ready: true})
}

// submit has a call take effect behind the connection's earlier ones on its slot, and be answered some time later.
func (c *conn) submit(key []byte, replyTime time.Duration, effect func() string) *place {
	p, delay := &place{slot: slotOf(string(key))}, step
	if c.places = append(c.places, p); c.routing.Passed() || c.routing.Abandoned() {
		p.text, p.ready = "-"+txn.TryAgain+route.CauseSkipped, true
		return p
	}
	if c.leaders[c.cluster.ShardOf(p.slot)] != c.node.Self {
		delay = c.upTo(c.callTime)
	}
	p.isCall, c.lastCallAt[p.slot] = true, max(c.lastCallAt[p.slot], c.now+delay)
	c.routing.Submitted()
	c.after(c.lastCallAt[p.slot]-c.now, func() {
		if !c.node.dead {
			p.text = effect()
			c.after(max(replyTime, step), func() { p.ready = true })
		}
	})
	return p
}

func (c *conn) flush() {
	for len(c.places) > 0 && c.places[0].ready {
		p := c.places[0]
		if c.places = c.places[1:]; p.render != nil {
			p.render()
		}
		if p.ends != "" && p.movedTo() == 0 && !c.Unheard() {
			c.link.client.answered[p.ends] = true
		}
		c.link.answer(p.reply)
	}
	if c.tx == nil {
		c.routing.ReleaseSlot()
	}
}

func (c *conn) calls(yield func(topology.Slot, *bool) bool) {
	for _, p := range c.places {
		if p.isCall && !yield(p.slot, &p.overtaken) {
			return
		}
	}
}

func (c *conn) visit(f func(route.Sight)) {
	f(route.Sight{Closed: c.closed, Running: c.running, MayReadAhead: true, Unread: len(c.socket), Limits: parserLimits, Calls: c.calls})
}

func (c *conn) Fill(buf []byte) (n int, err error) {
	n = copy(buf, c.socket)
	if c.socket = c.socket[n:]; n < len(buf) {
		if err = poll.ErrWouldBlock; c.hungUp {
			err = io.EOF
		}
	}
	c.routing.Received(n, err == nil)
	return n, err
}

// Age is known only after a stall.
func (c *conn) Age() time.Duration {
	if c.now-c.node.resumeAt < time.Second {
		return c.now - c.deliveredAt
	}
	return 0
}

func (*conn) Midway() bool                         { return false }
func (c *conn) Now() time.Duration                 { return c.now }
func (c *conn) Clock() time.Duration               { return c.now }
func (c *conn) OpenFor() time.Duration             { return c.now - c.openedAt }
func (c *conn) Traits() library.Traits             { return c.traits }
func (c *conn) Transaction() *txn.Transaction      { return c.tx }
func (c *conn) SetTransaction(tx *txn.Transaction) { c.tx = tx }
func (c *conn) Since() time.Duration               { return c.input.Arrived }
func (c *conn) HeardAt() time.Duration             { return c.input.HeardAt() }
func (c *conn) Offsets() (taken, read uint64)      { return c.routing.Offsets() }
func (c *conn) OpensInput() bool                   { return c.ran == 1 }
func (c *conn) Behind() []byte                     { return c.behind }
func (c *conn) HungUp() bool                       { return c.hungUp }
func (c *conn) Departed() bool                     { return c.hungUp }
func (c *conn) Unheard() bool                      { return c.hungUp || c.late() }
func (*conn) Stopping() bool                       { return false }
func (*conn) Wake()                                {}
func (c *conn) AwaitCalls()                        { c.await(func() bool { return c.Calls() == 0 }) }

func (c *conn) Calls() (n int) {
	for range c.calls {
		n++
	}
	return n
}

func (c *conn) HasCallOn(slot topology.Slot) bool {
	return slices.ContainsFunc(c.places, func(p *place) bool { return p.isCall && p.slot == slot })
}

func (c *conn) ReadAhead() {
	if len(c.socket) > 0 {
		c.input.ReadAhead(make([]byte, len(c.socket)+1), 1<<20, func() bool { return true }, c.now)
	}
}

func (c *conn) Await(limit time.Duration, met func() bool) {
	until := c.now + limit
	c.await(func() bool {
		if c.routing.AwaitedByDrain() || c.guard.Listening() {
			c.ReadAhead()
		}
		return met() || c.now >= until
	})
}

func (c *conn) AwaitReading(until time.Duration, met func() bool) {
	c.await(func() bool {
		c.ReadAhead()
		return met() || c.now >= until
	})
}

func (c *conn) Notify(node topology.NodeID, entry topology.Redirect, limit time.Duration) (told bool) {
	c.node.directory.Notify(node, entry, func() { told = true })
	c.Await(limit, func() bool { return told })
	return told
}

func (c *conn) Ask(request watches.Request) (report *watches.Report, _ error) {
	request.Age = c.OpenFor
	c.node.directory.Watches().Ask(request, func(r watches.Report) { report = &r })
	limits := &c.node.Limits
	if c.AwaitReading(max(c.Since()+limits.MaxWaitTime, c.now+limits.PassingTime), func() bool { return report != nil }); report == nil {
		return nil, txn.ErrUnconfirmed
	}
	return report, nil
}

func slotOf(key string) topology.Slot { return partition.Slot(partition.Of([]byte(key))) }

// movedTo returns the node that a reply redirects to, or zero.
func (r reply) movedTo() topology.NodeID {
	if !strings.HasPrefix(r.text, "-MOVED") {
		return 0
	}
	id, _ := strconv.Atoi(r.text[strings.LastIndex(r.text, ":")+1:])
	return topology.NodeID(id)
}
