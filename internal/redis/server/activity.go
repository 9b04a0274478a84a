package server

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/command"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Activity returns what the server's clients have been doing.
func (s *Server) Activity() *activity.Monitor { return s.activity }

// sample notes a call as one on its first key.
func (c *conn) sample(k *call.Call) {
	key := k.Partition
	if len(k.Program.Commands) > 0 && k.Program.Mode != command.Versions {
		if first := firstKey(k.Program.Commands[0]); first != nil {
			key = first
		}
	}
	if k.Kind != call.Survey {
		c.server.activity.Samples.Add(c.now, key, k.Slot, k.Kind.Changes())
	}
}

func firstKey(args [][]byte) []byte {
	if spec := command.Lookup(args[0]); spec != nil {
		if keys := spec.Keys(args, make([][]byte, 0, 4)); len(keys) > 0 {
			return keys[0]
		}
	}
	return nil
}

// noteWait follows a call that was not answered on the spot. The spec is its request's.
func (c *conn) noteWait(spec *command.Spec, k *call.Call, took time.Duration) {
	monitor, limit := c.server.activity, activity.SlowWrite
	c.work.tally.Of(spec).Micros += uint64(took.Microseconds())
	if !k.Kind.Changes() {
		if monitor.ReadWait.Observe(took); k.Kind != call.StrongRead {
			limit = activity.SlowRead
		}
	}
	if took >= limit && monitor.Slow.Wants(c.now, took) {
		monitor.Slow.Add(activity.SlowEntry{Took: took, Words: outline(spec, &k.Program), Client: c.socket.RemoteAddr().String(), ClientName: c.identity.Load().Name})
	}
}

// outline returns a request's name, and the names and first keys of its first commands.
func outline(spec *command.Spec, p *command.Program) []string {
	const shown = 8
	words := []string{strings.ToUpper(spec.Name)}
	if p.Mode == command.Versions {
		return append(words, string(clip(p.Commands[0][0])))
	}
	for _, args := range p.Commands[:min(len(p.Commands), shown)] {
		if p.Mode != command.Single {
			words = append(words, strings.ToUpper(string(args[0])))
		}
		more := len(args) - 1
		if key := firstKey(args); key != nil {
			words, more = append(words, string(clip(key))), more-1
		}
		if more > 0 {
			words = append(words, fmt.Sprintf("... (%d more arguments)", more))
		}
	}
	if more := len(p.Commands) - shown; more > 0 {
		words = append(words, fmt.Sprintf("... (%d more commands)", more))
	}
	return words
}

// slowlog runs SLOWLOG.
func (c *conn) slowlog(args [][]byte) error {
	log := &c.server.activity.Slow
	switch sub := lower(args[1]); {
	case sub == "len" && len(args) == 2:
		return c.replyWith(len(log.Entries()))
	case sub == "reset" && len(args) == 2:
		log.Reset()
		return c.ok()
	case sub != "get" || len(args) > 3:
		return unsupportedSubcommand(args, "GET, LEN and RESET")
	}
	count, reply := 10, resp.List{}
	if len(args) == 3 {
		var err error
		if count, err = strconv.Atoi(string(args[2])); err != nil || count < -1 {
			return refusal("ERR count should be greater than or equal to -1")
		}
	}
	for i, e := range log.Entries() {
		if i == count {
			break
		}
		var words resp.List
		for _, word := range e.Words {
			words = append(words, word)
		}
		reply = append(reply, resp.List{e.ID, int(e.At.Unix()), int(e.Took.Microseconds()), words, e.Client, e.ClientName})
	}
	return c.replyWith(reply)
}

// object runs OBJECT FREQ.
func (c *conn) object(args [][]byte) error {
	if len(args) != 3 || !is(args[1], "freq") {
		return unsupportedSubcommand(args, "only FREQ")
	}
	return c.replyWith(c.server.activity.Samples.Frequency(c.now, args[2]))
}
