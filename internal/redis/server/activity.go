package server

import (
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/core/call"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/redis/activity"
)

// Activity returns what the server's clients have been doing.
func (s *Server) Activity() *activity.Monitor { return s.activity }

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
		monitor.Slow.Add(activity.SlowEntry{Took: took, Words: activity.Outline(spec, &k.Program), Client: c.socket.RemoteAddr().String(), ClientName: c.identity.Load().Name})
	}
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
	count := 10
	if len(args) == 3 {
		var err error
		if count, err = strconv.Atoi(string(args[2])); err != nil || count < -1 {
			return refusal("ERR count should be greater than or equal to -1")
		}
	}
	return c.replyWith(log.Reply(count))
}

// object runs OBJECT FREQ.
func (c *conn) object(args [][]byte) error {
	if len(args) != 3 || !is(args[1], "freq") {
		return unsupportedSubcommand(args, "only FREQ")
	}
	return c.replyWith(c.server.activity.Samples.Frequency(c.now, args[2]))
}
