package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/library"
)

// A key that ioredis has left without its keyPrefix looks like any other. But the data may show it: the key is missing,
// and exists under a prefix that all the connection's other keys have had. Such a request is refused.

const (
	// prefixSpare is how much of a request's time the look leaves it.
	prefixSpare = 1500 * time.Millisecond
	// prefixRest is how long a connection does not look again, after its keys could not be read.
	prefixRest = 5 * time.Second
)

// prefixing is what a connection knows of its client's prefix.
type prefixing struct {
	library.Prefix
	lookAt time.Duration
}

// notePrefix follows each request that is not inside another.
func (c *conn) notePrefix(spec *command.Spec, args [][]byte, asFunction bool) {
	if c.has(library.PrefixesSomeKeys) && c.prefix.Possible() && (asFunction || library.Prefixes(spec)) {
		c.prefix.Note(c.keysOf(spec, args))
	}
}

// checkPrefix returns the error for commands with a key that lacks the prefix.
func (c *conn) checkPrefix(commands ...[][]byte) error {
	if !c.has(library.PrefixesSomeKeys) || !c.prefix.Possible() {
		return nil
	}
	for _, key := range library.UnprefixedKeys(commands) {
		if c.now >= c.prefix.lookAt {
			c.lookForPrefix(key)
		}
		if prefix := c.prefix.MissingFrom(key); prefix != "" {
			return refusalf("ERR the key '%s' lacks the prefix '%s' of this connection's other keys, as ioredis's keyPrefix leaves it: "+
				"add the prefix, or send EXISTS with that key first if it is meant", clip(key), prefix)
		}
	}
	return nil
}

// lookForPrefix reads whether a key exists as it is, and under each prefix that it may lack.
func (c *conn) lookForPrefix(key []byte) {
	prefixes := append([]string{""}, c.prefix.Candidates(key)...)
	if len(prefixes) == 1 {
		return
	}
	var calls []*call.Call
	prefixOf := make(map[*call.Call]string)
	for _, prefix := range prefixes {
		if whole := append([]byte(prefix), key...); c.user.Keys == nil || c.user.Keys.Allow(whole) {
			name := partition.Of(whole)
			k := &call.Call{Request: call.Request{Kind: call.BoundedRead, Partition: name, Slot: partition.Slot(name)}}
			k.Program.Commands, k.Waited = [][][]byte{{[]byte("exists"), whole}}, prefixSpare
			calls, prefixOf[k] = append(calls, k), prefix
		}
	}
	defer c.countWaits(c.backlog.arrived, c.backlog.excused)
	c.block(func() { c.server.submitAll(calls) })
	for _, k := range calls {
		if k.Outcome != call.Answered {
			c.prefix.lookAt = c.now + prefixRest
			return
		} else if string(k.Reply) == ":1\r\n" {
			c.prefix.Settle(prefixOf[k])
			return
		}
	}
}
