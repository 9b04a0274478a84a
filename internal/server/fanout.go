package server

import (
	"bytes"
	"fmt"

	"github.com/homestead-db/homestead/internal/call"
	"github.com/homestead-db/homestead/internal/partition"
	"github.com/homestead-db/homestead/internal/resp"
)

// A gather assembles one reply from reads of several partitions: either an
// array with an element for each key, as of MGET, or a sum, as of EXISTS.
type gather struct {
	server  *Server
	waiting int // parts, plus one while more may be started

	elements [][]byte // by key; nil for a sum
	keys     int
	sum      int64
	failure  []byte // the first error, which becomes the whole reply
	bytes    int
	account  account
}

// A part is the share of a command that falls to one partition.
type part struct {
	name    []byte
	args    [][]byte
	indexes []int // of its keys among the command's
}

// fanOut runs a read whose arguments are all keys. Each partition is read
// atomically, but not at the same moment as the others.
func (c *conn) fanOut(args [][]byte) {
	g := &gather{server: c.server, waiting: 1, keys: len(args) - 1}
	for _, p := range splitByPartition(args) {
		if c.throttle(); g.failure != nil {
			break
		}
		g.waiting++
		c.prepareCommand(call.Read, p.name, p.args)
		indexes := p.indexes
		c.dispatch(shape{render: func(out []byte, result *call.Result) []byte {
			g.add(indexes, result)
			return g.finishOne(out)
		}})
	}
	c.work.out = g.finishOne(c.work.out)
}

func splitByPartition(args [][]byte) []part {
	var parts []part
	byName := make(map[string]int)
	for i, key := range args[1:] {
		name := partition.Of(key)
		at, ok := byName[string(name)]
		if !ok {
			at = len(parts)
			byName[string(name)] = at
			parts = append(parts, part{name: name, args: args[:1:1]})
		}
		p := &parts[at]
		p.args, p.indexes = append(p.args, key), append(p.indexes, i)
	}
	return parts
}

func (g *gather) add(indexes []int, result *call.Result) {
	g.bytes += len(result.Reply)
	switch budget, limit := g.server.budget, g.server.limits.fanoutBytes; {
	case g.failure != nil:
		return
	case failed(result):
		g.failure = appendResult(nil, result)
		return
	case g.bytes > limit:
		g.failure = resp.AppendError(nil, fmt.Sprintf("ERR reply exceeds the limit of %d bytes", limit))
		return
	case budget.refuses(g.bytes):
		g.failure = resp.AppendError(nil, tryAgain+budget.cause())
		return
	}
	g.account.settle(g.server.budget, g.bytes)
	reply, _, _ := resp.ParseReply(result.Reply)
	if reply.Kind == resp.Integer {
		g.sum += reply.Int
		return
	}
	if g.elements == nil {
		g.elements = make([][]byte, g.keys)
	}
	rest := bytes.Clone(reply.Bytes)
	for _, i := range indexes {
		g.elements[i], rest = cutReply(rest)
	}
}

// finishOne appends the reply once nothing is left to wait for.
func (g *gather) finishOne(out []byte) []byte {
	if g.waiting--; g.waiting > 0 {
		return out
	}
	g.account.settle(g.server.budget, 0)
	switch {
	case g.failure != nil:
		return append(out, g.failure...)
	case g.elements == nil:
		return resp.AppendInt(out, g.sum)
	}
	out = resp.AppendArray(out, len(g.elements))
	for _, element := range g.elements {
		out = append(out, element...)
	}
	return out
}

// cutReply takes the first of several replies that the backend has encoded.
func cutReply(replies []byte) (first, rest []byte) {
	_, size, _ := resp.ParseReply(replies)
	return replies[:size], replies[size:]
}
