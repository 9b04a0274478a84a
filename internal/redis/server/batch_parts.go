package server

import (
	"bytes"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/core/proxy"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
)

// An MGET of several partitions is no snapshot. If no two of its keys share a slot, each can be a plain read of its own,
// which is looked up or passed on with the rest of the batch. Unless all of those are answered, it is run as any other request.

var mgetSpec = command.Lookup([]byte("mget"))

// expectParts follows the batch's last request with one for each of its keys, and reports whether it did.
func (c *conn) expectParts(args [][]byte) bool {
	b, keys := c.work.batch, args[1:]
	if len(keys) < 2 || c.routing != nil || c.tx != nil {
		return false
	}
	slots := make([]topology.Slot, 0, proxy.MaxWords)
	for _, key := range keys {
		if len(key) > engine.MaxKeyBytes || c.user.Keys != nil && !c.user.Keys.Allow(key) {
			return false
		}
		slot := partition.Slot(partition.Of(key))
		if slices.Contains(slots, slot) {
			return false
		}
		slots = append(slots, slot)
	}
	b.requests[len(b.requests)-1].parts = len(keys)
	for _, key := range keys {
		b.words = append(b.words, args[0], key)
		b.requests = append(b.requests, request{args: slices.Clip(b.words[len(b.words)-2:]), size: len(key)})
		c.expect(&b.requests[len(b.requests)-1])
	}
	return true
}

// readParts is readPlain for the request that they stand for.
func (c *conn) readParts(parts []request) bool {
	const head = "*1\r\n" // of each one's reply
	w := c.work
	out := resp.AppendArray(w.out, len(parts))
	for i := range parts {
		part, start, answered := &parts[i], len(out), false
		if part.spec != nil && c.mayReadPlain(part) {
			out, answered = c.appendPlain(out, part)
		}
		if !answered || !bytes.HasPrefix(out[start:], []byte(head)) || len(out)-len(w.out) > min(briefBytes, c.server.limits.fanoutBytes) {
			return false
		}
		out = slices.Delete(out, start, start+len(head))
	}
	if c.server.budget.Refuses(len(out) - len(w.out)) {
		return false
	}
	w.out = out
	w.tally.Of(mgetSpec).Calls++
	for i := range parts {
		c.sample(&parts[i].key)
	}
	return true
}
