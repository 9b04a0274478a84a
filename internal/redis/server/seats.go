package server

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/sys/poll"
)

// A connection needs a seat, of which there are as many as the process has files to spare.
// One that finds none waits in the lobby, where it can log in and give an operator's
// orders. At any other request it takes a seat if one has come free, and is else turned away.

// seats returns how many there are now.
func (s *Server) seats() int {
	return min(s.limits.connections, s.limits.files().Clients(int(s.options.KeptFiles.Load())))
}

// lobbyRoom leaves half of the overflow for those that are on their way out.
func (s *Server) lobbyRoom() int { return s.limits.files().Overflow() / 2 }

// fullMessage starts with Valkey's words, which clients know.
func (s *Server) fullMessage() string {
	message := fmt.Sprintf("ERR max number of clients reached: the limit is %d connections", s.seats())
	if s.seats() < s.limits.connections {
		message += fmt.Sprintf(", as the process may open only %d files", s.limits.files())
	}
	return cmp.Or(s.options.Closed, message)
}

// admit starts serving a new connection, or closes it. It is known to be younger than the pause that ended at resumedAt.
func (s *Server) admit(accepted net.Conn, resumedAt time.Duration, bySlot bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Err() != nil {
		_ = accepted.Close()
		return
	}
	if s.seated >= s.seats() && len(s.conns)-s.seated >= s.limits.files().Overflow() {
		s.noteRejected()
		_, _ = accepted.Write(resp.AppendError(nil, s.fullMessage())) // a new socket has room
		_ = accepted.Close()
		return
	}
	s.accepted++
	c := newConn(s, accepted, s.accepted)
	c.parting.Held = s.ending.Begun()
	if c.lateness.resumedAt = resumedAt; bySlot {
		c.routing, c.guard.Routed = s.routes.NewConn(host{c}, &c.input, &c.guard), true
	}
	if s.conns[c] = struct{}{}; !s.seat(c) {
		c.leaveLobby = s.lobby.Enter(s.lobbyRoom(), c.turnAway)
	}
	s.running.Add(1)
	go c.open()
}

// forget follows the end of a connection.
func (s *Server) forget(c *conn) {
	defer s.running.Done()
	if c.leaveLobby != nil {
		c.leaveLobby()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unseat(c)
	delete(s.conns, c)
}

// seat reports whether a seat was free. The caller holds mu, as for unseat.
func (s *Server) seat(c *conn) bool {
	if c.seated = s.seated < s.seats(); c.seated {
		s.seated++
	}
	return c.seated
}

func (s *Server) unseat(c *conn) {
	if c.seated {
		c.seated = false
		s.seated--
	}
}

// mayRunFromLobby reports whether a connection without a seat can go on to a request.
func (c *conn) mayRunFromLobby(args [][]byte) bool {
	switch lower(args[0]) {
	case "auth", "hello", "client", "quit", "info", "hs.admin":
		return true
	}
	s := c.server
	s.mu.Lock()
	seated := s.seat(c)
	s.mu.Unlock()
	if seated {
		c.leaveLobby()
		c.leaveLobby = nil
	} else {
		c.turnAway()
	}
	return seated
}

// turnAway ends a connection for want of room.
func (c *conn) turnAway() {
	if c.end(farewell{c.server.fullMessage(), briefLinger}) {
		c.server.noteRejected()
	}
}

func (s *Server) noteRejected() {
	if s.rejected.Add(1); s.options.Closed == "" {
		s.Refusals.TurnAway()
	}
}

// shed frees files if their limit has been lowered, or the data has come to need more. It starts with
// the longest idle of those that have not written. One that has is closed as at a stop. Only the patrol may call it.
func (s *Server) shed() {
	s.lobby.Trim(s.lobbyRoom())
	s.mu.Lock()
	defer s.mu.Unlock()
	excess := s.seated - s.seats()
	if excess <= 0 {
		return
	}
	s.options.Logger.Warn("closing clients' connections, for want of open files",
		"files", s.limits.files(), "kept_by_data", s.options.KeptFiles.Load(), "closed", excess)
	var readers, writers []*conn
	for _, c := range slices.SortedFunc(maps.Keys(s.conns), func(a, b *conn) int {
		return cmp.Or(cmp.Compare(b.sightings.quietFor, a.sightings.quietFor), cmp.Compare(a.requests.Load(), b.requests.Load()))
	}) {
		if c.seated && c.wrote.Load() {
			writers = append(writers, c)
		} else if c.seated {
			readers = append(readers, c)
		}
	}
	readers = readers[:min(excess, len(readers))]
	writers = writers[:excess-len(readers)]
	for _, c := range slices.Concat(readers, writers) {
		s.unseat(c)
	}
	for _, c := range readers {
		c.turnAway()
	}
	go s.part(s.stopping, writers, poll.Now())
}
