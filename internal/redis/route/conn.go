package route

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/inbound"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/txn"
)

// A Host is the rest of a connection.
type Host interface {
	Now() time.Duration
	Traits() library.Traits
	// Transaction returns nil outside WATCH and MULTI.
	Transaction() *txn.Transaction
	// Since returns when the time of the request in hand began.
	Since() time.Duration
	// OpensInput reports whether that request is the first of a read, and Behind returns the rest of the read.
	OpensInput() bool
	Behind() []byte
	// Calls counts those that have yet to be answered.
	Calls() int
	HasCallOn(topology.Slot) bool
	HungUp() bool

	// ReadAhead takes in all that has arrived.
	ReadAhead()
	// Await returns once a condition is met or some time has passed, and lets replies leave meanwhile.
	Await(limit time.Duration, met func() bool)
	// AwaitReading is Await for a condition that comes with a Wake. It reads ahead meanwhile.
	AwaitReading(until time.Duration, met func() bool)
	AwaitCalls()
	// Wake may be called by any goroutine.
	Wake()
	// Notify has a node take a copy of a redirect, or all if that is zero, and reports whether they did so in time.
	Notify(node topology.NodeID, entry topology.Redirect, limit time.Duration) bool
}

// A Conn is the state of a connection to the cluster port.
type Conn struct {
	node  *Node
	host  Host
	input *inbound.Reader
	guard *txn.Guard

	// sentTo is where a drained node sends all its requests, if its client awaits its pipelines.
	sentTo string
	moves  []move // oldest first
	// strictUntil is when the latest of them has had time to arrive.
	strictUntil time.Duration
	// waited is by shard. The next agedBytes of its input came before the latest such wait, which began at the layout
	// agedAt and ended with the report drained.
	waited    map[topology.Shard]turnWait
	agedBytes int
	agedAt    uint64
	drained   topology.Drained
	// queued has its waits for other nodes' backlogs, and failures counts those in vain since its input last ran dry.
	queued   map[topology.Slot]*redirect.Wait
	failures int
	// undrained is that wait's report, if it had not come by the deadline of the request in hand.
	undrained *drainReport
	deadline  time.Duration
	// The request in hand waits for the redirect with the id heldBy, or is the one with the id resent.
	heldBy, resent uint64
	// orphaned is that of the latest shard for which a transaction was refused.
	orphaned uint64
	// kept is the slot of its WATCH, if it keeps one.
	kept  topology.Slot
	keeps bool

	// These are for Drain. The request in hand is the input from begunBytes to ranBytes, and slot is the latest that was
	// named. The flags say that it blocks, or waits for other nodes' drains.
	readBytes, begunBytes, ranBytes, submitted uint64
	slot                                       topology.Slot
	parked, atBarrier                          bool
	// strays counts its requests for other nodes' slots.
	strays uint64
	// finished says that it runs no more input.
	finished bool
	// readsOn says that the latest read may have left some input, perhaps where TLS has decrypted it.
	readsOn bool
	// Drains have covered the input up to drainedBytes.
	drainedBytes uint64
	skipped      redirect.Skipped
	epochs       redirect.Epochs

	tryAt time.Duration
	// followedBytes of its input reach into a name that mayFollow has found.
	followedBytes uint64
	// overlaps says that it has sent a request while an earlier one for that slot was under way.
	overlaps bool
}

// NewConn takes the connection's input, and its guard.
func (n *Node) NewConn(host Host, input *inbound.Reader, guard *txn.Guard) *Conn {
	return &Conn{node: n, host: host, input: input, guard: guard}
}

// Received notes a read from the stream, and whether that may have left some.
func (c *Conn) Received(bytes int, more bool) {
	c.readBytes, c.readsOn = c.readBytes+uint64(bytes), more
}

// Took notes that a request has been taken from the input.
func (c *Conn) Took(bytes int) {
	c.begunBytes = c.ranBytes
	c.agedBytes, c.ranBytes, c.parked = c.agedBytes-bytes, c.ranBytes+uint64(bytes), false
}

// Offsets returns how much of the input has been taken, with the request in hand, and how much has been read.
func (c *Conn) Offsets() (taken, read uint64) { return c.ranBytes, c.readBytes }

// Submitted notes that a call has been.
func (c *Conn) Submitted() { c.submitted++ }

// CaughtUp notes that all whole requests have run. It is given what lies in the socket, which it seldom asks for.
func (c *Conn) CaughtUp(unread func() int) {
	if (c.skipped.Has(c.readBytes) || c.failures > 0) && len(c.input.Partial)+unread() == 0 {
		c.skipped, c.failures = redirect.Skipped{}, 0 // as its client is held up no more
	}
}

// Skips reports whether a drain has passed over any input that has yet to run.
func (c *Conn) Skips() bool { return c.skipped.Reaches(c.ranBytes) }

// Finish notes that it runs no more input.
func (c *Conn) Finish() { c.finished = true }

// Deadline returns when the waits of the latest request that had any were to end.
func (c *Conn) Deadline() time.Duration { return c.deadline }

// AwaitedByDrain reports whether a drain is waiting for more of its input to be read.
func (c *Conn) AwaitedByDrain() bool { return c.readBytes < c.drainedBytes }

// BelongsHere reports whether Route would let any request for a slot go on at once. Every plain read asks, so it is told
// what it would ask its host.
func (c *Conn) BelongsHere(slot topology.Slot, now time.Duration, traits library.Traits) bool {
	_, shard := c.node.shardLayout(slot)
	return shard.PrimaryOf(slot).Node == c.node.Self && !c.awaitsOthers(slot, shard.Turned, now, traits) && now >= c.strictUntil &&
		c.sentTo == "" && !c.skipped.Has(c.begunBytes) && (!traits.Has(library.SendsUnawaited) || !c.node.redirects.HasCopy(slot))
}

// Abandoned reports whether ioredis has ended its side of the connection, for a map that left this node out. That
// happens if the node has long been taken for down. Whatever has no reply 2 s later is then sent again.
func (c *Conn) Abandoned() bool {
	return c.host.HungUp() && c.has(library.ResendsInPlace) && !c.node.isPrimary(c.slot)
}

func (c *Conn) has(trait library.Traits) bool { return c.host.Traits().Has(trait) }
