package route

import (
	"bytes"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/library"
	"github.com/homestead-db/homestead/internal/redis/redirect"
	"github.com/homestead-db/homestead/internal/redis/slotmap"
)

// This file decides which requests get MOVED.

const (
	// MaxMoves is how many redirected slots a connection remembers, apart from those whose requests keep their place.
	MaxMoves = 64
	// MaxSearchedBytes of a connection's input are searched for a partition's name. Any more may have it.
	MaxSearchedBytes = 1 << 20
)

// A move is the latest redirect for a slot.
type move struct {
	slot  topology.Slot
	reply Redirection
	at    time.Duration
	// id is that of its entry in the ledger, if it has one.
	id uint64
	// toldPassed says that the other nodes know that entry to have been passed.
	toldPassed bool
}

// A Redirection is the error MOVED.
type Redirection string

func (r Redirection) Error() string { return string(r) }

// elsewhere returns the node that a slot's requests should go to, if that is surely another.
func (c *Conn) elsewhere(slot topology.Slot) (to topology.Endpoint, ok bool) {
	layout, shard := c.node.shardLayout(slot)
	to = shard.PrimaryOf(slot)
	return to, layout.Direct && shard.Phase == topology.Settled && to.Node != c.node.Self
}

// redirect returns the error that sends a slot elsewhere, if it belongs there.
func (c *Conn) redirect(slot topology.Slot) error {
	to, ok := c.elsewhere(slot)
	if !ok {
		return nil
	}
	return c.redirectTo(slot, to)
}

func (c *Conn) redirectTo(slot topology.Slot, to topology.Endpoint) error {
	reply := c.moved(slot, to.Addr)
	excess := len(c.moves) + 1 - MaxMoves
	c.moves = slices.DeleteFunc(c.moves, func(old move) (dropped bool) {
		if dropped = old.slot == slot || excess > 0 && (old.id == 0 || c.host.Now()-old.at >= redirect.Memory); dropped {
			excess--
		}
		return dropped
	})
	c.moves, c.strictUntil = append(c.moves, move{slot: slot, reply: reply, at: c.host.Now()}), c.host.Now()+c.node.Limits.PassingTime
	return reply
}

func (c *Conn) moved(slot topology.Slot, addr string) Redirection {
	c.node.redirected.Add(1)
	return Redirection(slotmap.Moved(slot, addr))
}

// redirectAgain is for a slot whose earlier request may be on its way to another node, and must be followed there.
func (c *Conn) redirectAgain(slot topology.Slot) error {
	earlier, ok := c.moveOf(slot)
	if !ok || earlier.id != 0 {
		return nil
	}
	if err := c.redirect(slot); err != nil || c.host.Now()-earlier.at >= c.node.Limits.PassingTime {
		return err
	}
	return earlier.reply // the lead has just moved again, so the other node redirects nothing yet
}

// moveOf returns a slot's move or nil, and whether that is recent.
func (c *Conn) moveOf(slot topology.Slot) (*move, bool) {
	for i := range c.moves {
		if m := &c.moves[i]; m.slot == slot {
			return m, c.host.Now()-m.at < redirect.Memory
		}
	}
	return nil, false
}

// redirectIfAlone is for a request outside any transaction. Amid others for its partition, a client might not send it
// again before those, or at all. So that is left for when this node has no slots, and may be about to stop.
func (c *Conn) redirectIfAlone(slot topology.Slot, name []byte, words [][]byte, reads bool) error {
	if _, ok := c.elsewhere(slot); !ok || c.host.Now() < c.tryAt {
		return nil
	}
	unpipelined := c.host.OpensInput() && len(c.input.Partial)+len(c.host.Behind()) == 0
	leaves := c.LeavesByRedirect() && (unpipelined || c.has(library.ResendsFromPipelines))
	// A drain may mean that the client has turned already, and has sent later requests to the other node.
	drained := func() bool { return c.begunBytes < c.drainedBytes }
	awaits := !c.overlaps && (c.host.Transaction().InMulti() || c.submitted >= c.node.Limits.AwaitedCalls)
	if !leaves && (drained() || !awaits && !reads || c.host.HasCallOn(slot) || c.mayFollow(name)) {
		return nil
	}
	// The reply must leave as soon as it is made, as the request keeps its place only briefly.
	if c.host.Await(c.node.Limits.PassingTime, func() bool { return c.host.Calls() == 0 }); leaves {
		c.host.AwaitCalls()
	}
	c.host.ReadAhead()
	if c.tryAt = c.host.Now() + c.node.Limits.RedirectInterval; !leaves && (c.host.Calls() > 0 || drained() || c.mayFollow(name)) {
		c.tryAt += 3 * c.node.Limits.RedirectInterval // as the wait has held up its other requests in vain
		return nil
	}
	to, ok := c.elsewhere(slot)
	if !ok {
		return nil
	}
	err := c.redirectTo(slot, to)
	entry := c.node.redirects.Add(slot, words, c.host.Now())
	c.moves[len(c.moves)-1].id = entry.ID
	c.host.Notify(to.Node, entry, c.node.Limits.PassingTime) // if that fails, only a client that is new there is recognized
	return err
}

// LeavesByRedirect reports whether any one redirect would take all of the client's requests from this node, in their order.
func (c *Conn) LeavesByRedirect() bool {
	return c.has(library.ResendsInPlace) && c.node.Unlisted()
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
func (c *Conn) mayFollow(name []byte) bool {
	if c.ranBytes < c.followedBytes || c.input.Bytes() > MaxSearchedBytes {
		return true
	}
	offset := c.ranBytes
	foundIn := func(input []byte) bool {
		i := bytes.Index(input, name)
		if i >= 0 {
			c.followedBytes = offset + uint64(i) + 1
		}
		offset += uint64(len(input))
		return i >= 0
	}
	if foundIn(c.host.Behind()) {
		return true
	}
	for piece := range c.input.Unread() {
		if foundIn(piece) {
			return true
		}
	}
	behind, _ := c.inputBehind() // as two arrivals may share the name
	offset = c.ranBytes
	return foundIn(behind)
}

// inputBehind returns what has been read behind the running request, unless that is too much.
func (c *Conn) inputBehind() (input []byte, known bool) {
	if c.input.Bytes() > MaxSearchedBytes {
		return nil, false
	}
	input = slices.Clip(c.host.Behind())
	for piece := range c.input.Unread() {
		input = append(input, piece...)
	}
	return input, true
}
