package server

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"

	"github.com/homestead-db/homestead/internal/base/topology"
)

// A client that routes by slot sends DEL a b to the node of a, and a write of b behind it to another. It
// resends a WATCH to any node, and sends HS.DO to any. Valkey turns those away. Here they would run, out of
// order or unguarded, and nothing tells them from a standalone client's. So it is left no choice: its map
// gives all slots to one node.

// needsSoleNode is true of every library that is not known to do without. A connection that has said nothing
// at all about itself is taken for a tool that looks for the leaders.
func (c *conn) needsSoleNode() bool {
	id := c.identity.Load()
	return (id.greeted || id.name != "" || id.library != "") && !c.uses(keepToOneSlot...)
}

// solePrimary has the other leaders as its replicas, for the client to ask once its own has gone.
func (c *conn) solePrimary() *primary {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	leaders := leadersFor(host, c.primaries())
	sole := leaders[0]
	sole.ranges, sole.replicas = []topology.SlotRange{{End: topology.Slots}}, leaders[1:]
	return sole
}

// maxRivalClaims is how many second claims to a slot redis-py passes over.
const maxRivalClaims = 5

// soleSlotsView names the replicas in the way that suits the library.
func (c *conn) soleSlotsView() list {
	sole := c.solePrimary()
	all := list{0, topology.Slots - 1, sole.endpoint()}
	switch {
	case c.uses("ioredis"):
		// With scaleReads it would read from a slot's replicas, past its own writes. It keeps the nodes
		// of every claim, and routes by the last.
		return list{append(list{0, 0}, sole.endpoints()...), all}
	case c.uses("redis-py", "node-redis"):
		// node-redis ignores replicas, and redis-py's asyncio client never takes one for a primary again.
		// So to these the others are rivals for a slot. redis-py goes by the first claim, and node-redis by the last.
		view := list{all}
		for _, p := range sole.replicas[:min(len(sole.replicas), maxRivalClaims)] {
			view = append(view, list{0, 0, p.endpoint()})
		}
		if c.uses("node-redis") {
			slices.Reverse(view)
		}
		return view
	}
	return slotsView([]*primary{sole})
}

// leadersFor orders the nodes that lead anything. Each host has its own order, which is the same on every
// node, and which the others keep when one comes or goes.
func leadersFor(clientHost string, primaries []*primary) []*primary {
	leaders := slices.DeleteFunc(primaries, func(p *primary) bool { return len(p.ranges) == 0 })
	rank := func(p *primary) []byte {
		sum := sha256.Sum256(fmt.Appendf(nil, "%s %d", clientHost, p.node))
		return sum[:]
	}
	slices.SortFunc(leaders, func(a, b *primary) int { return bytes.Compare(rank(a), rank(b)) })
	return leaders
}
