package server

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"time"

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
	all := c.primaries()
	self := all[0]
	leaders := leadersFor(c.host(), all)
	if c.servesAlready() {
		leaders = append([]*primary{self}, slices.DeleteFunc(leaders, func(p *primary) bool { return p == self })...)
	}
	sole := leaders[0]
	sole.ranges, sole.replicas = []topology.SlotRange{{End: topology.Slots}}, leaders[1:]
	return sole
}

func (c *conn) host() string {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	return host
}

// servesAlready reports whether the client may have requests here, which those to another node would overtake.
func (c *conn) servesAlready() bool {
	switch {
	case c.uses("node-redis"):
		return c.hasSibling(func(other *conn) bool { return other.uses("node-redis") })
	case c.uses("ioredis"):
		// It has just fallen back on its replica. That counts briefly, and once for a connection: the other
		// nodes do not know of it, so a client that keeps asking would be turned back and forth.
		return c.hasSibling(func(other *conn) bool {
			id := other.identity.Load()
			return id.readOnly && other.uses("ioredis") && time.Since(id.fellBack) < c.server.limits.fallbackTime
		})
	}
	return false
}

// hasSibling looks among the other connections from the same host.
func (c *conn) hasSibling(such func(*conn) bool) bool {
	c.task.LeaveLoop()
	host := c.host()
	return slices.ContainsFunc(c.server.connections(), func(other *conn) bool { return other != c && such(other) && other.host() == host })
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
		// of every claim, and routes by the last. Before its release 6.2, one that has lost its primary sends
		// each command to any replica, and asks for no map.
		if id := c.identity.Load(); id.library != "ioredis" || !atLeast(id.libraryVersion, 6, 2) {
			sole.replicas = sole.replicas[:min(len(sole.replicas), 1)]
		}
		return list{append(list{0, 0}, sole.endpoints()...), all}
	case c.uses("redis-py"):
		// Its asyncio client never takes a replica for a primary again. It routes by the first claim.
		return append(list{all}, sole.rivals(maxRivalClaims)...)
	case c.uses("node-redis"):
		// It ignores replicas, and routes by the last claim. Whenever one of its nodes is down, it asks another
		// for the map, and must not be turned from one that still has its requests. With a single rival, it
		// asks just that one, which then names itself.
		return append(sole.rivals(1), all)
	}
	return slotsView([]*primary{sole})
}

// rivals has up to so many of the replicas claim slot 0, as primaries.
func (p *primary) rivals(most int) (claims list) {
	for _, replica := range p.replicas[:min(len(p.replicas), most)] {
		claims = append(claims, list{0, 0, replica.endpoint()})
	}
	return claims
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
