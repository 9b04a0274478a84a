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

// maxRivalClaims is how many second claims to a slot redis-py passes over.
const maxRivalClaims = 5

// soleSlotsView also names the other leaders, for the client to ask once its own has gone.
func (c *conn) soleSlotsView() list {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	var nodes list
	for _, p := range leadersFor(host, c.primaries()) {
		nodes = append(nodes, list{p.host, p.port, p.id, fields{}})
	}
	if !c.uses("redis-py", "node-redis") {
		return list{append(list{0, topology.Slots - 1}, nodes...)}
	}
	// node-redis ignores replicas, and redis-py's asyncio client never takes one for a primary again.
	// So to these the others are rivals for a slot. redis-py goes by the first claim, and node-redis by the last.
	view := list{list{0, topology.Slots - 1, nodes[0]}}
	for _, node := range nodes[1:min(len(nodes), 1+maxRivalClaims)] {
		view = append(view, list{0, 0, node})
	}
	if c.uses("node-redis") {
		slices.Reverse(view)
	}
	return view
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
