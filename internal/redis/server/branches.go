package server

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/core/lane"
)

// A connection is a session without a token, and may outlast an order that gives up what it has seen. Its next read
// of such a shard says so, and a new session begins. To close it instead would have clients send their writes again.

const sessionEnded = "-BADTOKEN an operator has given up data that this connection may have seen, so it now begins a new session\r\n"

// staysOn takes the branch of an answer for some slot, and reports whether the connection's earlier ones were of the same.
func (c *conn) staysOn(slot topology.Slot, branch lane.Branch) bool {
	if branch == 0 {
		return true
	}
	q, cluster := &c.queue, c.server.options.Cluster
	if q.branches == nil {
		q.branches = make([]lane.Branch, cluster.MaxShards())
	}
	seen := &q.branches[cluster.RangeOf(slot)] // as a new shard is on the branch that its parent was
	if *seen == 0 {
		*seen = branch
	}
	return *seen == branch
}

// withinSession returns a result, or what takes its place if it could take the connection backward.
func (c *conn) withinSession(s shape, result *call.Result) *call.Result {
	if c.staysOn(s.slot, result.Branch) || !s.sessionRead {
		return result
	}
	return &call.Result{Reply: []byte(sessionEnded)}
}

// told takes replies that the client is to get, and begins the new session if the last says so. A request of several
// calls may reply with another of their errors.
func (c *conn) told(out []byte) []byte {
	if bytes.HasSuffix(out, []byte(sessionEnded)) {
		clear(c.queue.branches)
	}
	return out
}
