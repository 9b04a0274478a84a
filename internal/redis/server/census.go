package server

import (
	"bytes"

	"github.com/homestead-db/homestead/internal/redis/resp"
)

// Requests that a spool cannot keep or read back still need their replies. Without those, or if the connection
// ends, redis-py sends the whole batch again, with the part that has run. So they are counted as they arrive.

// A census follows a connection's input as it leaves the socket. It is given up at anything but a plain request.
type census struct {
	valid bool
	// begun counts requests as conn.requests does, but from their first words on.
	begun   uint64
	amid    bool // the last of them
	skipper resp.Skipper
	rest    []byte // what has yet to be passed over
	// The state in which those requests would leave the connection.
	inMulti, watching bool
}

// maxHeadBytes hold a request up to the end of any command's name.
const maxHeadBytes = 64

// beginCensus starts afresh, if all the input has been run and more could be spooled.
func (c *conn) beginCensus() {
	if len(c.input) == 0 && c.skipper == nil && c.backlog.bytes == 0 && c.spool == nil {
		c.census = census{valid: c.maySpool(), begun: c.requests.Load(), inMulti: c.inMulti(), watching: c.tx != nil}
	}
}

func (s *census) follow(input []byte) {
	if !s.valid {
		return
	}
	if len(s.rest) > 0 {
		input = append(s.rest, input...)
	}
	for len(input) > 0 && (s.amid || s.begin(input)) {
		size, done, err := s.skipper.Skip(input)
		if input, s.amid, s.valid = input[size:], !done, err == nil; !done {
			break
		}
	}
	if s.rest, s.valid = nil, s.valid && len(input) <= maxHeadBytes; s.valid {
		s.rest = bytes.Clone(input)
	}
}

// begin counts the request at the start of the input, if its name is there.
func (s *census) begin(input []byte) bool {
	if input[0] != '*' || bytes.HasPrefix(input, []byte("*0")) {
		s.valid = false
		return false
	}
	name, alone := resp.FirstWord(input), bytes.HasPrefix(input, []byte("*1\r"))
	switch {
	case name == nil:
		return false
	case is(name, "watch"):
		s.watching = true
	case alone && is(name, "multi"):
		s.inMulti = true
	case s.inMulti && (is(name, "exec") || alone && is(name, "discard")), !s.inMulti && alone && is(name, "unwatch"):
		s.inMulti, s.watching = false, false
	}
	s.begun, s.skipper = s.begun+1, resp.Skipper{}
	return true
}

// forfeit refuses all the requests that have arrived and not run, unread, and goes on behind them. A transaction
// that they have left open is doomed.
func (c *conn) forfeit() {
	s, w, why := c.census, c.work, tryAgain+string(causeStalled)
	if !s.valid {
		c.drop(why)
		return
	}
	owed, ended := s.begun-c.requests.Load(), s.begun
	if c.skipper != nil { // whose request has had its reply
		owed--
	}
	c.closeSpool()
	c.backlog.discard()
	c.parser.Reset(c.parser.Limits)
	if c.input, c.skipper, c.tx = bytes.Clone(s.rest), nil, nil; s.amid {
		c.skipper, ended = &s.skipper, ended-1
	}
	c.requests.Store(ended)
	c.midRequest.Store(s.amid || len(s.rest) > 0)
	if s.inMulti || s.watching {
		c.tx = &transaction{open: s.inMulti, obstacle: refusal(why)}
	}
	c.server.refused.Add(owed)
	for ; owed > 0 && !c.output.aborted.Load(); owed-- {
		w.out = resp.AppendError(w.out, why)
		c.throttle()
	}
}
