package server

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
)

// Only slot maps name the cluster port, so a client there routes by slot. A command on several slots would pass
// its neighbours, which went to other nodes, and so gets CROSSSLOT.
//
// A request for a shard that another node leads could simply be passed on, but then its client would never ask for
// a new map. MOVED makes it ask. The client also sends that request again, perhaps behind later ones, and from then
// on sends the shard's requests to the other node, perhaps amid a transaction. So:
//
//   - Now and then a request gets MOVED, if no other for its partition is near it. The rest are passed on.
//     Whatever still follows it for its slot gets MOVED too, and so is sent again behind it.
//   - A transaction begins only at the primary, and is never redirected once it has. While a shard is turning,
//     new ones wait, so that those which are open end before any map changes.
//   - A new primary lets a connection's first request wait, for those that the old one is still passing on.
//
// journal/cluster-port.md has the alternatives.

// routeLimits are those of the cluster port.
type routeLimits struct {
	// redirectInterval is the least time between a connection's attempts at a redirect.
	redirectInterval time.Duration
	// passingTime is how long a call that is passed on may be under way, if all is well.
	passingTime time.Duration
	// overtakingTime is how long a new primary waits for such calls. The old one may have lost its lead for being slow.
	overtakingTime time.Duration
	// maxTurnTime is the longest that a WATCH waits for its shard to settle.
	maxTurnTime time.Duration
}

var defaultRouteLimits = routeLimits{
	redirectInterval: 500 * time.Millisecond, passingTime: 250 * time.Millisecond, overtakingTime: 500 * time.Millisecond, maxTurnTime: time.Second,
}

const (
	// maxBackoffs is how often attempts that fail double the interval.
	maxBackoffs = 3
	// silenceTime is how long a client must send nothing more, to count as waiting for its reply.
	silenceTime = 20 * time.Millisecond
	// A connection remembers up to maxMoves redirected slots, each for moveMemory.
	maxMoves, moveMemory = 64, 10 * time.Second
	// maxSearchedBytes of a connection's input are searched for a partition's name. Any more may have it.
	maxSearchedBytes = 1 << 20
)

const (
	errCrossSlots refusal = "CROSSSLOT Keys in request don't hash to the same slot"
	errUnrouted   refusal = "ERR ioredis sends HS.DO to any node, where it could change places with other commands: " +
		"send FCALL hs.do 1 key ... in place of HS.DO key ..."
)

// routing is the state of a connection to the cluster port.
type routing struct {
	moves []move // oldest first
	// strictUntil is when the latest of them has had time to arrive.
	strictUntil time.Duration
	// waited has the latest turn that it has waited for, by shard. The next agedBytes of its input came before that wait.
	waited    map[topology.Shard]uint64
	agedBytes int
	tryAt     time.Duration
	backoffs  int
	// spared says that it is never redirected.
	spared bool
}

// A move is the latest redirect for a slot.
type move struct {
	slot  topology.Slot
	reply redirection
	at    time.Duration
}

func (c *conn) shardLayout(slot topology.Slot) (*topology.Layout, *topology.ShardLayout) {
	o := &c.server.options
	layout := o.Backend.Layout()
	return layout, &layout.Shards[o.Cluster.ShardOf(slot)]
}

// belongsHere reports whether route would let any request for a slot go on at once.
func (c *conn) belongsHere(slot topology.Slot) bool {
	_, shard := c.shardLayout(slot)
	return shard.Primary.Node == c.server.options.Self.ID && !c.awaitsOthers(slot, shard) && c.now >= c.routing.strictUntil
}

// route returns the error for a request that is not to run here. It may wait. The client sent it under some name.
func (c *conn) route(spec *command.Spec, args [][]byte, sentAs []byte) error {
	if c.has(routesKnownCommands) && is(sentAs, "hs.do") {
		return errUnrouted
	}
	keys := c.keysOf(spec, args)
	if len(keys) == 0 {
		c.noteAsyncio(spec, args)
		return nil
	}
	name := partition.Of(keys[0])
	slot, tx := partition.Slot(name), c.tx
	begun := tx != nil && tx.partition != nil
	for _, key := range keys[1:] {
		if other := partition.Of(key); !bytes.Equal(other, name) && partition.Slot(other) != slot {
			return errCrossSlots
		}
	}
	if begun && tx.open && !bytes.Equal(tx.partition, name) && partition.Slot(tx.partition) != slot {
		tx.obstacle = errCrossSlots // as in Valkey, it is EXEC that reports this
	}
	watches := spec.Name == "watch"
	if !watches && c.belongsHere(slot) {
		return nil
	}
	c.letOthersPass(slot)
	pins := c.has(pinsTransactions)
	if begun && (!watches || !tx.abandonedFor(keys)) || c.routing.spared || pins && watches {
		return nil
	}
	if err := c.redirectAgain(slot); err != nil {
		return err
	}
	switch {
	case watches:
		c.awaitTurn(slot)
		return c.redirect(slot)
	case c.inMulti() && !pins:
		return c.redirect(slot)
	case tx != nil:
		return nil
	}
	return c.redirectIfAlone(slot, name)
}

// A redirection is the error MOVED.
type redirection string

func (r redirection) Error() string { return string(r) }

// elsewhere returns the node that a slot's requests should go to, if that is surely another.
func (c *conn) elsewhere(slot topology.Slot) (to topology.Endpoint, ok bool) {
	layout, shard := c.shardLayout(slot)
	return shard.Primary, layout.Direct && shard.Phase == topology.Settled && shard.Primary.Node != c.server.options.Self.ID
}

// redirect returns the error that sends a slot elsewhere, if it belongs there.
func (c *conn) redirect(slot topology.Slot) error {
	to, ok := c.elsewhere(slot)
	if !ok {
		return nil
	}
	r, m := c.routing, move{slot, redirection(slotmap.Moved(slot, to.Addr)), c.now}
	r.moves = slices.DeleteFunc(r.moves, func(old move) bool { return old.slot == slot })
	r.moves, r.strictUntil = append(r.moves[max(0, len(r.moves)+1-maxMoves):], m), c.now+c.server.limits.passingTime
	c.server.redirected.Add(1)
	return m.reply
}

// redirectAgain is for a slot whose earlier request may be on its way to another node, and must be followed there.
func (c *conn) redirectAgain(slot topology.Slot) error {
	moves := c.routing.moves
	i := slices.IndexFunc(moves, func(m move) bool { return m.slot == slot && c.now-m.at < moveMemory })
	if i < 0 {
		return nil
	}
	earlier := moves[i]
	if err := c.redirect(slot); err != nil || c.now-earlier.at >= c.server.limits.passingTime {
		return err
	}
	return earlier.reply // the lead has just moved again, so the other node redirects nothing yet
}

// awaitTurn holds up a WATCH while the map may change before its EXEC.
func (c *conn) awaitTurn(slot topology.Slot) {
	c.awaitAtMost(c.server.limits.maxTurnTime, func() bool {
		layout, shard := c.shardLayout(slot)
		return !layout.Direct || shard.Phase != topology.Turning || shard.Leader.Node == c.server.options.Self.ID
	})
}

// redirectIfAlone is for a request outside any transaction, which must not change places with another as it is sent again.
func (c *conn) redirectIfAlone(slot topology.Slot, name []byte) (err error) {
	r := c.routing
	if _, ok := c.elsewhere(slot); !ok || c.now < r.tryAt || c.has(sendsUnawaited) && c.queue.holds(slot) || c.mayFollow(name) {
		return nil
	}
	// The reply must leave as soon as it is made, or more might be sent meanwhile.
	c.awaitAtMost(c.server.limits.passingTime, func() bool { return c.queue.calls == 0 })
	if c.listen(); c.queue.calls == 0 && !c.mayFollow(name) {
		err, r.backoffs = c.redirect(slot), 0
	} else {
		r.backoffs = min(r.backoffs+1, maxBackoffs)
	}
	r.tryAt = c.now + c.server.limits.redirectInterval<<r.backoffs
	return err
}

// mayFollow reports whether the input behind the running request may name a partition.
func (c *conn) mayFollow(name []byte) bool {
	behind, known := c.inputBehind()
	return !known || bytes.Contains(behind, name)
}

// letOthersPass holds up a client that has just been turned to this node, and may not have awaited what it sent to the other.
func (c *conn) letOthersPass(slot topology.Slot) {
	layout, shard := c.shardLayout(slot)
	if !c.awaitsOthers(slot, shard) || shard.Leader.Node != c.server.options.Self.ID {
		return
	}
	r := c.routing
	if r.waited == nil {
		r.waited = make(map[topology.Shard]uint64)
	}
	if r.waited[c.server.options.Cluster.ShardOf(slot)] = shard.Turned; layout.Direct && r.agedBytes <= 0 {
		c.readAhead()
		r.agedBytes = 1 + len(c.work.batch.behind) + c.backlog.bytes // which wait too, and so need not again
		c.awaitAtMost(c.server.limits.overtakingTime, func() bool { return false })
	}
}

// awaitsOthers reports whether this is such a client's first request for a shard since that turned.
func (c *conn) awaitsOthers(slot topology.Slot, shard *topology.ShardLayout) bool {
	return shard.Turned != 0 && c.has(sendsUnawaited) && shard.Turned > c.routing.waited[c.server.options.Cluster.ShardOf(slot)]
}

// noteAsyncio spares redis-py's asyncio client. At every fifth MOVED it closes all its connections, and its other tasks
// then send their writes again. It has the blocking client's name, but gives its version without awaiting this reply.
func (c *conn) noteAsyncio(spec *command.Spec, args [][]byte) {
	if spec.Name == "client" && len(args) == 4 && is(args[2], "lib-name") && (&identity{library: string(args[3])}).resolveTraits().has(closesTogether) {
		c.listen()
		behind, known := c.inputBehind()
		c.routing.spared = !known || len(behind) > 0
	}
}

// listen takes in what the client sends while it has no reply to the running request.
func (c *conn) listen() {
	c.awaitAtMost(silenceTime, func() bool { return false })
	c.readAhead()
}

// inputBehind returns what has been read behind the running request, unless that is too much or is not at hand.
func (c *conn) inputBehind() (input []byte, known bool) {
	b := &c.work.batch
	if !b.running || c.backlog.bytes > maxSearchedBytes {
		return nil, false
	}
	input = b.behind[:len(b.behind):len(b.behind)]
	for _, a := range c.backlog.arrivals.All() {
		input = append(input, a.bytes...)
	}
	return input, true
}

// awaitAtMost is await with a limit, for a condition that wakes nobody.
func (c *conn) awaitAtMost(limit time.Duration, met func() bool) {
	const pollInterval = 10 * time.Millisecond
	if met() {
		return
	}
	deadline, timer := c.now+limit, time.AfterFunc(pollInterval, c.task.Wake)
	defer timer.Stop()
	c.await(func() bool {
		timer.Reset(min(pollInterval, deadline-c.now))
		return met() || c.now >= deadline
	})
}
