package server

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
)

// Only slot maps name the cluster port, so a client there routes by slot. A command on several slots would pass
// its neighbours, which went to other nodes, and so gets CROSSSLOT.
//
// A request for a shard that another node leads is passed on. That keeps its order, but gives its client no cause to
// ask for a new map. MOVED does, but the client sends that request again, perhaps behind later ones. One that awaits its
// pipelines does so only at their end, which nothing on the wire marks. So it takes the hop until it next asks by
// itself, unless its node has been drained. A client that SendsUnawaited sends the request again at once, and from then
// on sends the shard's requests to the other node, perhaps amid a transaction. So for it:
//
//   - Now and then a request gets MOVED, if no other for its partition is near it. The rest are passed on.
//   - Whatever still follows it for its slot waits here until the redirected one has run: see package redirect.
//   - A WATCH begins only at the primary, and maps name that node for its slot until the transaction has ended.
//   - A new primary lets a connection's first request wait, for those that the old one is still passing on.
//
// The waits are in route_turns.go and route_drain.go. journal/decisions/cluster-port.md has the alternatives.

// routeLimits are those of the cluster port.
type routeLimits struct {
	// redirectInterval is the least time between a connection's attempts at a redirect.
	redirectInterval time.Duration
	// passingTime is how long a call that is passed on may be under way, if all is well.
	passingTime time.Duration
	// fetchTime is how long a client may take to fetch a map after MOVED, and to send that request again.
	fetchTime time.Duration
	// maxDrainTime is the longest that one client's old requests hold up others at a new primary.
	maxDrainTime time.Duration
	// maxWaitTime is how much of its time a request may spend waiting for other nodes. The rest suffices for a write.
	maxWaitTime time.Duration
	// maxTurnTime is the longest that a WATCH waits for its shard to settle.
	maxTurnTime time.Duration
	// awaitedCalls in a row show that a client which need not await its requests does.
	awaitedCalls uint64
}

var defaultRouteLimits = routeLimits{
	redirectInterval: 500 * time.Millisecond, passingTime: 250 * time.Millisecond, fetchTime: time.Second,
	maxDrainTime: 3 * time.Second, maxWaitTime: 1300 * time.Millisecond, maxTurnTime: time.Second, awaitedCalls: 64,
}

const (
	// maxMoves is how many redirected slots a connection remembers, apart from those whose requests keep their place.
	maxMoves = 64
	// maxSearchedBytes of a connection's input are searched for a partition's name. Any more may have it.
	maxSearchedBytes = 1 << 20
)

const causeSkipped = "this request's slot has moved, and later ones may have run before it"

const (
	errCrossSlots refusal = "CROSSSLOT Keys in request don't hash to the same slot"
	errPassed     refusal = tryAgain + "this request was redirected, and later ones have run before it"
	errSkipped    refusal = tryAgain + causeSkipped
	errQueued     refusal = tryAgain + "this slot has moved, and earlier requests for it are still waiting at another node"
	errUndrained  refusal = tryAgain + "another node may have earlier requests for this slot, and has not said so in time"
	errMovedWatch refusal = tryAgain + "the transaction's WATCH was redirected"
	errOrphaned   refusal = tryAgain + "a node has failed, and this transaction's WATCH may have been there"
)

// routing is the state of a connection to the cluster port.
type routing struct {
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
	// queued has its waits for other nodes' backlogs.
	queued map[topology.Slot]*redirect.Wait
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

// took notes that a request has been taken from the input.
func (r *routing) took(bytes int) {
	r.begunBytes = r.ranBytes
	r.agedBytes, r.ranBytes, r.parked = r.agedBytes-bytes, r.ranBytes+uint64(bytes), false
}

// A move is the latest redirect for a slot.
type move struct {
	slot  topology.Slot
	reply redirection
	at    time.Duration
	// id is that of its entry in the ledger, if it has one.
	id uint64
	// toldPassed says that the other nodes know that entry to have been passed.
	toldPassed bool
}

func (c *conn) shardLayout(slot topology.Slot) (*topology.Layout, *topology.ShardLayout) {
	o := &c.server.options
	layout := o.Backend.Layout()
	return layout, &layout.Shards[o.Cluster.ShardOf(slot)]
}

// belongsHere reports whether route would let any request for a slot go on at once.
func (c *conn) belongsHere(slot topology.Slot) bool {
	_, shard := c.shardLayout(slot)
	return shard.PrimaryOf(slot).Node == c.server.options.Self.ID && !c.awaitsOthers(slot, shard) && c.now >= c.routing.strictUntil &&
		c.routing.sentTo == "" && !c.routing.skipped.Has(c.routing.begunBytes) &&
		(!c.has(library.SendsUnawaited) || !c.server.turns.redirects.HasCopy(slot))
}

func (c *conn) isPrimary(slot topology.Slot) bool {
	_, shard := c.shardLayout(slot)
	return shard.PrimaryOf(slot).Node == c.server.options.Self.ID
}

func (c *conn) leads(slot topology.Slot) bool {
	_, shard := c.shardLayout(slot)
	return shard.Leader.Node == c.server.options.Self.ID
}

// route returns the error for a request that is not to run here. It may wait.
func (c *conn) route(spec *command.Spec, args [][]byte) error {
	keys := c.keysOf(spec, args)
	if len(keys) == 0 {
		if c.delayGreeting(spec, args); spec.Name == "exec" {
			c.routeExec()
		}
		return nil
	}
	name := partition.Of(keys[0])
	slot, tx := partition.Slot(name), c.tx
	begun := tx != nil && tx.Partition != nil
	for _, key := range keys[1:] {
		if other := partition.Of(key); !bytes.Equal(other, name) && partition.Slot(other) != slot {
			return errCrossSlots
		}
	}
	if begun && tx.Open && !bytes.Equal(tx.Partition, name) && partition.Slot(tx.Partition) != slot {
		tx.Obstacle = errCrossSlots // as in Valkey, it is EXEC that reports this
		if c.displacesWatch(name) && len(tx.Commands()) == 0 {
			tx.Obstacle = errLeftOver
		}
	}
	watches := spec.Name == "watch" && (!begun || c.abandonsWatchFor(keys) || c.mayBeLeftOver(name))
	if r := c.routing; !r.overlaps && c.work.ran == 1 && c.has(library.SendsUnawaited) { // the first of new input, and so of no awaited pipeline
		r.overlaps = c.queue.holds(slot)
	}
	var err error
	if c.routing.slot = slot; (watches || !c.belongsHere(slot)) && !c.passed() {
		err = c.routeSlot(slot, name, spec, args, watches)
	}
	if c.passed() {
		return errSkipped
	}
	c.routing.parked = spec.Flags&command.Blocks != 0
	return err
}

func (c *conn) routeSlot(slot topology.Slot, name []byte, spec *command.Spec, args [][]byte, watches bool) error {
	defer c.countWaits(c.input.Arrived, c.input.Excused)
	if c.setRouteDeadline(); !c.isPrimary(slot) {
		c.routing.strays++
	}
	if !c.has(library.SendsUnawaited) {
		return c.routeAwaited(slot, watches)
	}
	if err := c.followRedirect(slot); err != nil {
		return err
	}
	if err := c.letOthersPass(slot, args); err != nil {
		return err
	}
	r, tx, pins := c.routing, c.tx, c.has(library.PinsTransactions)
	// Other callers' requests may share the connection with a WATCH, and are none of its business.
	beside := tx != nil && r.keeps && r.kept != slot && !tx.Open
	if watches && pins || !watches && tx != nil && tx.Partition != nil && !beside {
		return nil
	}
	if err := c.redirectAgain(slot); err != nil {
		return err
	}
	switch {
	case watches:
		return c.routeWatch(slot)
	case tx != nil && (!beside || !c.isPrimary(r.kept)): // which it is not if this node has been taken for down
		return nil
	case spec.Flags&command.Blocks != 0: // or the write that it waits for would wait for it
		return nil
	}
	return c.redirectIfAlone(slot, name, args, spec.Flags&command.Write == 0 && (spec.Name != "hs.do" || !mayWrite(args)))
}

// routeAwaited is for a client that awaits its pipelines. Most ask for a map only after a failure, and only of the nodes
// that they know, so they would be stranded if those were all replaced. So a drained node sends them away. That keeps
// their order, since it runs none of the connection's later requests, and sends them all to one node, wherever leads go.
func (c *conn) routeAwaited(slot topology.Slot, watches bool) error {
	r := c.routing
	if layout, _ := c.shardLayout(slot); !layout.Drained || c.has(library.PollsMap) || c.has(library.ClosesTogether) {
		r.sentTo = ""
	} else if to, ok := c.elsewhere(slot); ok && r.sentTo == "" && c.tx == nil && !watches {
		r.sentTo = to.Addr
	}
	if r.sentTo != "" {
		if watches {
			c.transaction().Obstacle = errMovedWatch
		}
		return c.moved(slot, r.sentTo)
	}
	if watches && !c.has(library.PinsTransactions) { // so it may route each step by its map
		c.server.turns.watched.Store(true)
		c.keepSlot(slot)
	}
	return nil
}

// setRouteDeadline bounds the waits of the request in hand. A bulk load is slowed instead, for as long as a drain can take.
func (c *conn) setRouteDeadline() {
	r, l := c.routing, &c.server.limits
	if r.deadline = max(c.since()+l.maxWaitTime, c.now+l.passingTime); c.has(library.Waits) && c.input.SeatedInBulk(c.now) {
		r.deadline += l.maxDrainTime + callTime
	}
}

// countWaits has the waits since those times were read count against the request in hand, and those behind it.
func (c *conn) countWaits(arrived, excused time.Duration) {
	c.input.Arrived, c.input.Excused = arrived, excused
}

// routeWatch lets a transaction begin only where every map will send the rest of it.
func (c *conn) routeWatch(slot topology.Slot) error {
	c.awaitAtMost(min(c.server.limits.maxTurnTime, c.routing.deadline-c.now), func() bool {
		layout, shard := c.shardLayout(slot)
		return !layout.Direct || shard.Phase != topology.Turning
	})
	for !c.keepSlot(slot) {
		layout, shard := c.shardLayout(slot)
		if to := shard.PrimaryOf(slot); !layout.Direct || to.Addr == "" {
			break
		} else if to.Node != c.server.options.Self.ID {
			return c.redirectTo(slot, to)
		}
	}
	return nil
}

// routeExec takes a transaction without a WATCH for one request, which could change places with another as it is sent again.
func (c *conn) routeExec() {
	tx, r := c.tx, c.routing
	if !c.inMulti() || len(tx.Commands()) == 0 || tx.Partition == nil || tx.Doomed() || r.keeps || c.has(library.PinsTransactions) {
		return
	}
	slot := partition.Slot(tx.Partition)
	layout, shard := c.shardLayout(slot)
	orphaned := shard.Orphaned
	if c.has(library.ClosesTogether) { // whose one node had every slot
		orphaned = max(orphaned, layout.Orphaned)
	}
	if orphaned > r.orphaned && !tx.Watching() {
		r.orphaned, tx.Obstacle = orphaned, errOrphaned
		return
	}
	if !c.has(library.SendsUnawaited) {
		return
	}
	if c.output.Places() == 0 {
		r.tryAt = 0 // its WATCH may be at the primary, if it has since got an old map
	}
	if tx.Obstacle = c.redirectIfAlone(slot, tx.Partition, tx.Commands()[0], !tx.Writes()); c.passed() {
		tx.Obstacle = errSkipped
	}
}

// A redirection is the error MOVED.
type redirection string

func (r redirection) Error() string { return string(r) }

// elsewhere returns the node that a slot's requests should go to, if that is surely another.
func (c *conn) elsewhere(slot topology.Slot) (to topology.Endpoint, ok bool) {
	layout, shard := c.shardLayout(slot)
	to = shard.PrimaryOf(slot)
	return to, layout.Direct && shard.Phase == topology.Settled && to.Node != c.server.options.Self.ID
}

// redirect returns the error that sends a slot elsewhere, if it belongs there.
func (c *conn) redirect(slot topology.Slot) error {
	to, ok := c.elsewhere(slot)
	if !ok {
		return nil
	}
	return c.redirectTo(slot, to)
}

func (c *conn) redirectTo(slot topology.Slot, to topology.Endpoint) error {
	r, reply := c.routing, c.moved(slot, to.Addr)
	excess := len(r.moves) + 1 - maxMoves
	r.moves = slices.DeleteFunc(r.moves, func(old move) (dropped bool) {
		if dropped = old.slot == slot || excess > 0 && (old.id == 0 || c.now-old.at >= redirect.Memory); dropped {
			excess--
		}
		return dropped
	})
	r.moves, r.strictUntil = append(r.moves, move{slot: slot, reply: reply, at: c.now}), c.now+c.server.limits.passingTime
	return reply
}

func (c *conn) moved(slot topology.Slot, addr string) redirection {
	c.server.redirected.Add(1)
	return redirection(slotmap.Moved(slot, addr))
}

// redirectAgain is for a slot whose earlier request may be on its way to another node, and must be followed there.
func (c *conn) redirectAgain(slot topology.Slot) error {
	earlier, ok := c.moveOf(slot)
	if !ok || earlier.id != 0 {
		return nil
	}
	if err := c.redirect(slot); err != nil || c.now-earlier.at >= c.server.limits.passingTime {
		return err
	}
	return earlier.reply // the lead has just moved again, so the other node redirects nothing yet
}

// moveOf returns a slot's move or nil, and whether that is recent.
func (c *conn) moveOf(slot topology.Slot) (*move, bool) {
	for i := range c.routing.moves {
		if m := &c.routing.moves[i]; m.slot == slot {
			return m, c.now-m.at < redirect.Memory
		}
	}
	return nil, false
}

// redirectIfAlone is for a request outside any transaction. Amid others for its partition, a client might not send it
// again before those, or at all. So that is left for when this node has no slots, and may be about to stop.
func (c *conn) redirectIfAlone(slot topology.Slot, name []byte, words [][]byte, reads bool) error {
	r := c.routing
	if _, ok := c.elsewhere(slot); !ok || c.now < r.tryAt {
		return nil
	}
	unpipelined := c.work.ran == 1 && len(c.input.Partial)+len(c.work.batch.behind) == 0
	leaves := c.leavesByRedirect() && (unpipelined || c.has(library.ResendsFromPipelines))
	// A drain may mean that the client has turned already, and has sent later requests to the other node.
	drained := func() bool { return r.begunBytes < r.drainedBytes }
	awaits := !r.overlaps && (c.inMulti() || r.submitted >= c.server.limits.awaitedCalls)
	if !leaves && (drained() || !awaits && !reads || c.queue.holds(slot) || c.mayFollow(name)) {
		return nil
	}
	// The reply must leave as soon as it is made, as the request keeps its place only briefly.
	if c.awaitAtMost(c.server.limits.passingTime, func() bool { return c.output.Places() == 0 }); leaves {
		c.awaitCalls()
	}
	c.socket.Recheck()
	c.readAhead()
	if r.tryAt = c.now + c.server.limits.redirectInterval; !leaves && (c.output.Places() > 0 || drained() || c.mayFollow(name)) {
		r.tryAt += 3 * c.server.limits.redirectInterval // as the wait has held up its other requests in vain
		return nil
	}
	to, ok := c.elsewhere(slot)
	if !ok {
		return nil
	}
	err := c.redirectTo(slot, to)
	entry := c.server.turns.redirects.Add(slot, words, c.now)
	r.moves[len(r.moves)-1].id = entry.ID
	c.notify(to.Node, entry, c.server.limits.passingTime) // if that fails, only a client that is new there is recognized
	return err
}

// abandoned reports whether ioredis has ended its side of the connection, for a map that left this node out. That
// happens if the node has long been taken for down. Whatever has no reply 2 s later is then sent again.
func (c *conn) abandoned() bool {
	return c.routing != nil && c.socket.HungUp() && c.has(library.ResendsInPlace) && !c.isPrimary(c.routing.slot)
}

// leavesByRedirect reports whether any one redirect would take all of the client's requests from this node, in their order.
func (c *conn) leavesByRedirect() bool {
	return c.routing != nil && c.has(library.ResendsInPlace) && c.server.slotMaps().OmitSelf
}

// mayWrite reports whether any word of an HS.DO names a command that writes.
func mayWrite(args [][]byte) bool {
	return slices.ContainsFunc(args[2:], func(word []byte) bool {
		spec := command.Lookup(word)
		return spec != nil && spec.Flags&command.Write != 0
	})
}

// mayFollow reports whether the input behind the running request may name a partition. Having found one, it says
// so of all requests up to there, or a pipeline would take the square of its length.
func (c *conn) mayFollow(name []byte) bool {
	r := c.routing
	if r.ranBytes < r.followedBytes || c.input.Bytes() > maxSearchedBytes {
		return true
	}
	offset := r.ranBytes
	foundIn := func(input []byte) bool {
		i := bytes.Index(input, name)
		if i >= 0 {
			r.followedBytes = offset + uint64(i) + 1
		}
		offset += uint64(len(input))
		return i >= 0
	}
	if foundIn(c.work.batch.behind) {
		return true
	}
	for piece := range c.input.Unread() {
		if foundIn(piece) {
			return true
		}
	}
	behind, _ := c.inputBehind() // as two arrivals may share the name
	offset = r.ranBytes
	return foundIn(behind)
}

// inputBehind returns what has been read behind the running request, unless that is too much.
func (c *conn) inputBehind() (input []byte, known bool) {
	b := c.work.batch
	if c.input.Bytes() > maxSearchedBytes {
		return nil, false
	}
	input = b.behind[:len(b.behind):len(b.behind)]
	for piece := range c.input.Unread() {
		input = append(input, piece...)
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
