// Package route decides whether a request on the cluster port runs here, waits, is redirected or is refused. It has no
// clock, socket or goroutine, and waits only through its Host.
//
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
// The waits are in turns.go and drain.go. journal/decisions/cluster-port.md has the alternatives.
package route

import (
	"bytes"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/txn"
)

// CauseSkipped is why a request that has been Passed is refused.
const CauseSkipped = "this request's slot has moved, and later ones may have run before it"

const (
	errCrossSlots txn.Error = "CROSSSLOT Keys in request don't hash to the same slot"
	errPassed     txn.Error = txn.TryAgain + "this request was redirected, and later ones have run before it"
	errSkipped    txn.Error = txn.TryAgain + CauseSkipped
	errQueued     txn.Error = txn.TryAgain + "this slot has moved, and earlier requests for it are still waiting at another node"
	errUndrained  txn.Error = txn.TryAgain + "another node may have earlier requests for this slot, and has not said so in time"
	errMovedWatch txn.Error = txn.TryAgain + "the transaction's WATCH was redirected"
	errOrphaned   txn.Error = txn.TryAgain + "a node has failed, and this transaction's WATCH may have been there"
)

// Route returns the error for a request that is not to run here. It may wait.
func (c *Conn) Route(spec *command.Spec, args, keys [][]byte) error {
	if len(keys) == 0 {
		if spec.Name == "exec" {
			c.routeExec()
		}
		return nil
	}
	name := partition.Of(keys[0])
	slot, tx := partition.Slot(name), c.host.Transaction()
	begun := tx != nil && tx.Partition != nil
	for _, key := range keys[1:] {
		if other := partition.Of(key); !bytes.Equal(other, name) && partition.Slot(other) != slot {
			return errCrossSlots
		}
	}
	if begun && tx.Open && !bytes.Equal(tx.Partition, name) && partition.Slot(tx.Partition) != slot {
		tx.Obstacle = errCrossSlots // as in Valkey, it is EXEC that reports this
		if c.guard.Displaces(name) && len(tx.Commands()) == 0 {
			tx.Obstacle = txn.ErrLeftOver
		}
	}
	watches := spec.Name == "watch" && (!begun || c.guard.AbandonsFor(keys) || c.guard.MayBeLeftOver(name))
	if !c.overlaps && c.host.OpensInput() && c.has(library.SendsUnawaited) { // the first of new input, and so of no awaited pipeline
		c.overlaps = c.host.HasCallOn(slot)
	}
	var err error
	if c.slot = slot; (watches || !c.BelongsHere(slot, c.host.Now(), c.host.Traits())) && !c.Passed() {
		err = c.routeSlot(slot, name, spec, args, watches)
	}
	if c.Passed() {
		return errSkipped
	}
	c.parked = spec.Flags&command.Blocks != 0
	return err
}

func (c *Conn) routeSlot(slot topology.Slot, name []byte, spec *command.Spec, args [][]byte, watches bool) error {
	defer c.countWaits(c.input.Arrived, c.input.Excused)
	if c.setRouteDeadline(); !c.node.isPrimary(slot) {
		c.strays++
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
	tx, pins := c.host.Transaction(), c.has(library.PinsTransactions)
	// Other callers' requests may share the connection with a WATCH, and are none of its business.
	beside := tx != nil && c.keeps && c.kept != slot && !tx.Open
	if watches && pins || !watches && tx != nil && tx.Partition != nil && !beside {
		return nil
	}
	if err := c.redirectAgain(slot); err != nil {
		return err
	}
	switch {
	case watches:
		return c.routeWatch(slot)
	case tx != nil && (!beside || !c.node.isPrimary(c.kept)): // which it is not if this node has been taken for down
		return nil
	case spec.Flags&command.Blocks != 0: // or the write that it waits for would wait for it
		return nil
	}
	return c.redirectIfAlone(slot, name, args, spec.Flags&command.Write == 0 && (spec.Name != "hs.do" || !mayWrite(args)))
}

// routeAwaited is for a client that awaits its pipelines. Most ask for a map only after a failure, and only of the nodes
// that they know, so they would be stranded if those were all replaced. So a drained node sends them away. That keeps
// their order, since it runs none of the connection's later requests, and sends them all to one node, wherever leads go.
func (c *Conn) routeAwaited(slot topology.Slot, watches bool) error {
	if layout, _ := c.node.shardLayout(slot); !layout.Drained || c.has(library.PollsMap) || c.has(library.ClosesTogether) {
		c.sentTo = ""
	} else if to, ok := c.elsewhere(slot); ok && c.sentTo == "" && c.host.Transaction() == nil && !watches {
		c.sentTo = to.Addr
	}
	if c.sentTo != "" {
		if watches {
			c.guard.Obstruct(errMovedWatch)
		}
		return c.moved(slot, c.sentTo)
	}
	if watches && !c.has(library.PinsTransactions) { // so it may route each step by its map
		c.node.watched.Store(true)
		c.keepSlot(slot)
	}
	return nil
}

// setRouteDeadline bounds the waits of the request in hand. A bulk load is slowed instead, for as long as a drain can take.
func (c *Conn) setRouteDeadline() {
	l := &c.node.Limits
	if c.deadline = max(c.host.Since()+l.MaxWaitTime, c.host.Now()+l.PassingTime); c.has(library.Waits) && c.input.SeatedInBulk(c.host.Now()) {
		c.deadline += l.MaxDrainTime + CallTime
	}
}

// countWaits has the waits since those times were read count against the request in hand, and those behind it.
func (c *Conn) countWaits(arrived, excused time.Duration) {
	c.input.Arrived, c.input.Excused = arrived, excused
}

// routeWatch lets a transaction begin only where every map will send the rest of it.
func (c *Conn) routeWatch(slot topology.Slot) error {
	c.host.Await(min(c.node.Limits.MaxTurnTime, c.deadline-c.host.Now()), func() bool {
		layout, shard := c.node.shardLayout(slot)
		return !layout.Direct || shard.Phase != topology.Turning
	})
	for !c.keepSlot(slot) {
		layout, shard := c.node.shardLayout(slot)
		if to := shard.PrimaryOf(slot); !layout.Direct || to.Addr == "" {
			break
		} else if to.Node != c.node.Self {
			return c.redirectTo(slot, to)
		}
	}
	return nil
}

// routeExec takes a transaction without a WATCH for one request, which could change places with another as it is sent again.
func (c *Conn) routeExec() {
	tx := c.host.Transaction()
	if !tx.InMulti() || len(tx.Commands()) == 0 || tx.Partition == nil || tx.Doomed() || c.keeps || c.has(library.PinsTransactions) {
		return
	}
	slot := partition.Slot(tx.Partition)
	layout, shard := c.node.shardLayout(slot)
	orphaned := shard.Orphaned
	if c.has(library.ClosesTogether) { // whose one node had every slot
		orphaned = max(orphaned, layout.Orphaned)
	}
	if orphaned > c.orphaned && !tx.Watching() {
		c.orphaned, tx.Obstacle = orphaned, errOrphaned
		return
	}
	if !c.has(library.SendsUnawaited) {
		return
	}
	if c.host.Calls() == 0 {
		c.tryAt = 0 // its WATCH may be at the primary, if it has since got an old map
	}
	if tx.Obstacle = c.redirectIfAlone(slot, tx.Partition, tx.Commands()[0], !tx.Writes()); c.Passed() {
		tx.Obstacle = errSkipped
	}
}
